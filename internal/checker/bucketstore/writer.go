package bucketstore

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/protocol"
)

// Writer makes what was added to a Store durable, with one sync at a time. Its methods run on the loop.
type Writer struct {
	*Store
	environment    *environment.Environment
	getFinalHeader func() *protocol.Header
	earlyDeletions prometheus.Counter

	// syncedCount and tickCount are values of Store.getAddedCount: before the last finished sync, and at the last tick.
	syncedCount, tickCount uint64
	isSyncing              bool
	// waiters is ascending by addedCount.
	waiters []syncWaiter
}

type syncWaiter struct {
	addedCount uint64
	callback   func()
}

// NewWriter returns an idle writer. getFinalHeader returns the header of the latest final block.
func NewWriter(environment *environment.Environment, store *Store, getFinalHeader func() *protocol.Header) *Writer {
	return &Writer{
		Store: store, environment: environment, getFinalHeader: getFinalHeader,
		earlyDeletions: environment.NewCounter("early_bucket_deletions", "Deletions of stored buckets within their retention time, because of the size limit."),
	}
}

// AfterSync runs callback once every bucket and input that was added before the call is durable, which may be at once.
// It never runs after a failed write.
func (w *Writer) AfterSync(callback func()) {
	w.waiters = append(w.waiters, syncWaiter{w.getAddedCount(), callback})
	w.advanceWaiters()
}

// Tick syncs the buckets that no vote has followed since the previous tick. An earlier sync would delay that of the vote.
func (w *Writer) Tick() {
	if w.tickCount > w.syncedCount {
		w.startSync()
	}
	w.tickCount = w.getAddedCount()
}

func (w *Writer) advanceWaiters() {
	for len(w.waiters) > 0 && w.waiters[0].addedCount <= w.syncedCount {
		callback := w.waiters[0].callback
		w.waiters = w.waiters[1:]
		callback()
	}
	if len(w.waiters) > 0 {
		w.startSync()
	}
}

func (w *Writer) startSync() {
	if w.isSyncing {
		return
	}
	w.isSyncing = true
	final, addedCount := w.getFinalHeader(), uint64(0)
	w.environment.Write(func() error {
		addedCount = w.getAddedCount()
		isEarly, err := w.Flush(final)
		if err != nil {
			return err
		}
		if isEarly {
			w.earlyDeletions.Inc()
			w.environment.Logger.Warn("deleted buckets that are younger than bucket_retention_minutes; raise bucket_store_mib to keep them")
		}
		return w.database.Sync()
	}, func() {
		w.isSyncing, w.syncedCount = false, addedCount
		w.advanceWaiters()
	})
}
