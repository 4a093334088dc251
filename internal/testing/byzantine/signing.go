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
	register(WithholdVotes, api.RoleChecker, "stays connected but sends no signature", newDropHooks(hasCheckerSignature))
	register(BadSignatures, api.RoleChecker, "sends well-formed signatures of another message", func(b *instance) hooks {
		// A valid curve point passes every check before the pairing, so it costs the receiver most.
		return newCorruptionHooks(b, hasCheckerSignature, b.SignInEpoch(b.getCurrentEpoch().Epoch, []byte("another message")))
	})
	register(HideFraud, "", "neither offers nor sends fraud proofs and evidence to its peers", newDropHooks(func(message wire.Message) bool {
		return hasType[*wire.GossipNotice](message) || hasType[*wire.GossipRecord](message)
	}))
}

func hasCheckerSignature(message wire.Message) bool {
	return hasType[*wire.Vote](message) || hasType[*wire.VoidVote](message) || hasType[*wire.ListSignature](message) ||
		hasType[*wire.AggregateVote](message) || hasType[*wire.AggregateVoidVote](message)
}

// blindSigner signs in place of the host's state machine, which still relays, sends void votes and serves reads.
type blindSigner struct {
	*instance
	blocks []*blindBlock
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
	signer := &blindSigner{instance: b}
	return hooks{receive: signer.receiveMessage, send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		if !hasType[*wire.Vote](message) && !hasType[*wire.ListSignature](message) {
			send(message, peers...)
		}
	}}
}

func (s *blindSigner) receiveMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.SealedBlock:
		if s.Directory.IsProducer(sender) {
			s.sendVote(sender, s.addBlock(&message.Sealed), message.ListSet, wire.Committee{})
		}
	case *wire.BackupRequest:
		if block := s.findBlock(message.HeaderHash); block != nil {
			for _, committee := range message.Committees {
				s.sendVote(sender, block, message.ListSet, committee)
			}
		}
	default:
		s.SignList(sender, message)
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
		block = &blindBlock{sealed: sealed, hash: sealed.Header.Hash(), committees: s.Chain.GetEpoch(sealed.Header.Number).NewCommittees(sealed.Seed()), votes: map[voteKey]*wire.Vote{}}
		s.blocks = append(s.blocks[max(0, len(s.blocks)+1-rememberedHeaderCount):], block)
	}
	return block
}

// sendVote sends a new vote to every producer, and a known one to the requester only.
func (s *blindSigner) sendVote(requester wire.Peer, block *blindBlock, listSet protocol.ListSet, committee wire.Committee) {
	key := voteKey{listSet.Hash(), committee}
	if known := block.votes[key]; known != nil {
		s.Network.Send(known, requester)
	} else if vote := s.NewVote(&block.sealed.Header, block.committees, listSet, committee); vote != nil {
		block.votes[key] = vote
		s.countAct()
		s.Network.Send(vote, s.Directory.ResolveEpoch(block.committees.Epoch).ProducerPeers...)
	}
}
