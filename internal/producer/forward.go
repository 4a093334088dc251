package producer

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// forwardDelay batches the transfers that are forwarded, which halves the cost of verifying them.
	forwardDelay = 5 * time.Millisecond
	// forwardBatchSize keeps a batch of the largest transfers within the size limit of wire.Transfers.
	forwardBatchSize = 2000
	// maxResentTransfers leaves half of the receiver's queue to new transfers.
	maxResentTransfers = maxQueuedTransfers / 2
	// transferResendInterval bounds the cost of a peer that reconnects repeatedly.
	transferResendInterval = time.Second
)

// queueForwarding is safe for concurrent use.
func (p *Producer) queueForwarding(transfers []protocol.Transfer) {
	a := &p.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.outgoing) == 0 && len(transfers) > 0 {
		p.loop.Post(func() { p.loop.After(forwardDelay, p.forwardTransfers) })
	}
	a.outgoing = append(a.outgoing, transfers...)
}

// forwardTransfers sends the newly admitted transfers to the other producers. They do not forward them again.
func (p *Producer) forwardTransfers() {
	a := &p.admission
	a.mutex.Lock()
	outgoing := a.outgoing
	a.outgoing = nil
	a.mutex.Unlock()
	p.sendTransfers(outgoing, p.others...)
}

// resendTransfersIfDue sends a reconnected producer the pending transfers that were admitted here. Without them, a
// sender's nonces stay split between the sides of a partition (journal/mempool.md). It waits until the producer has
// caught up, so that the transfers neither delay its blocks nor look like nonce gaps.
func (p *Producer) resendTransfersIfDue(producer wire.Peer) {
	peer := &p.peers[producer]
	isCaughtUp := peer.heartbeat.FinalNumber+1 >= p.height.parent.Header.Number
	if peer.mayLackTransfers && isCaughtUp && p.isTimerDue(&peer.nextTransferResend, transferResendInterval) {
		peer.mayLackTransfers = false
		p.sendTransfers(p.pool.ListLocal(maxResentTransfers), producer)
	}
}

func (p *Producer) sendTransfers(transfers []protocol.Transfer, producers ...wire.Peer) {
	for batch := range slices.Chunk(transfers, forwardBatchSize) {
		p.network.Send(&wire.Transfers{Transfers: batch}, producers...)
	}
}
