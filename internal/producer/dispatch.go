package producer

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxEarlyMessages is the count of one producer's buffered messages: those of several rounds.
const maxEarlyMessages = 32

// earlyMessage arrived before its height started, or before the seal that it refers to.
type earlyMessage struct {
	height  uint64
	message wire.Message
}

// HandleMessage implements wire.Handler.
func (p *Producer) HandleMessage(sender wire.Peer, message wire.Message) {
	if p.gossip.HandleMessage(sender, message) || p.loop.isClosed || p.distributor.HandleMessage(sender, message) {
		return
	}
	switch message := message.(type) {
	case *wire.Final:
		p.handleCertificate(sender, &message.Certificate)
	case *wire.FinalRequest:
		p.serveFinal(sender, message)
	case *wire.Void:
		p.handleVoid(sender, &message.Certificate)
	case *wire.SealedBlock:
		p.handleSealedBlock(sender, message)
	case *wire.SealedBlockRequest:
		p.serveSealedBlock(sender, message)
	case *wire.CertifiedList:
		p.handleList(sender, &message.List)
	case *wire.ListRequest:
		p.serveLists(sender, message)
	default:
		if sender.IsProducer(p.chain) {
			p.handleProducerMessage(sender, message)
		} else {
			p.handleHostMessage(sender, message)
		}
	}
}

func (p *Producer) handleHostMessage(sender wire.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.Vote:
		p.handleVote(sender, message)
	case *wire.VoidVote:
		p.handleVoidVote(sender, message)
	case *wire.ListConfirmed:
		p.handleListConfirmed(sender, message)
	case *wire.SealAnswer:
		p.handleSealAnswer(sender, message)
	case *wire.StoredBucket:
		p.handleStoredBucket(sender, message)
	}
}

func (p *Producer) handleProducerMessage(sender wire.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.Heartbeat:
		p.handleHeartbeat(sender, message)
	case *wire.Transfers:
		p.handleForwardedTransfers(sender, message.Transfers)
	case *wire.Ordering:
		if p.isForOpenHeight(sender, message.Height, message) {
			p.handleOrdering(sender, message)
		}
	case *wire.SealShare:
		if p.isForOpenHeight(sender, message.Height, message) {
			p.addSealShare(int(sender), message)
		}
	case *wire.ProposalBody:
		if p.isForOpenHeight(sender, message.Header.Height, message) {
			p.handleBody(sender, message)
		}
	case *wire.MissingTransfers:
		p.handleMissingTransfers(sender, message)
	case *wire.ProposalPayload:
		p.handleProposalPayload(sender, message)
	case *wire.Blocks:
		p.handleBlocks(sender, message)
	case *wire.SnapshotManifest:
		p.handleSnapshotManifest(sender, message)
	case *wire.SnapshotChunk:
		p.handleSnapshotChunk(sender, message)
	default:
		p.serveProducer(sender, message)
	}
}

// HandleConnect implements wire.Handler. It sends the peer what it may have missed.
func (p *Producer) HandleConnect(peer wire.Peer) {
	p.gossip.HandleConnect(peer)
	if p.loop.isClosed {
		return
	}
	if peer.IsProducer(p.chain) {
		p.peers[peer].isDisconnected, p.peers[peer].mayLackTransfers = false, true
		p.network.Send(p.newHeartbeat(), peer)
		p.resendOrdering(peer)
		return
	}
	p.responsiveness.SetConnected(peer.HostIndex(p.chain), true)
	p.queryFinalityAtStart(peer)
	if h := p.height; h.isOpen() && h.sealed != nil {
		p.network.Send(p.newSealedBlockMessage(h.sealed, true), peer)
	}
}

// HandleDisconnect implements wire.Handler.
func (p *Producer) HandleDisconnect(peer wire.Peer) {
	if !peer.IsProducer(p.chain) {
		p.responsiveness.SetConnected(peer.HostIndex(p.chain), false)
		return
	}
	p.peers[peer].isDisconnected = true
	if !p.loop.isClosed && p.height.isOpen() {
		p.suspectLeader()
	}
}

// isForOpenHeight reports whether height is the open one. It buffers the message of a later height.
func (p *Producer) isForOpenHeight(sender wire.Peer, height uint64, message wire.Message) bool {
	if height > p.height.index {
		p.bufferEarly(sender, height, message)
	}
	return height == p.height.index && p.height.isOpen()
}

// bufferEarly keeps the sender's latest messages, with at most one proposal body.
func (p *Producer) bufferEarly(sender wire.Peer, height uint64, message wire.Message) {
	buffered, limit := p.early[sender], maxEarlyMessages
	if _, isBody := message.(*wire.ProposalBody); isBody {
		buffered = slices.DeleteFunc(buffered, func(old earlyMessage) bool {
			_, isOldBody := old.message.(*wire.ProposalBody)
			return isOldBody
		})
	}
	if !sender.IsProducer(p.chain) {
		limit += int(min(p.chain.BucketCount, p.chain.Hosts[sender.HostIndex(p.chain)].CheckerCount))
	}
	p.early[sender] = append(slices.Delete(buffered, 0, max(0, len(buffered)+1-limit)), earlyMessage{height, message})
}

// replayEarly delivers the buffered messages again. Those that are still early return to the buffer.
func (p *Producer) replayEarly(senders []wire.Peer) {
	for _, sender := range senders {
		buffered := p.early[sender]
		p.early[sender] = nil
		for _, early := range buffered {
			p.HandleMessage(sender, early.message)
		}
	}
}
