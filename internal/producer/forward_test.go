package producer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// submitInTurn submits count consecutive nonces of account 0, one to each of the producers in turn.
func (n *network) submitInTurn(count int, producers ...int) (ids []protocol.Hash) {
	n.t.Helper()
	for index := range count {
		ids = append(ids, n.submit(producers[index%len(producers)], 1)...)
	}
	return ids
}

func TestNoncesThatAPartitionSplitAreFinalSoonAfterHealing(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.links.Partition([]wire.Peer{0, 1}, []wire.Peer{2, 3})
	ids := n.submitInTurn(40, 0, 2, 1, 3)
	n.runFor(8 * time.Second)
	n.links.Heal()
	// The block that was proposed during the partition may be final first.
	n.waitForBlocks(2, 5*time.Second)
	n.waitForReceipts(0, ids, 100*time.Millisecond)
}

func TestRestartedProducerReceivesThePendingTransfers(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.crash(3)
	n.nonces[0]++ // The gap keeps the transfers pending.
	ids := n.submitInTurn(6, 0, 1, 2)
	n.waitForBlocks(3, 5*time.Second)
	n.start(3)
	n.waitUntil(2*time.Second, "producer 3 to hold every transfer", func() bool {
		return !slices.ContainsFunc(ids, func(id protocol.Hash) bool {
			transaction, _ := n.nodes[3].producer.GetTransaction(id)
			return transaction.Status != api.StatusPending
		})
	})
}

func TestRepeatedReconnectionsCauseOneResendPerSecond(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.nonces[0]++ // The gap keeps the transfer pending.
	n.submit(0, 1)
	n.runFor(time.Second)
	resendCount := countMessages[wire.Transfers](n)
	for range 45 {
		n.links.Partition([]wire.Peer{0}, []wire.Peer{3})
		n.runFor(10 * time.Millisecond)
		n.links.Heal()
		n.runFor(40 * time.Millisecond)
	}
	// The resends are at 0, 1 and 2 s, and at 3 s for the reconnections after that.
	n.runFor(3 * time.Second)
	if *resendCount != 4 {
		t.Errorf("45 reconnections in 2.25 s caused %d resends, expected 4", *resendCount)
	}
}

func TestProducerThatIsFarBehindReceivesNoTransfers(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	isPartitioned, transferMessageCount := true, 0
	n.links.Filter = func(_, receiver wire.Peer, message wire.Message) bool {
		if _, isTransfers := message.(*wire.Transfers); isTransfers && receiver == 3 {
			transferMessageCount++
		}
		return !isPartitioned || receiver != 3
	}
	n.waitForBlocks(5, 10*time.Second)
	n.waitForReceipts(0, n.submit(0, 3), 3*time.Second)
	if isPartitioned = false; transferMessageCount > 0 {
		t.Errorf("the lagging producer was sent %d messages with transfers", transferMessageCount)
	}
	n.waitUntilReady(3, 5*time.Second)
	n.runFor(time.Second)
	if n.waitForReceipts(3, n.submit(0, 3), 3*time.Second); transferMessageCount == 0 {
		t.Error("the producer receives no transfers after it has caught up")
	}
}
