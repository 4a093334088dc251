package signer

import (
	"cmp"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// Block is a sealed header with the certificates that justify its height. The caller has verified their signatures.
type Block struct {
	Sealed *protocol.SealedHeader
	// Parent certifies the header's parent. At pipeline depth 1 it is the certificate that the header names.
	Parent *protocol.Certificate
	// Void is the void certificate of the previous height, or nil.
	Void *protocol.VoidCertificate
	// ResolvedLists is the list set of the certificate that the header names.
	ResolvedLists protocol.ListSet
}

// getNumber returns the block's number. The header's own field may be fraudulent.
func (b Block) getNumber() uint64 { return b.Parent.Header.Number + 1 }

// GetSignedHeader returns the header of the highest height with a vote or a void vote, or nil.
func (s *Signer) GetSignedHeader() *protocol.SealedHeader {
	if s.record.Sealed == nil {
		return nil
	}
	return &s.record.Sealed.value
}

// GetJustification returns the certificates that were recorded with the signed header. Either may be nil.
func (s *Signer) GetJustification() (parent *protocol.Certificate, void *protocol.VoidCertificate) {
	if s.record.Parent != nil {
		parent = &s.record.Parent.value
	}
	if s.record.Void != nil {
		void = &s.record.Void.value
	}
	return parent, void
}

// recordBlock applies the signing rule: one header per height, in increasing heights.
func (s *Signer) recordBlock(block Block, isVote bool) error {
	if err := cmp.Or(s.checkEnabled(), s.getBlockKeys(block).Err, s.record.checkLastNumber(block.getNumber())); err != nil {
		return err
	}
	if s.isSigningOnlyLists {
		return newRefusal("the host is recovering, and signs only lists")
	}
	header, number := &block.Sealed.Header, block.getNumber()
	if err := s.options.Chain.CheckSuccession(header, block.Parent, block.Void); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	recordedHeight := s.record.getHeight()
	switch {
	case header.Height < s.record.MinHeight || header.Height < recordedHeight:
		return newRefusal("height %d is below %d", header.Height, max(s.record.MinHeight, recordedHeight))
	case header.Height == recordedHeight && (s.record.Sealed == nil || *header != s.record.Sealed.value.Header):
		return newRefusal("another header is recorded at height %d", header.Height)
	case number < s.record.getMinNumber():
		return newRefusal("number %d is below %d", number, s.record.getMinNumber())
	}
	change := &record{Sealed: &base64Value[protocol.SealedHeader]{*block.Sealed}}
	if header.Height > recordedHeight {
		if change.Parent = (&base64Value[protocol.Certificate]{*block.Parent}); header.Height > block.Parent.Header.Height+1 {
			change.Void = &base64Value[protocol.VoidCertificate]{*block.Void}
		}
	}
	if isVote {
		change.VotedNumber = number
	}
	if header.Height > recordedHeight || change.VotedNumber > s.record.VotedNumber {
		s.apply(change)
	}
	return nil
}

// ReserveVote records the header as if it had a vote, so that the sync can overlap the verification of its buckets.
func (s *Signer) ReserveVote(block Block) error { return s.recordBlock(block, true) }

// SignVote signs for checkers, which are ascending pool indexes of this host that have verified their bucket of draw.
// It refuses a set that lacks a required list.
func (s *Signer) SignVote(block Block, set protocol.ListSet, draw uint32, checkers []uint32, done func(protocol.Vote)) error {
	if missing := s.FindMissingLists(block, set); len(missing) > 0 {
		return newRefusal("the list set of number %d lacks %d required lists", block.getNumber(), len(missing))
	}
	if err := s.recordBlock(block, true); err != nil {
		return err
	}
	vote := protocol.Vote{HeaderHash: block.Sealed.Header.Hash(), ListSetHash: set.Hash(), Draw: draw, Checkers: checkers}
	message := s.options.Chain.BuildVoteMessage(vote.HeaderHash, block.Sealed.Seed(), vote.ListSetHash, draw)
	s.sign(s.getBlockKeys(block), message, checkers, func(signature protocol.Signature) {
		vote.Signature = signature
		done(vote)
	})
	return nil
}

// SignVoid signs a void vote for all of the host's checkers. The caller has verified a fraud proof against the header.
func (s *Signer) SignVoid(block Block, done func(protocol.Signature)) error {
	if err := s.recordBlock(block, false); err != nil {
		return err
	}
	header, keys := &block.Sealed.Header, s.getBlockKeys(block)
	s.sign(keys, s.options.Chain.BuildVoidMessage(header.Height, header.Hash(), header.ParentHash), keys.Checkers, done)
	return nil
}
