package main

import (
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/homes"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// verificationTime is the median time from the header to the vote at full size, with 5,000 transfers a second.
	verificationTime = 12 * time.Millisecond
	keptHeightCount  = 8
)

// committeeCache shares each block's shuffles among the stubs.
type committeeCache = lru.Cache[protocol.Hash, *protocol.Committees]

func newCommitteeCache() *committeeCache {
	return mustSucceed(lru.New[protocol.Hash, *protocol.Committees](keptHeightCount))
}

// stubHost implements wire.Handler.
type stubHost struct {
	*homes.Selector
	chain       *protocol.Chain
	epoch       *membership.Epoch
	committees  *committeeCache
	keys        *protocol.BLSCheckerKeys
	checkers    []uint32
	blocks      map[protocol.Hash]*block
	finalNumber uint64
}

type block struct {
	sealed     *protocol.SealedHeader
	isVerified bool
	// votes holds the signed votes, and unsent those that wait for verificationTime or the parent's certificate.
	votes  map[wire.Committee]*wire.Vote
	unsent []*wire.Vote
}

func (h *stubHost) tick() {
	h.Loop.After(tickInterval, h.tick)
	h.Tick()
}

func (h *stubHost) HandleMessage(sender wire.Peer, message wire.Message) {
	h.Selector.HandleMessage(sender, message)
	switch message := message.(type) {
	case *wire.SealedBlock:
		h.handleHeader(sender, message)
	case *wire.BackupRequest:
		if requested := h.blocks[message.HeaderHash]; requested != nil {
			for _, committee := range message.Committees {
				h.signVote(requested, message.ListSet, committee)
			}
		}
	case *wire.Final:
		h.finalNumber = max(h.finalNumber, message.Certificate.Header.Number)
	case *wire.ClockQuery:
		h.Network.Send(&wire.ClockAnswer{UnixMS: h.Loop.Now().UnixMilli()}, sender)
	}
	h.sendVotes()
}

func (h *stubHost) handleHeader(sender wire.Peer, message *wire.SealedBlock) {
	header, hash := &message.Sealed.Header, message.Sealed.Header.Hash()
	if known := h.blocks[hash]; known != nil {
		if message.Named != nil { // Only a repeated request has it. A real host would fetch the parent's certificate.
			h.finalNumber = max(h.finalNumber, header.Number-1)
			h.Network.Send(known.votes[wire.Committee{}], sender)
		}
		return
	}
	maps.DeleteFunc(h.blocks, func(_ protocol.Hash, old *block) bool {
		return old.sealed.Header.Height+keptHeightCount < header.Height
	})
	added := &block{sealed: &message.Sealed, votes: map[wire.Committee]*wire.Vote{}}
	h.blocks[hash] = added
	h.Loop.After(verificationTime, func() {
		added.isVerified = true
		h.sendVotes()
	})
	h.signVote(added, message.ListSet, wire.Committee{})
}

func (h *stubHost) signVote(target *block, listSet protocol.ListSet, committee wire.Committee) {
	hash, seed, checkers := target.sealed.Header.Hash(), target.sealed.Seed(), h.checkers
	if committee.Draw > 0 {
		h.committees.ContainsOrAdd(hash, h.epoch.NewCommittees(seed))
		committees, exists := h.committees.Get(hash)
		checkers = slices.DeleteFunc(slices.Clone(checkers), func(checker uint32) bool {
			return !exists || !slices.Contains(committees.Draw(committee.Draw).Committee(committee.Bucket), checker)
		})
	}
	if len(checkers) == 0 || target.votes[committee] != nil {
		return
	}
	vote := protocol.Vote{HeaderHash: hash, ListSetHash: listSet.Hash(), Draw: committee.Draw, Checkers: checkers}
	vote.Signature = h.keys.Sign(h.chain.BuildVoteMessage(hash, seed, vote.ListSetHash, vote.Draw), checkers)
	target.votes[committee] = &wire.Vote{Height: target.sealed.Header.Height, Bucket: committee.Bucket, Vote: vote, Hint: h.epoch.Scheme.ComputeHint(vote.Signature)}
	target.unsent = append(target.unsent, target.votes[committee])
}

func (h *stubHost) sendVotes() {
	for _, open := range h.blocks {
		if open.isVerified && open.sealed.Header.Number <= h.finalNumber+1 {
			for _, vote := range open.unsent {
				h.Network.Send(vote, h.epoch.ProducerPeers...)
			}
			open.unsent = nil
		}
	}
}
