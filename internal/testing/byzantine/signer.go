package byzantine

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// Signer signs with all checker keys of one host. It verifies nothing and keeps no signing record.
type Signer struct {
	Chain   *protocol.Chain
	Self    wire.Peer
	Network wire.Network
	// CheckerKeys and KeyIndexes are those of a signer.Keyring.
	CheckerKeys protocol.CheckerKeys
	KeyIndexes  map[protocol.BLSKey]uint32
	// Directory has the handles of Network.
	Directory *membership.Directory
}

// GetKeys returns the host's keys in epoch, which have no checkers once it has left the pool.
func (s *Signer) GetKeys(epoch *protocol.Epoch) *signer.PoolKeys {
	return (&signer.Keyring{NodeKey: s.Directory.GetMember(s.Self).Key, Keys: s.CheckerKeys, Indexes: s.KeyIndexes}).ForEpoch(s.Chain, epoch)
}

// SignInEpoch signs for all of the host's checkers in epoch. Without any, it returns the zero signature.
func (s *Signer) SignInEpoch(epoch *protocol.Epoch, message []byte) protocol.Signature {
	if keys := s.GetKeys(epoch); keys.Err == nil {
		return keys.Sign(message, keys.Checkers)
	}
	return protocol.Signature{}
}

// NewVote signs for all of the host's checkers in draw 0, and for those of target in a later draw. It omits the
// committees of excludedBuckets, and returns nil if no checker is left.
func (s *Signer) NewVote(header *protocol.Header, committees *protocol.Committees, set protocol.ListSet, target wire.Committee, excludedBuckets ...uint32) *wire.Vote {
	vote := protocol.Vote{HeaderHash: header.Hash(), ListSetHash: set.Hash(), Draw: target.Draw}
	keys := s.GetKeys(committees.Epoch)
	vote.Checkers = slices.DeleteFunc(slices.Clone(keys.Checkers), func(checker uint32) bool {
		bucket, _ := committees.Draw(target.Draw).Locate(checker)
		return target.Draw > 0 && bucket != target.Bucket || slices.Contains(excludedBuckets, bucket)
	})
	if len(vote.Checkers) == 0 {
		return nil
	}
	vote.Signature = keys.Sign(s.Chain.BuildVoteMessage(vote.HeaderHash, committees.Seed, vote.ListSetHash, vote.Draw), vote.Checkers)
	return &wire.Vote{Height: header.Height, Bucket: target.Bucket, Vote: vote}
}

// SendVoidVote votes to void header, whether or not it is valid.
func (s *Signer) SendVoidVote(header *protocol.Header, producers ...wire.Peer) {
	signature := s.SignInEpoch(s.Chain.GetEpoch(header.Number), s.Chain.BuildVoidMessage(header.Height, header.Hash(), header.ParentHash))
	s.Network.Send(&wire.VoidVote{Height: header.Height, HeaderHash: header.Hash(), ParentHash: header.ParentHash, Signature: signature}, producers...)
}

// SignList answers sender's request for an acknowledgement or a confirmation. It ignores any other message.
func (s *Signer) SignList(sender wire.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.ListProposal:
		hash, epoch := message.Proposal.Hash(), s.Directory.Bind(s.Chain).GetListEpoch(message.Proposal.Slot)
		answer := &wire.ListSignature{ProposalHash: hash, Signature: s.SignInEpoch(epoch.Epoch, s.Chain.BuildAcknowledgementMessage(hash))}
		s.Network.Send(answer, epoch.FindCheckerPeer(message.Proposal.Author))
	case *wire.ConfirmationRequest:
		signature := s.SignInEpoch(s.Chain.GetListEpoch(message.Anchor), s.Chain.BuildConfirmationMessage(message.ProposalHash, message.Anchor))
		s.Network.Send(&wire.ListSignature{ProposalHash: message.ProposalHash, IsConfirmation: true, Anchor: message.Anchor, Signature: signature}, sender)
	}
}

// NewListProposal signs transfers as the list of the checker author, however many it has signed for slot.
func (s *Signer) NewListProposal(slot uint64, author uint32, transfers ...protocol.Transfer) *wire.ListProposal {
	proposal := protocol.ListProposal{Slot: slot, Author: author, Transfers: transfers}
	proposal.Signature = s.GetKeys(s.Chain.GetListEpoch(slot)).Sign(s.Chain.BuildListMessage(&proposal), []uint32{author})
	return &wire.ListProposal{Proposal: proposal}
}

// GetCheckerPeer returns the host that runs checker.
func GetCheckerPeer(chain *protocol.Chain, checker uint32) wire.Peer {
	return positions.GetHostPeer(chain, chain.GetGenesisEpoch().FindHost(checker))
}
