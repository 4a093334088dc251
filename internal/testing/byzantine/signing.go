package byzantine

import (
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// The behaviors of a host's signatures.
const (
	SignAnything  = "sign-anything"
	WithholdVotes = "withhold-votes"
	BadSignatures = "bad-signatures"
)

// HideFraud is the behavior of a colluding node.
const HideFraud = "hide-fraud"

// rememberedHeaderCount bounds the sealed headers that a behavior keeps.
const rememberedHeaderCount = 16

func init() {
	register(SignAnything, api.RoleChecker, "signs every vote, acknowledgement and confirmation at once, without a check", newSignAnythingHooks)
	register(WithholdVotes, api.RoleChecker, "stays connected but sends no signature", func(b *instance) hooks {
		return hooks{send: b.dropMessages(func(message wire.Message) bool {
			switch message.(type) {
			case *wire.Vote, *wire.VoidVote, *wire.ListSignature:
				return true
			}
			return false
		})}
	})
	register(BadSignatures, api.RoleChecker, "sends well-formed signatures of another message", newBadSignatureHooks)
	register(HideFraud, "", "neither offers nor sends fraud proofs and evidence to its peers", func(b *instance) hooks {
		return hooks{send: b.dropMessages(func(message wire.Message) bool {
			switch message.(type) {
			case *wire.GossipNotice, *wire.GossipRecord:
				return true
			}
			return false
		})}
	})
}

// listOwnCheckers returns the pool indexes of a host's checkers.
func (n *node) listOwnCheckers() (checkers []uint32) {
	for checker, end := n.Chain.CheckerRange(n.Self.HostIndex(n.Chain)); checker < end; checker++ {
		checkers = append(checkers, checker)
	}
	return checkers
}

func (n *node) getHostPeer(checker uint32) wire.Peer {
	return wire.GetHostPeer(n.Chain, n.Chain.FindHost(checker))
}

// blindSigner signs in place of the host's state machine, which still relays, sends void votes and serves reads.
type blindSigner struct {
	*instance
	checkers []uint32
	blocks   []*blindBlock
}

type blindBlock struct {
	sealed     *protocol.SealedHeader
	hash       protocol.Hash
	committees *protocol.Committees
	// votes spares a signature when several producers make the same request.
	votes map[voteKey]*wire.Vote
}

type voteKey struct {
	listSetHash protocol.Hash
	committee   wire.Committee
}

func newSignAnythingHooks(b *instance) hooks {
	signer := &blindSigner{instance: b, checkers: b.listOwnCheckers()}
	return hooks{receive: signer.receiveMessage, send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		switch message.(type) {
		case *wire.Vote, *wire.ListSignature:
		default:
			send(message, peers...)
		}
	}}
}

func (s *blindSigner) receiveMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.SealedBlock:
		if sender.IsProducer(s.Chain) {
			s.sendVote(sender, s.addBlock(&message.Sealed), message.ListSet, wire.Committee{})
		}
	case *wire.BackupRequest:
		if block := s.findBlock(message.HeaderHash); block != nil {
			for _, committee := range message.Committees {
				s.sendVote(sender, block, message.ListSet, committee)
			}
		}
	case *wire.ListProposal:
		s.signList(&message.Proposal, false)
	case *wire.CertifiedList:
		s.signList(&message.List.Proposal, true)
	}
	return false
}

func (s *blindSigner) findBlock(hash protocol.Hash) *blindBlock {
	if index := slices.IndexFunc(s.blocks, func(block *blindBlock) bool { return block.hash == hash }); index >= 0 {
		return s.blocks[index]
	}
	return nil
}

func (s *blindSigner) addBlock(sealed *protocol.SealedHeader) *blindBlock {
	block := s.findBlock(sealed.Header.Hash())
	if block == nil {
		block = &blindBlock{sealed: sealed, hash: sealed.Header.Hash(), committees: s.Chain.NewCommittees(sealed.Seed()), votes: map[voteKey]*wire.Vote{}}
		s.blocks = append(s.blocks[max(0, len(s.blocks)+1-rememberedHeaderCount):], block)
	}
	return block
}

// sendVote sends a new vote to every producer, and a known one to the requester only.
func (s *blindSigner) sendVote(requester wire.Peer, block *blindBlock, listSet protocol.ListSet, committee wire.Committee) {
	key := voteKey{listSet.Hash(), committee}
	if known := block.votes[key]; known != nil {
		s.Network.Send(known, requester)
		return
	}
	checkers := slices.DeleteFunc(slices.Clone(s.checkers), func(checker uint32) bool {
		bucket, _ := block.committees.Draw(committee.Draw).Locate(checker)
		return committee.Draw > 0 && bucket != committee.Bucket
	})
	if len(checkers) == 0 {
		return
	}
	message := s.Chain.BuildVoteMessage(block.hash, block.committees.Seed, key.listSetHash, committee.Draw)
	block.votes[key] = &wire.Vote{Height: block.sealed.Header.Height, Bucket: committee.Bucket, Vote: protocol.Vote{
		HeaderHash: block.hash, ListSetHash: key.listSetHash, Draw: committee.Draw, Checkers: checkers, Signature: s.CheckerKeys.Sign(message, checkers),
	}}
	s.countAct()
	s.Network.Send(block.votes[key], wire.ListProducers(s.Chain)...)
}

func (s *blindSigner) signList(proposal *protocol.ListProposal, isConfirmation bool) {
	hash := proposal.Hash()
	message := s.Chain.BuildAcknowledgementMessage(hash)
	if isConfirmation {
		message = s.Chain.BuildConfirmationMessage(hash)
	}
	answer := &wire.ListSignature{ProposalHash: hash, IsConfirmation: isConfirmation, Signature: s.CheckerKeys.Sign(message, s.checkers)}
	s.Network.Send(answer, s.getHostPeer(proposal.Author))
}

func newBadSignatureHooks(b *instance) hooks {
	// A valid curve point passes every check before the pairing, so it costs the receiver most.
	signature := b.CheckerKeys.Sign([]byte("another message"), b.listOwnCheckers())
	return hooks{send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		switch original := message.(type) {
		case *wire.Vote:
			forged := *original
			forged.Vote.Signature, message = signature, &forged
		case *wire.VoidVote:
			forged := *original
			forged.Signature, message = signature, &forged
		case *wire.ListSignature:
			forged := *original
			forged.Signature, message = signature, &forged
		default:
			send(message, peers...)
			return
		}
		b.countAct()
		send(message, peers...)
	}}
}
