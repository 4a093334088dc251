package attachment

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxServedBlockCount blocks are served, whether or not they are decided, so that producers also see late votes.
	maxServedBlockCount = 8
	// maxWaitingCount bounds the messages of one peer that wait for their header or request.
	maxWaitingCount = 16
	// A host's vote is expected if it has voted on one of the expectedBlockCount blocks before.
	expectedBlockCount = 2
)

// activeHost is the role of a mesh host. Without leaves it keeps no state and changes no message.
type activeHost struct {
	*registry
	// served and waiting are in order of arrival.
	served  []*servedBlock
	waiting []waitingMessage
	// blockCount is the count of the blocks that have been served. votedCounts holds its value at each host's latest vote or attachment.
	blockCount  uint64
	votedCounts map[wire.Peer]uint64
}

type waitingMessage struct {
	sender  wire.Peer
	message wire.Message
}

func newActiveHost(options Options) *activeHost {
	h := &activeHost{registry: newRegistry(options), votedCounts: map[wire.Peer]uint64{}}
	h.SetAnswerRoute(h.routeAnswer)
	return h
}

// FetchBucket implements Role.
func (h *activeHost) FetchBucket(header *protocol.Header, committees *protocol.Committees, bucket uint32, isSource func(wire.Peer) bool, callback func(*protocol.BucketData)) {
	h.Fetch(header, committees, bucket, isSource, callback)
}

func (h *activeHost) findBlock(hash protocol.Hash) *servedBlock {
	if index := slices.IndexFunc(h.served, func(block *servedBlock) bool { return block.Hash == hash }); index >= 0 {
		return h.served[index]
	}
	return nil
}

func (h *activeHost) openBlock(block *blocks.Block) {
	// A header is opened again if its parent shows another epoch.
	h.served = slices.DeleteFunc(h.served, func(served *servedBlock) bool { return served.Hash == block.Hash && served.Epoch != block.Epoch })
	if len(h.attachments) > 0 && block.Epoch.IsHost(h.Self) && h.findBlock(block.Hash) == nil {
		h.blockCount++
		h.served = appendBounded(h.served, newServedBlock(h, block), maxServedBlockCount)
		h.replayWaiting()
	}
}

func (h *activeHost) requestVote(block *blocks.Block, producer wire.Peer, set protocol.ListSet) {
	if served := h.findBlock(block.Hash); served != nil && served.addListSet(producer, set) {
		h.replayWaiting()
	}
}

// isExpected reports whether a host is attached or is this one, and has voted recently enough for block to wait for it.
func (h *activeHost) isExpected(block *servedBlock, host int) bool {
	peer := block.Epoch.HostPeers[host]
	return (peer == h.Self || h.hasLeaf(peer)) && h.votedCounts[peer]+expectedBlockCount >= block.sequence
}

func (h *activeHost) rejectShare(block *servedBlock, host int) {
	h.expelLeaf(block.Epoch.HostPeers[host], fmt.Errorf("%w: vote of host %d has an invalid signature", protocol.ErrInvalid, host))
}

// routeAnswer implements pool.AnswerRoute. The host's own vote joins its leaves' for each producer that has assigned some.
func (h *activeHost) routeAnswer(answer wire.Message, collectors []wire.Peer) []wire.Peer {
	block := h.findBlock(getHeaderHash(answer))
	if block == nil || !block.addAnswer(h.Self, answer) {
		return collectors
	}
	return slices.DeleteFunc(slices.Clone(collectors), block.hasAssignment)
}

func getHeaderHash(message wire.Message) protocol.Hash {
	switch message := message.(type) {
	case *wire.Vote:
		return message.Vote.HeaderHash
	case *wire.VoidVote:
		return message.HeaderHash
	case *wire.LeafAssignment:
		return message.HeaderHash
	case *wire.BackupRequest:
		return message.HeaderHash
	}
	return protocol.Hash{}
}

// HandleMessage implements Role.
func (h *activeHost) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.AttachmentQuery:
		h.handleQuery(sender)
	case *wire.Attachments:
		if h.Overlay.IsLeaf(sender) {
			h.votedCounts[sender] = h.blockCount + 1
			h.handleAttachments(sender, message)
		}
	case *wire.Vote, *wire.VoidVote:
		if h.hasLeaf(sender) && !h.applyMessage(sender, message) {
			h.addWaiting(sender, message)
		}
	case *wire.LeafAssignment:
		h.handleRequest(sender, message)
	case *wire.BackupRequest:
		h.handleRequest(sender, message)
		return false
	default:
		return false
	}
	return true
}

func (h *activeHost) handleRequest(sender wire.Peer, request wire.Message) {
	switch {
	case len(h.attachments) == 0 && len(h.served) == 0, !h.Directory.IsProducer(sender):
	case h.applyMessage(sender, request):
		h.replayWaiting()
	default:
		h.addWaiting(sender, request)
	}
}

// applyMessage returns false if message must wait for its header, or for a producer's request.
func (h *activeHost) applyMessage(sender wire.Peer, message wire.Message) bool {
	block := h.findBlock(getHeaderHash(message))
	if block == nil {
		return false
	}
	switch message := message.(type) {
	case *wire.LeafAssignment:
		block.addAssignment(sender, message.Leaves)
	case *wire.BackupRequest:
		block.addBackups(sender, message)
	default:
		return block.addAnswer(sender, message)
	}
	return true
}

func (h *activeHost) addWaiting(sender wire.Peer, message wire.Message) {
	count := 0
	for index, other := range slices.Backward(h.waiting) {
		if other.sender != sender {
			continue
		}
		if count++; count == maxWaitingCount {
			h.waiting = slices.Delete(h.waiting, index, index+1)
			break
		}
	}
	h.waiting = append(h.waiting, waitingMessage{sender, message})
}

// replayWaiting takes the producers' messages first, since votes depend on them.
func (h *activeHost) replayWaiting() {
	for _, isProducer := range []bool{true, false} {
		h.waiting = slices.DeleteFunc(h.waiting, func(waiting waitingMessage) bool {
			if h.Directory.IsProducer(waiting.sender) != isProducer {
				return false
			}
			return !isProducer && !h.hasLeaf(waiting.sender) || h.applyMessage(waiting.sender, waiting.message)
		})
	}
}
