package admission

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Admitted transfers wait for 1/forwardDelayDivisor of the block interval, at most maxForwardDelay, to be forwarded
	// together, and at most as long again to be verified together. That halves their cost (journal/transfer-cost.md).
	forwardDelayDivisor = 50
	maxForwardDelay     = 10 * time.Millisecond
	// maxResentTransfers leaves half of the receiver's queue to new transfers.
	maxResentTransfers = maxQueuedTransfers / 2
	// maxForwardingLag is how far behind a producer may be and still receive transfers.
	maxForwardingLag = 2 * time.Second
	// transferResendInterval bounds the cost of a peer that reconnects repeatedly.
	transferResendInterval = time.Second
)

func (c *Controller) getForwardDelay() time.Duration {
	return min(c.GetCurrentEpoch().BlockInterval()/forwardDelayDivisor, maxForwardDelay)
}

// queueForwarding is safe for concurrent use.
func (c *Controller) queueForwarding(entries []*mempool.Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.outgoing) == 0 && len(entries) > 0 {
		c.Loop.Post(func() { c.Loop.After(c.getForwardDelay(), c.ForwardTransfers) })
	}
	c.outgoing = append(c.outgoing, entries...)
}

// ForwardTransfers sends the newly admitted transfers to the other producers. They do not forward them again.
func (c *Controller) ForwardTransfers() {
	c.mutex.Lock()
	outgoing, recipients := c.outgoing, c.recipients
	c.outgoing = nil
	c.mutex.Unlock()
	transfers := make([]protocol.Transfer, len(outgoing))
	for index, entry := range outgoing {
		transfers[index] = entry.Transfer
	}
	c.sendTransfers(transfers, recipients...)
}

// ResendTransfersIfDue sends a reconnected producer the pending transfers that were admitted here. Without them, a
// sender's nonces stay split between the sides of a partition (journal/mempool.md). It waits until the producer has
// caught up, so that the transfers neither delay its blocks nor look like nonce gaps.
func (c *Controller) ResendTransfersIfDue(producer wire.Peer, heartbeat *wire.Heartbeat) {
	peer, head := c.peers.At(producer), c.Ledger.Store.GetHead().Header.Number
	lag := head - min(head, heartbeat.FinalNumber)
	if isFarBehind := lag > 1+c.GetCurrentEpoch().CountBlocks(maxForwardingLag); isFarBehind != peer.isFarBehind {
		peer.isFarBehind, peer.mayLackTransfers = isFarBehind, true
		c.UpdateRecipients()
	}
	if peer.mayLackTransfers && lag <= 1 && c.IsTimerDue(&peer.nextTransferResend, transferResendInterval) {
		peer.mayLackTransfers = false
		c.sendTransfers(c.Pool.ListLocal(maxResentTransfers), producer)
	}
}

func (c *Controller) sendTransfers(transfers []protocol.Transfer, producers ...wire.Peer) {
	for batch := range slices.Chunk(transfers, wire.MaxForwardedCount) {
		c.Network.Send(&wire.Transfers{Transfers: batch}, producers...)
	}
}

// UpdateRecipients applies a change of the producers, or of their lag.
func (c *Controller) UpdateRecipients() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recipients = slices.DeleteFunc(slices.Clone(c.Producers), func(other wire.Peer) bool { return c.peers.At(other).isFarBehind })
}
