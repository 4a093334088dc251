// Package sealing exchanges the threshold signature shares of one instance, and combines them into its seal.
package sealing

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/instance"
	"github.com/sitarapay/bucketchain/protocol"
)

// sealShare is a producer's share of one header.
type sealShare struct {
	protocol.SealShare
	headerHash            protocol.Hash
	isVerified, isInvalid bool
}

// maxSharesPerProducer covers the header of a precommit in round 0, and the decided header.
const maxSharesPerProducer = 2

// ownShare leaves once it is both signed and released.
type ownShare struct {
	message              wire.SealShare
	isSigned, isReleased bool
}

// Options holds what the Sealer of every instance shares.
type Options struct {
	Keys *Keyring
	// HasSentBadShare marks the producers whose shares are combined last.
	HasSentBadShare map[wire.Peer]bool
	// Halt stops the producer.
	Halt func(reason string)
}

// Sealer turns one instance's shares into its seal. Its methods run on the loop.
type Sealer struct {
	*instance.Instance
	*Options
	onSeal func(protocol.Hash, protocol.Signature)
	shares []*sealShare
	// own holds this producer's shares by header hash, and released the latest one that may leave.
	own      map[protocol.Hash]*ownShare
	released *ownShare
	// isBusy is set while shares are being combined, and once no more need to be.
	isBusy bool
}

// New returns a Sealer that calls onSeal once, with a header hash and its verified seal.
func New(instance *instance.Instance, options *Options, onSeal func(protocol.Hash, protocol.Signature)) *Sealer {
	return &Sealer{Instance: instance, Options: options, onSeal: onSeal, own: map[protocol.Hash]*ownShare{}}
}

// Stop ends the combining, because the seal is known.
func (s *Sealer) Stop() { s.isBusy = true }

// Resend repeats this producer's share, if it has released one.
func (s *Sealer) Resend(producers ...wire.Peer) {
	if s.released != nil && s.released.isSigned {
		s.Network.Send(&s.released.message, producers...)
	}
}

// PrepareShare starts to sign this producer's share of the header with hash, unless it has before. It sends nothing.
func (s *Sealer) PrepareShare(hash protocol.Hash) {
	if s.own[hash] != nil {
		return
	}
	share := &ownShare{message: wire.SealShare{Height: s.Height, ParentHash: s.ID.ParentHash, HeaderHash: hash}}
	s.own[hash] = share
	key := s.Keys.FindShare(s.Epoch) // A session votes only with it.
	s.Loop.Go(func() func() {
		share.message.Signature = key.Sign(s.Chain.BuildSealMessage(hash))
		return func() {
			share.isSigned = true
			s.sendIfReady(share)
		}
	})
}

// IsReleased reports whether ReleaseShare was called with hash.
func (s *Sealer) IsReleased(hash protocol.Hash) bool {
	return s.own[hash] != nil && s.own[hash].isReleased
}

// HasReleasedShare reports whether ReleaseShare was called.
func (s *Sealer) HasReleasedShare() bool { return s.released != nil }

// ReleaseShare sends this producer's share of the header with hash, once.
func (s *Sealer) ReleaseShare(hash protocol.Hash) {
	if s.PrepareShare(hash); !s.IsReleased(hash) {
		s.released = s.own[hash]
		s.released.isReleased = true
		s.sendIfReady(s.released)
	}
}

func (s *Sealer) sendIfReady(share *ownShare) {
	if share.isSigned && share.isReleased {
		s.Network.Send(&share.message, s.Producers...)
		s.HandleShare(s.Self, &share.message)
	}
}

// HandleShare takes a producer's unverified share.
func (s *Sealer) HandleShare(producer wire.Peer, share *wire.SealShare) {
	index, count := s.Epoch.GetProducerIndex(producer), 0
	if index < 0 {
		return
	}
	for _, known := range s.shares {
		if known.Producer == index {
			if count++; count == maxSharesPerProducer || known.headerHash == share.HeaderHash {
				return
			}
		}
	}
	s.shares = append(s.shares, &sealShare{SealShare: protocol.SealShare{Producer: index, Signature: share.Signature}, headerHash: share.HeaderHash})
	s.combineShares()
}

// selectShares returns a quorum of shares of one header, or nil. Shares of producers that have sent a bad one come last.
func (s *Sealer) selectShares() []*sealShare {
	usable := slices.DeleteFunc(slices.Clone(s.shares), func(share *sealShare) bool { return share.isInvalid })
	for _, first := range usable {
		var trusted, suspect []*sealShare
		for _, share := range usable {
			switch {
			case share.headerHash != first.headerHash:
			case s.HasSentBadShare[s.Epoch.ProducerPeers[share.Producer]] && !share.isVerified:
				suspect = append(suspect, share)
			default:
				trusted = append(trusted, share)
			}
		}
		if quorum := s.Epoch.ProducerQuorum(); len(trusted)+len(suspect) >= quorum {
			return append(trusted, suspect...)[:quorum]
		}
	}
	return nil
}

// combineShares verifies only the combined seal, and the single shares if that fails.
func (s *Sealer) combineShares() {
	if s.isBusy {
		return
	}
	selected := s.selectShares()
	if selected == nil {
		return
	}
	s.isBusy = true
	hash, shares, isValid := selected[0].headerHash, make([]protocol.SealShare, len(selected)), make([]bool, len(selected))
	for index, share := range selected {
		shares[index], isValid[index] = share.SealShare, share.isVerified
	}
	s.Loop.Go(func() func() {
		message := s.Chain.BuildSealMessage(hash)
		if seal, err := s.Epoch.Scheme.CombineSealShares(shares); err == nil && s.Epoch.Scheme.VerifySeal(message, seal) {
			return func() { s.onSeal(hash, seal) }
		}
		for index, share := range shares {
			isValid[index] = isValid[index] || s.Epoch.Scheme.VerifySealShare(message, share)
		}
		return func() { s.discardBadShares(selected, isValid) }
	})
}

func (s *Sealer) discardBadShares(selected []*sealShare, isValid []bool) {
	if !slices.Contains(isValid, false) {
		s.Halt("valid seal shares do not combine to the epoch's seal key")
		return
	}
	for index, share := range selected {
		share.isVerified, share.isInvalid = isValid[index], !isValid[index]
		if share.isInvalid {
			s.HasSentBadShare[s.Epoch.ProducerPeers[share.Producer]] = true
			s.Logger.Warn("invalid seal share", "height", s.Height, "producer", share.Producer)
		}
	}
	s.isBusy = false
	s.combineShares()
}
