package producer_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// startHistoryRestore returns a network in which only producer 0 stores the blocks 1 to 5, and producer 3 waits for them.
func startHistoryRestore(t *testing.T, isArchive bool) *network {
	n := newNetwork(t, 4, nil)
	n.settings.Archive = isArchive
	n.startAll()
	n.runWithLoad(0, 7)
	n.runFor(50 * time.Millisecond)
	for _, node := range n.getProducers()[1:] {
		stored := node.producer.Ledger
		n.check(stored.Store.WriteSnapshot(stored.Store.GetHead(), stored.GetState().OpenSnapshot()))
		n.check(node.database.Write(storage.Entry{Key: []byte("pf"), End: binary.BigEndian.AppendUint64([]byte("pf"), 6)}))
		n.check(node.database.Sync())
	}
	dropMessages(n, func(_, _ wire.Peer, request *wire.BlocksRequest) bool { return request.FirstNumber < 6 })
	dropMessages(n, func(_, _ wire.Peer, request *wire.FinalRequest) bool { return request.Number < 6 })
	n.restart(1, 2, 3)
	isRestoring := func() bool { return strings.HasPrefix(n.nodes[3].producer.GetStatus().Detail, "restoring blocks") }
	n.waitUntil(5*time.Second, "producer 3 to lack only old blocks", isRestoring)
	return n
}

func TestProducerIsNotReadyWhileTheOnlySourceOfItsHistoryIsPaused(t *testing.T) {
	n := startHistoryRestore(t, false)
	n.nodes[0].loop.Pause()
	for range 200 {
		if n.runFor(100 * time.Millisecond); n.nodes[3].producer.GetStatus().Ready {
			t.Fatalf("producer 3 is ready at %s, and lacks %v", n.scheduler.Elapsed(), n.nodes[3].producer.Ledger.Store.GetGaps())
		}
	}
	n.crash(0, 4, 5, 6, 7) // Without blocks, the simulated wait is fast.
	n.runFor(11 * time.Minute)
	for index := 4; index < 8; index++ {
		n.start(index)
	}
	n.check(findReadinessWithGaps(n))
	if detail := n.nodes[3].producer.GetStatus().Detail; !strings.Contains(detail, "forget_history_sources") {
		t.Fatalf("the detail is %q, expected the name of the setting", detail)
	}
	for _, n.settings.ForgetHistorySources = range []bool{true, false} {
		n.restart(3)
		n.waitUntilReady(3, 20*time.Second)
	}
}

func TestRestartedProducerRemembersTheOnlySourceOfItsHistory(t *testing.T) {
	n := startHistoryRestore(t, false)
	n.runFor(100 * time.Millisecond)
	n.crash(0)
	n.restart(3)
	n.check(findReadinessWithGaps(n))
	n.wipe(0)
	n.start(0)
	n.waitUntilReady(3, 20*time.Second)
}

// findReadinessWithGaps returns an error if producer 3 becomes ready within 20 s while it lacks old blocks.
func findReadinessWithGaps(n *network) error {
	n.waitForBlocks(2, 20*time.Second)
	restoring := n.nodes[3].producer
	if n.scheduler.RunUntil(20*time.Second, func() bool { return restoring.GetStatus().Ready }) && !restoring.Ledger.Store.HasEveryBlock() {
		return fmt.Errorf("producer 3 is ready and lacks %v, which only the disk of producer 0 has", restoring.Ledger.Store.GetGaps())
	}
	return nil
}

func TestRestartedArchiveWithAGapWaitsForAnUnheardProducer(t *testing.T) {
	for name, endWait := range map[string]func(*network){
		"the producer returns without those blocks": func(n *network) { n.wipe(0); n.start(0) },
		"the producer never returns": func(n *network) {
			n.crash(4, 5, 6, 7) // Without blocks, the simulated wait is fast.
			n.runFor(10 * time.Minute)
			for index := 4; index < 8; index++ {
				n.start(index)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startHistoryRestore(t, true)
			n.crash(0)
			n.settings.ForgetHistorySources = true // A new disk has no stored claim either.
			n.restart(3)
			n.check(findReadinessWithGaps(n))
			endWait(n)
			n.waitUntilReady(3, 20*time.Second)
		})
	}
}

func TestRestartedArchiveWithEveryBlockWaitsForNoProducer(t *testing.T) {
	n := startHistoryRestore(t, true)
	n.crash(3)
	n.restart(0)
	n.waitUntilReady(0, 10*time.Second)
}
