package byzantine

import (
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// The behaviors of one producer against the others.
const (
	Stall                = "stall"
	ConflictingProposals = "conflicting-proposals"
	SpamVoteRequests     = "spam-vote-requests"
)

// spamCommitteeCount is the count of backup committees in each request of SpamVoteRequests.
const spamCommitteeCount = 64

func init() {
	register(Stall, api.RoleProducer, "claims to be voting but sends no proposal, vote, seal share, shard or certificate", newDropHooks(func(message wire.Message) bool {
		return !hasType[*wire.Heartbeat](message) && !hasType[*wire.Transfers](message)
	}))
	register(ConflictingProposals, api.RoleProducer, "as leader, proposes another block to half of the producers", newConflictingProposalHooks)
	register(SpamVoteRequests, api.RoleProducer, "asks every host for votes, backup votes and new list sets 50 times a second", newSpamHooks)
}

// buildTwinHeader returns another valid header with the same buckets.
func buildTwinHeader(header protocol.Header) protocol.Header {
	header.TimestampMS++
	return header
}

func newConflictingProposalHooks(b *instance) hooks {
	// body is the latest that the state machine sent to all, and proposal is its own latest proposal. Either may
	// be sent first, so the half of the producers that gets the twin waits for both.
	var body *wire.ProposalBody
	var proposal *wire.OrderingMessage
	isShownTwin := func(peer wire.Peer) bool { return peer%2 == 1 }
	sendTwin := func() {
		if body == nil || proposal == nil || proposal.HeaderHash != body.Header.Hash() {
			return
		}
		twinBody, twinProposal := *body, *proposal
		twinBody.Header = buildTwinHeader(body.Header)
		instanceID := b.Chain.GetInstanceID(&body.Header)
		twinProposal.HeaderHash = twinBody.Header.Hash()
		twinProposal.Signature = b.NodeKey.Sign(b.Chain.BuildProposalMessage(instanceID, uint32(proposal.Round), proposal.ValidRound, twinProposal.HeaderHash))
		peers := filterPeers(b.Directory.GetEpoch(body.Header.Number).ProducerPeers, isShownTwin)
		b.recordEvent(instanceID.Height, "")
		b.Network.Send(&wire.Ordering{Height: instanceID.Height, ParentHash: instanceID.ParentHash, Messages: []wire.OrderingMessage{twinProposal}}, peers...)
		b.Network.Send(&twinBody, peers...)
	}
	return hooks{send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		switch message := message.(type) {
		case *wire.ProposalBody:
			body = message
		case *wire.Ordering:
			index := findOwnMessage(message, stepProposal, b.Self)
			if index < 0 {
				send(message, peers...)
				return
			}
			proposal = &message.Messages[index]
		default:
			send(message, peers...)
			return
		}
		send(message, filterPeers(peers, func(peer wire.Peer) bool { return !isShownTwin(peer) })...)
		sendTwin()
	}}
}

func newSpamHooks(b *instance) hooks {
	var latest *wire.SealedBlock
	sendRequests := func() {
		if latest == nil {
			return
		}
		block, header, epoch := *latest, &latest.Sealed.Header, b.Directory.GetEpoch(latest.Sealed.Header.Number)
		if b.Random.IntN(2) == 0 {
			block.ListSet = protocol.NewListSet(append(slices.Clone(block.ListSet), protocol.Hash{byte(b.Random.Uint32()), byte(b.Random.Uint32())})...)
		}
		request := &wire.BackupRequest{Height: header.Height, HeaderHash: header.Hash(), ListSet: latest.ListSet}
		for range spamCommitteeCount {
			draw := min(1+b.Random.Uint32N(epoch.MaxDraws), epoch.MaxDraws-1)
			request.Committees = append(request.Committees, wire.Committee{Draw: draw, Bucket: b.Random.Uint32N(epoch.BucketCount)})
		}
		b.countAct()
		b.Network.Send(&block, epoch.HostPeers...)
		b.Network.Send(request, epoch.HostPeers...)
	}
	return hooks{tick: sendRequests, send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		send(message, peers...)
		if block, ok := message.(*wire.SealedBlock); ok && (latest == nil || block.Sealed.Header != latest.Sealed.Header) {
			latest = block
			sendRequests()
		}
	}}
}
