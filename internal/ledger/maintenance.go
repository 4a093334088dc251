package ledger

import (
	"cmp"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
)

// idleMaintenanceInterval is the time between two maintenance passes while no block is committed, as in a halt.
const idleMaintenanceInterval = 500 * time.Millisecond

// Maintainer runs the background work of a ledger's block store. At most one job of each kind runs.
// Its methods run on the loop.
type Maintainer struct {
	*environment.Environment
	ledger                        *Ledger
	progress                      blockstore.Progress
	isMaintaining, isSnapshotting bool
	// nextMaintenance is an uptime.
	nextMaintenance time.Duration
	// KeepsSnapshots also keeps old snapshots, the first of them right after a start or a download.
	KeepsSnapshots, hasKeptSnapshot bool
}

// NewMaintainer returns the maintainer of a ledger that was just opened.
func NewMaintainer(environment *environment.Environment, ledger *Ledger) *Maintainer {
	environment.AddGauge("stored_block_bytes", "Size of the stored final blocks and their indexes.", func() float64 { return float64(ledger.Store.GetStoredBytes()) })
	epoch := environment.GetCurrentEpoch()
	ledger.Store.MergePhase = float64(max(epoch.GetProducerIndex(environment.Self), 0)) / float64(len(epoch.Producers))
	return &Maintainer{Environment: environment, ledger: ledger, progress: ledger.replayed, nextMaintenance: idleMaintenanceInterval}
}

// Tick starts the store's maintenance if no commit has done so for idleMaintenanceInterval.
func (m *Maintainer) Tick() {
	if !m.isMaintaining && m.Uptime >= m.nextMaintenance {
		m.maintainStore()
	}
}

// HandleSnapshot runs after Ledger.InstallSnapshot.
func (m *Maintainer) HandleSnapshot() {
	m.Logger.Info("installed a snapshot", "number", m.ledger.Store.GetHead().Header.Number, "accounts", m.ledger.GetState().GetAccountCount())
	m.progress, m.hasKeptSnapshot = blockstore.Progress{}, false
}

// HandleCommit runs after the Ledger.Commit of consecutive blocks, and before the next one.
func (m *Maintainer) HandleCommit(blocks []FinalBlock) {
	store, accounts, head := m.ledger.Store, m.ledger.GetState(), blocks[len(blocks)-1].Certificate
	for _, block := range blocks {
		m.progress.BlockCount++
		m.progress.TransferCount += uint64(len(block.Body.Transfers))
	}
	if !m.isMaintaining {
		m.maintainStore()
	}
	// Producers have different thresholds, so that they do not all write a snapshot at once.
	epoch := m.GetCurrentEpoch()
	accountCount, producerCount := accounts.GetAccountCount(), len(epoch.Producers)
	isDue := store.IsSnapshotDue(m.progress, accountCount+accountCount*max(epoch.GetProducerIndex(m.Self), 0)/(2*producerCount))
	if m.isSnapshotting || !isDue && (!m.KeepsSnapshots || m.hasKeptSnapshot) {
		return
	}
	m.isSnapshotting, m.hasKeptSnapshot, m.progress = true, true, blockstore.Progress{}
	snapshot := accounts.OpenSnapshot()
	m.Write(func() error {
		defer snapshot.Close()
		if m.KeepsSnapshots {
			// A gateway's commits are not synced, and a snapshot ahead of the durable blocks would leave a gap.
			if err := cmp.Or(store.Database.Sync(), store.KeepSnapshot(head, snapshot)); err != nil {
				return err
			}
		}
		return store.WriteSnapshot(head, snapshot)
	}, func() { m.isSnapshotting = false })
}

// maintainStore runs the store's maintenance in steps, so that a shutdown waits for at most one.
func (m *Maintainer) maintainStore() {
	var hasMoreWork bool
	m.isMaintaining, m.nextMaintenance = true, m.Uptime+idleMaintenanceInterval
	m.Write(func() (err error) {
		hasMoreWork, err = m.ledger.Store.Maintain()
		return err
	}, func() {
		if m.isMaintaining = false; hasMoreWork {
			m.maintainStore()
		}
	})
}
