package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// createRestoredDisk returns the disk that `producer restore` makes from a backup of the producer.
func (n *network) createRestoredDisk(index int) (*storage.MemoryFileSystem, *storage.MemoryDatabase) {
	fileSystem, database := storage.NewMemoryFileSystem(), storage.NewMemoryDatabase()
	certificates, err := records.Open(database, n.Chain, records.NewArchiveRetention())
	n.check(err)
	store, err := ledger.OpenStore(n.Chain, database, fileSystem, n.settings.Settings, n.newLogger(index))
	n.check(err)
	n.nodes[index].producer.Ledger.ReadHead(func(head *protocol.Certificate, accounts *state.State) {
		snapshot := accounts.OpenSnapshot()
		defer snapshot.Close()
		n.check(certificates.PutCertificate(head))
		n.check(store.WriteSnapshot(head, snapshot))
	})
	n.check(database.Sync())
	return fileSystem, database
}

// stopGracefully drains the producers at once, and calls onStopped with each when it has stopped.
func (n *network) stopGracefully(onStopped func(indexes ...int), indexes ...int) {
	n.t.Helper()
	runningCount := len(indexes)
	for _, index := range indexes {
		n.nodes[index].producer.Drain(func() { onStopped(index); runningCount-- })
	}
	n.waitUntil(6*time.Second, "the producers to stop", func() bool { return runningCount == 0 })
}

// The producers stop before a block's seal, between the seal and the relay of its buckets, and after that.
func TestBackupRestoresTheChainAfterAGracefulStopAtEveryPhase(t *testing.T) {
	for delay := 42 * time.Millisecond; delay <= 140*time.Millisecond; delay += 7 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			n := newNetwork(t, 4, nil)
			n.startAll()
			fileSystem, database := n.createRestoredDisk(0)
			ids := n.runWithLoad(0, 1)
			for _, machine := range n.getProducers() {
				machine.loop.MinWorkDelay, machine.loop.MaxWorkDelay = 15*time.Millisecond, 20*time.Millisecond
			}
			n.submit(0, 3)
			bodyCount := countMessages[wire.ProposalBody](n)
			n.waitUntil(2*time.Second, "a proposal", func() bool { return *bodyCount > 0 })
			n.runFor(delay)
			n.stopGracefully(n.wipe, 0, 1, 2, 3)
			n.nodes[1].fileSystem, n.nodes[1].database = fileSystem, database
			for index := range n.getProducers() {
				n.start(index)
			}
			n.waitForBlocks(3, 8*time.Second)
			for index := range n.getProducers() {
				n.waitUntilReady(index, 5*time.Second)
			}
			n.waitForReceipts(1, ids, 0)
		})
	}
}

func TestGracefulStopFinishesItsBlockWithStakeOnLeaves(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.overlay = membership.NewChainDirectory(n.Chain).NewOverlay(func(peer wire.Peer) bool { return peer < 6 }, nil)
	n.startAll()
	n.waitForMatchingSeal(func(*protocol.Header) bool { return true })
	number := n.getFinalNumber() + 1
	n.stopGracefully(func(...int) {}, 0, 1, 2, 3)
	if n.runFor(time.Second); n.getFinalNumber() != number {
		t.Errorf("the producers stopped at number %d, expected %d", n.getFinalNumber(), number)
	}
}

func TestGracefulStopWaitsOnlyWhileABlockCanBecomeFinal(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault      func(*network)
		minimum, maximum time.Duration
	}{
		"healthy":            {func(*network) {}, time.Millisecond, 100 * time.Millisecond},
		"disconnected hosts": {func(n *network) { n.crash(4, 5) }, 0, 0},
		"silent hosts":       {func(n *network) { n.nodes[4].loop.Pause(); n.nodes[5].loop.Pause() }, 5 * time.Second, 5100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, func(options *testchain.Options) { options.PipelineDepth, options.BlockIntervalMS = 2, 20 })
			n.startAll()
			hasShared := false
			dropMessages(n, func(sender, _ wire.Peer, _ *wire.SealShare) bool { hasShared = hasShared || sender == 0; return false })
			n.waitUntil(time.Second, "a seal share", func() bool { return hasShared })
			test.injectFault(n)
			startTime := n.scheduler.Elapsed()
			n.stopGracefully(n.crash, 0)
			if duration := n.scheduler.Elapsed() - startTime; duration < test.minimum || duration > test.maximum {
				t.Errorf("the stop took %s, expected %s to %s", duration, test.minimum, test.maximum)
			}
		})
	}
}
