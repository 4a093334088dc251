// Package finality follows which heights are final or void, for every role.
//
// A Tracker accepts a certificate or void certificate only if it fits one chain with everything else that the node
// knows (conflict.go). Otherwise the stake assumption has failed: it raises a durable alarm (alarm.go) and accepts
// nothing more. A new head is checked in memory, and all storage access runs outside the loop (storage.go).
package finality

import (
	"log/slog"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// recentCount is the count of accepted certificates, and of void certificates, that stay in memory.
const recentCount = 16

// Options are a Tracker's dependencies. All are required unless stated. The callbacks run on the loop, never within Open.
type Options struct {
	Chain *protocol.Chain
	// Directory assigns the handles. If it is nil, they are the genesis positions.
	Directory *membership.Directory
	Loop      eventloop.Loop
	Network   wire.Network
	Queue     *verification.Queue
	Database  storage.Database
	Records   *records.Store
	Logger    *slog.Logger
	// Epochs may be nil if the chain gains no epoch.
	Epochs Epochs
	// OnCertificate receives each accepted certificate that FindCertificate lacked. A header may have several.
	OnCertificate func(certificate *protocol.Certificate, isNewHead bool)
	// OnVoid receives each void certificate that raises GetDecidedHeight, before it is stored.
	OnVoid func(*protocol.VoidCertificate)
	// OnSynced, if not nil, makes the tracker store certificates, and receives a head once it is durable.
	// A role that stores each certificate together with its block leaves it nil.
	OnSynced func(head *protocol.Certificate)
	// OnAlarm runs once. The role must stop signing.
	OnAlarm func(reason string)
	// OnFatal receives a failed read, write or sync.
	OnFatal func(error)
}

// Tracker holds a node's verified certificates. Its methods run on the loop, unless stated.
type Tracker struct {
	options Options
	head    *protocol.Certificate
	// recent is keyed by certificate hash.
	recent *lru.Cache[protocol.Hash, *protocol.Certificate]
	// voids is ascending by height.
	voids []*protocol.VoidCertificate
	alarm alarm
	// held is in order of arrival.
	held []heldCertificate

	jobs                          []job
	isJobRunning, isSyncScheduled bool
	syncLimiter                   *rate.Limiter
	syncedHead                    *protocol.Certificate
}

// Open restores the head, the void certificates after it and the alarm. The caller checks GetAlarm before it signs.
func Open(options Options) (*Tracker, error) {
	options.Directory = options.Directory.Bind(options.Chain)
	head := options.Records.GetLatestCertificate()
	t := &Tracker{options: options, head: head, syncedHead: head, recent: verification.NewCache[protocol.Hash, *protocol.Certificate](recentCount)}
	t.syncLimiter = rate.NewLimiter(rate.Every(syncInterval), syncBurst)
	t.recent.Add(head.Hash(), head)
	for {
		void, err := options.Records.GetVoidCertificate(t.GetDecidedHeight() + 1)
		if err != nil {
			return nil, err
		}
		if void == nil {
			return t, t.loadAlarm()
		}
		t.addVoid(void)
	}
}

// GetHead returns the first accepted certificate of the highest number.
func (t *Tracker) GetHead() *protocol.Certificate { return t.head }

// GetVoid returns the void certificate of the highest height, which may be below the head's, or nil.
func (t *Tracker) GetVoid() *protocol.VoidCertificate {
	if len(t.voids) == 0 {
		return nil
	}
	return t.voids[len(t.voids)-1]
}

// GetDecidedHeight returns the highest height that is known to be final or void.
func (t *Tracker) GetDecidedHeight() uint64 {
	if void := t.GetVoid(); void != nil {
		return max(t.head.Header.Height, void.Height)
	}
	return t.head.Header.Height
}

// IsDecided reports whether height is at most GetDecidedHeight.
func (t *Tracker) IsDecided(height uint64) bool { return height <= t.GetDecidedHeight() }

// FindCertificate returns the recently accepted certificate with a certificate hash, or nil.
func (t *Tracker) FindCertificate(hash protocol.Hash) *protocol.Certificate {
	certificate, _ := t.recent.Get(hash)
	return certificate
}

// FindNumber returns a recently accepted certificate of number, or nil. It is safe for concurrent use.
func (t *Tracker) FindNumber(number uint64) *protocol.Certificate {
	for _, certificate := range t.recent.Values() {
		if certificate.Header.Number == number {
			return certificate
		}
	}
	return nil
}

// FindHeader returns a recently accepted certificate of the header with hash, or nil.
func (t *Tracker) FindHeader(hash protocol.Hash) *protocol.Certificate {
	for _, certificate := range slices.Backward(t.getRecentDecisions().Certificates) {
		if certificate.Header.Hash() == hash {
			return certificate
		}
	}
	return nil
}

func (t *Tracker) getRecentDecisions() decisions {
	return decisions{Certificates: append(t.recent.Values(), t.head), Voids: t.voids}
}

// HandleCertificate takes a peer's unverified certificate of any number. It verifies and accepts it only if it would
// be the new head, reveal a conflict, or fill a gap in the stored certificates.
func (t *Tracker) HandleCertificate(sender wire.Peer, certificate *protocol.Certificate) {
	header, recent := &certificate.Header, t.getRecentDecisions()
	if header.Number > t.head.Header.Number || t.findConflict(recent, certificate) != nil {
		t.VerifyCertificate(sender, certificate)
	} else if !recent.hasHeader(header) && header.Number >= t.options.Records.GetFirstNumber() {
		t.verifyIfNeeded(sender, func() (bool, error) {
			stored, err := t.readNeighbors(header)
			return t.findConflict(stored, certificate) != nil || t.options.OnSynced != nil && !stored.hasHeader(header), err
		}, func() error { return t.options.Chain.VerifyCertificate(certificate) }, func() { t.AcceptCertificate(certificate, nil) })
	}
}

// VerifyCertificate verifies and accepts a peer's certificate, even if its header is known to be final.
func (t *Tracker) VerifyCertificate(sender wire.Peer, certificate *protocol.Certificate) {
	t.options.Queue.Verify(sender, verification.ComputeKey(certificate),
		func() error { return t.options.Chain.VerifyCertificate(certificate) }, func() { t.AcceptCertificate(certificate, nil) })
}

// AcceptCertificate takes a verified certificate of any number. Unless there is an alarm, it calls OnCertificate and
// then onAccepted, which may be nil. For a new head or a recent header, both run before it returns,
// unless the node must first prepare an epoch that the header announces.
// A role writes and serves a block only after that.
func (t *Tracker) AcceptCertificate(certificate *protocol.Certificate, onAccepted func()) {
	header, recent := &certificate.Header, t.getRecentDecisions()
	switch {
	case !t.checkConflict(t.findConflict(recent, certificate)):
	case header.Number > t.head.Header.Number && t.options.Epochs != nil && !t.options.Epochs.PrepareCertificate(certificate):
		t.holdCertificate(certificate, onAccepted)
	case header.Number > t.head.Header.Number:
		t.head = certificate
		if t.options.OnSynced != nil {
			t.enqueueJob(job{work: func() (*alarm, error) { return nil, t.options.Records.PutCertificate(certificate) }})
		}
		t.publishCertificate(certificate, true, onAccepted)
	case recent.hasHeader(header):
		t.publishCertificate(certificate, false, onAccepted)
	default:
		t.enqueueJob(job{work: func() (*alarm, error) { return t.storeOldCertificate(certificate) }, onSuccess: func() {
			if t.checkConflict(t.findConflict(t.getRecentDecisions(), certificate)) {
				t.publishCertificate(certificate, false, onAccepted)
			}
		}})
	}
}

func (t *Tracker) publishCertificate(certificate *protocol.Certificate, isNewHead bool, onAccepted func()) {
	if isKnown, _ := t.recent.ContainsOrAdd(certificate.Hash(), certificate); !isKnown {
		t.options.OnCertificate(certificate, isNewHead)
	}
	if onAccepted != nil {
		onAccepted()
	}
}

// HandleVoid verifies and accepts a peer's void certificate of any height, unless that height is known to be void.
func (t *Tracker) HandleVoid(sender wire.Peer, void *protocol.VoidCertificate) {
	epoch, head := t.findVoidEpoch(void), &t.head.Header
	verify, accept := func() error { return epoch.VerifyVoidCertificate(void) }, func() { t.AcceptVoid(void) }
	if !t.IsDecided(void.Height) {
		// Without its epoch, the void is dropped. Producers repeat it to each node that stays at its height.
		if epoch != nil {
			t.options.Queue.Verify(sender, verification.ComputeKey(void), verify, accept)
		}
	} else if !t.isRecentVoid(void.Height) {
		t.verifyIfNeeded(sender, func() (bool, error) {
			stored, err := t.options.Records.GetVoidCertificate(void.Height)
			if stored == nil && err == nil && epoch == nil {
				epoch, err = t.readVoidEpoch(void, head)
			}
			return stored == nil && epoch != nil, err
		}, verify, accept)
	}
}

// AcceptVoid takes a verified void certificate of any height. OnVoid, if it applies, runs before it returns.
func (t *Tracker) AcceptVoid(void *protocol.VoidCertificate) {
	if t.isRecentVoid(void.Height) || !t.checkConflict(findVoidConflict(void, t.getRecentDecisions().Certificates...)) {
		return
	}
	head := &t.head.Header
	t.enqueueJob(job{work: func() (*alarm, error) { return t.storeVoid(void, head) }})
	if !t.IsDecided(void.Height) {
		t.options.Logger.Warn("height is void", "height", void.Height, "hash", void.HeaderHash)
		t.addVoid(void)
		t.options.OnVoid(void)
	}
}

func (t *Tracker) addVoid(void *protocol.VoidCertificate) {
	t.voids = append(t.voids[max(0, len(t.voids)+1-recentCount):], void)
}

func (t *Tracker) isRecentVoid(height uint64) bool {
	return slices.ContainsFunc(t.voids, func(void *protocol.VoidCertificate) bool { return void.Height == height })
}

// HandleFraud raises the alarm if header is final. Records holds a verified fraud proof against it.
func (t *Tracker) HandleFraud(header protocol.Header) {
	if t.checkConflict(t.findFraudConflict(t.getRecentDecisions().Certificates...)) {
		t.enqueueJob(job{work: func() (*alarm, error) { return t.readFraudConflict(header.Number) }})
	}
}
