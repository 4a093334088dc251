package finality

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxQueuedJobCount is the count of queued jobs from which peers' certificates of decided heights are dropped.
const maxQueuedJobCount = 256

// Heads are synced once for each syncInterval on average, so that short blocks do not delay the signing record's syncs.
const (
	syncInterval = 200 * time.Millisecond
	syncBurst    = 4
)

// job accesses storage outside the loop. Jobs run in order, so each sees what was accepted before it.
type job struct {
	work func() (*alarm, error)
	// onSuccess may be nil.
	onSuccess func()
}

func (t *Tracker) enqueueJob(next job) {
	t.jobs = append(t.jobs, next)
	t.startJobs()
}

// startJobs runs the queued jobs as one batch, with one sync if it stores a new head.
func (t *Tracker) startJobs() {
	if t.isJobRunning || len(t.jobs) == 0 || t.GetAlarm() != "" {
		return
	}
	batch, head := t.jobs, t.head
	needsSync := t.options.OnSynced != nil && head != t.syncedHead && t.reserveSync()
	t.jobs, t.isJobRunning = nil, true
	t.options.Loop.Go(func() func() {
		conflict, err := t.runJobs(batch, needsSync)
		return func() {
			if err != nil {
				t.options.OnFatal(err)
				return
			}
			if !t.checkConflict(conflict) {
				return
			}
			if needsSync {
				t.syncedHead = head
				t.options.OnSynced(head)
			}
			for _, finished := range batch {
				if finished.onSuccess != nil {
					finished.onSuccess()
				}
			}
			t.isJobRunning = false
			t.startJobs()
		}
	})
}

// reserveSync reports whether a sync may start now. Otherwise it schedules an empty job that tries again.
func (t *Tracker) reserveSync() bool {
	if t.syncLimiter.AllowN(time.Unix(0, 0).Add(t.options.Loop.Elapsed()), 1) {
		return true
	}
	if !t.isSyncScheduled {
		t.isSyncScheduled = true
		t.options.Loop.After(syncInterval, func() {
			t.isSyncScheduled = false
			t.enqueueJob(job{work: func() (*alarm, error) { return nil, nil }})
		})
	}
	return false
}

// verifyIfNeeded runs isNeeded and verify outside the loop, within sender's share of the queue, and then accept on it.
func (t *Tracker) verifyIfNeeded(sender wire.Peer, isNeeded func() (bool, error), verify func() error, accept func()) {
	if len(t.jobs) >= maxQueuedJobCount || t.GetAlarm() != "" {
		return
	}
	var wasNeeded bool
	var readErr error
	t.options.Queue.Verify(sender, verification.Key{}, func() error {
		if wasNeeded, readErr = isNeeded(); !wasNeeded || readErr != nil {
			return nil
		}
		return verify()
	}, func() {
		if readErr != nil {
			// A peer chooses the number, so a damaged old record must not stop the node.
			t.options.Logger.Error("comparing a peer's certificate with the stored ones failed", "peer", sender, "error", readErr)
		} else if wasNeeded {
			accept()
		}
	})
}

// The remaining functions block, and are safe for concurrent use.

// ReadCertificate returns an accepted certificate of number, even if it is not stored yet, or nil.
func (t *Tracker) ReadCertificate(number uint64) (*protocol.Certificate, error) {
	if certificate := t.FindNumber(number); certificate != nil {
		return certificate, nil
	}
	return t.options.Records.GetCertificate(number)
}

func (t *Tracker) runJobs(batch []job, needsSync bool) (*alarm, error) {
	for _, next := range batch {
		if conflict, err := next.work(); conflict != nil || err != nil {
			return conflict, err
		}
	}
	if !needsSync {
		return nil, nil
	}
	return nil, t.options.Database.Sync()
}

// readNeighbors returns the stored certificates of header's number and the adjacent ones, and its height's void certificate.
func (t *Tracker) readNeighbors(header *protocol.Header) (stored decisions, err error) {
	for _, number := range []uint64{header.Number, max(header.Number, 1) - 1, header.Number + 1} {
		certificate, err := t.options.Records.GetCertificate(number)
		if err != nil {
			return stored, err
		}
		if certificate != nil {
			stored.Certificates = append(stored.Certificates, certificate)
		}
	}
	void, err := t.options.Records.GetVoidCertificate(header.Height)
	if void != nil {
		stored.Voids = append(stored.Voids, void)
	}
	return stored, err
}

func (t *Tracker) storeOldCertificate(certificate *protocol.Certificate) (*alarm, error) {
	stored, err := t.readNeighbors(&certificate.Header)
	if conflict := t.findConflict(stored, certificate); conflict != nil || err != nil || t.options.OnSynced == nil {
		return conflict, err
	}
	return nil, t.options.Records.PutCertificate(certificate)
}

// storeVoid compares void with each stored certificate that could have its height. A height exceeds its number by
// the count of void heights before it, which is at most that of head.
func (t *Tracker) storeVoid(void *protocol.VoidCertificate, head *protocol.Header) (*alarm, error) {
	firstNumber := max(void.Height-min(void.Height, head.Height-head.Number), t.options.Records.GetFirstNumber())
	for number := firstNumber; number <= min(void.Height, head.Number); number++ {
		certificate, err := t.options.Records.GetCertificate(number)
		if err != nil {
			return nil, err
		}
		if certificate == nil {
			continue
		}
		if conflict := findVoidConflict(void, certificate); conflict != nil {
			return conflict, nil
		}
		if certificate.Header.Height > void.Height {
			break
		}
	}
	return nil, t.options.Records.PutVoidCertificate(void)
}

func (t *Tracker) readFraudConflict(number uint64) (*alarm, error) {
	certificate, err := t.options.Records.GetCertificate(number)
	if certificate == nil {
		return nil, err
	}
	return t.findFraudConflict(certificate), nil
}
