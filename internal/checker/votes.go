package checker

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// partialVoteDelay is how long the host waits for late buckets, once it has verified all that arrived,
	// before it votes for the others.
	partialVoteDelay = 50 * time.Millisecond
	// maxBallotsPerProducer is the count of a producer's latest list sets that stay open.
	maxBallotsPerProducer = 3
	// maxSavedVoteCount bounds the votes that are kept for one block, however long it stalls.
	maxSavedVoteCount = 8192
)

// voteWork is the state of a block's votes.
type voteWork struct {
	// requests holds each producer's ballots, oldest first. Producers that ask for one list set share its ballot.
	requests [][]*ballot
	// isReserved is set once the signing record holds the header and its number.
	isReserved bool
	isHeld     bool
	// partialCount is the count of valid draw 0 buckets when partialVoteDelay last expired.
	partialCount    int
	hasPartialTimer bool
	voteTime        time.Time
	hasCompleteVote bool
	unsavedVotes    []protocol.Vote
	savedVoteCount  int
}

// ballot holds the votes on one block over one list set.
type ballot struct {
	set protocol.ListSet
	// isAccepted is set once the list set has passed every check.
	isAccepted bool
	// unanswered holds the producers whose request has had no reply while the set is not accepted.
	unanswered []wire.Peer
	// firstCount is the count of buckets that the latest draw 0 vote covers. It is set when signing starts.
	firstCount int
	first      *wire.Vote
	// backups holds the requested committees. A vote is nil until it is signed.
	backups map[wire.Committee]*wire.Vote
	// unsignedBackups awaits bucket verification.
	unsignedBackups []wire.Committee
}

func (h *Host) handleVoteRequest(block *block, producer wire.Peer, set protocol.ListSet) {
	h.openBallot(block, producer, set)
	h.resendSignatures(block, producer)
	if request := h.earlyBackups[producer]; request != nil && request.HeaderHash == block.hash {
		h.earlyBackups[producer] = nil
		h.handleBackupRequest(producer, request)
	}
}

// openBallot returns the ballot of set, or nil if set is malformed or the producer has asked for too many.
func (h *Host) openBallot(block *block, producer wire.Peer, set protocol.ListSet) *ballot {
	if h.chain.CheckListSet(set) != nil {
		return nil
	}
	var opened *ballot
	for _, ballots := range block.requests {
		if index := slices.IndexFunc(ballots, func(ballot *ballot) bool { return slices.Equal(ballot.set, set) }); index >= 0 {
			opened = ballots[index]
		}
	}
	own := block.requests[producer]
	if opened == nil {
		if len(own) > 0 && !h.spend(h.budgets.listSets[producer]) {
			return nil
		}
		opened = &ballot{set: set, backups: map[wire.Committee]*wire.Vote{}}
	}
	own = append(slices.DeleteFunc(own, func(ballot *ballot) bool { return ballot == opened }), opened)
	block.requests[producer] = own[max(0, len(own)-maxBallotsPerProducer):]
	if !opened.isAccepted && !slices.Contains(opened.unanswered, producer) {
		opened.unanswered = append(opened.unanswered, producer)
	}
	return opened
}

// resendSignatures repeats the void vote, or the draw 0 vote over the producer's latest list set.
func (h *Host) resendSignatures(block *block, producer wire.Peer) {
	ballots := block.requests[producer]
	switch {
	case block.voidVote != nil:
		if h.allowReply(producer) {
			h.options.Network.Send(block.voidVote, producer)
		}
	case block.proof == nil && len(ballots) > 0:
		if vote := ballots[len(ballots)-1].first; vote != nil && h.allowReply(producer) {
			h.options.Network.Send(vote, producer)
		}
	}
}

// signVotes signs what producers have asked for and the host has verified. The block is justified.
func (h *Host) signVotes(block *block) {
	isRequested := slices.ContainsFunc(block.requests, func(ballots []*ballot) bool { return len(ballots) > 0 })
	if !isRequested || !h.reserveVote(block) {
		return
	}
	h.schedulePartialVote(block)
	for _, ballots := range block.requests {
		for _, ballot := range ballots {
			if h.acceptListSet(block, ballot) {
				h.signFirstVote(block, ballot)
				h.signBackupVotes(block, ballot)
			}
		}
	}
}

// reserveVote starts the record's sync as soon as the header alone permits a vote, and reports whether it does.
// The hold comes first because the reservation also ends confirmations for the anchor two numbers back.
func (h *Host) reserveVote(block *block) bool {
	if block.isReserved {
		return true
	}
	if block.isHeld || h.isTimestampAhead(block) || !h.isClearOfForgottenVotes(block) {
		return false
	}
	if delay := h.lists.GetHoldDelay(block.justification.Parent.Header.Number + 1); delay > 0 {
		block.isHeld = true
		h.metrics.holdSeconds.Add(delay.Seconds())
		h.options.Loop.After(delay, func() {
			block.isHeld = false
			h.advanceBlock(block)
		})
		return false
	}
	if h.signer.ReserveVote(*block.justification) != nil {
		return false
	}
	block.isReserved = true
	h.signer.AfterSync(func() { h.recordStage(block, api.StageSync) })
	return true
}

func (h *Host) isTimestampAhead(block *block) bool {
	return block.sealed.Header.TimestampMS > uint64(max(h.options.Loop.Now().Add(h.chain.MaxClockDrift()).UnixMilli(), 0))
}

// acceptListSet reports whether the host has every list of the set, all are of the block's anchor, and none that it
// confirmed is missing. Otherwise it asks the requesting producers for the lists, or sends them the missing ones.
func (h *Host) acceptListSet(block *block, ballot *ballot) bool {
	if ballot.isAccepted {
		return true
	}
	number := block.justification.Parent.Header.Number + 1
	unknown, missing := h.lists.FindUnknownLists(ballot.set), h.signer.FindMissingLists(number, ballot.set)
	for _, producer := range ballot.unanswered {
		if len(unknown)+len(missing) == 0 || !h.allowReply(producer) {
			continue
		}
		for _, list := range missing {
			h.options.Network.Send(&wire.CertifiedList{List: *list}, producer)
		}
		if len(missing) == 0 {
			h.options.Network.Send(&wire.ListRequest{Hashes: unknown}, producer)
		}
	}
	ballot.unanswered = nil
	ballot.isAccepted = len(unknown)+len(missing) == 0 && !slices.ContainsFunc(ballot.set, func(hash protocol.Hash) bool {
		return h.lists.GetCertifiedList(hash).Proposal.Anchor+protocol.ListVoteOffset != number
	})
	return ballot.isAccepted
}

func (h *Host) schedulePartialVote(block *block) {
	isIdle := block.firstValidCount == block.firstReceivedCount && block.firstValidCount < block.firstCount
	if block.hasPartialTimer || !isIdle || block.firstValidCount == block.partialCount {
		return
	}
	block.hasPartialTimer = true
	h.options.Loop.After(partialVoteDelay, func() {
		block.hasPartialTimer = false
		if block.firstValidCount == block.firstReceivedCount {
			block.partialCount = block.firstValidCount
		}
		h.advanceBlock(block)
	})
}

// signFirstVote signs one cumulative draw 0 vote for every checker whose bucket is valid.
func (h *Host) signFirstVote(block *block, ballot *ballot) {
	count := block.firstValidCount
	if count == ballot.firstCount || count < block.firstCount && ballot.firstCount >= block.partialCount {
		return
	}
	draw := block.committees.Draw(0)
	checkers := slices.DeleteFunc(slices.Clone(h.signer.ListCheckers()), func(checker uint32) bool {
		bucket, _ := draw.Locate(checker)
		return !block.buckets[bucket].isValid
	})
	ballot.firstCount = count
	h.signVote(block, ballot, wire.Committee{}, checkers, func(vote *wire.Vote) {
		if ballot.first == nil || len(ballot.first.Vote.Checkers) < len(checkers) {
			ballot.first = vote
		}
		block.voteTime = h.options.Loop.Now()
		if count == block.firstCount {
			block.hasCompleteVote = true
			h.recordStage(block, api.StageVotes)
		}
	})
}

// signVote sends the vote of checkers to every producer, and then calls done.
func (h *Host) signVote(block *block, ballot *ballot, committee wire.Committee, checkers []uint32, done func(*wire.Vote)) {
	err := h.signer.SignVote(*block.justification, ballot.set, committee.Draw, checkers, func(vote protocol.Vote) {
		if block.proof != nil {
			return
		}
		message := &wire.Vote{Height: block.getHeight(), Bucket: committee.Bucket, Vote: vote}
		h.options.Network.Send(message, h.producers...)
		h.metrics.sentVotes.Inc()
		block.unsavedVotes = append(block.unsavedVotes, vote)
		if block.isClosed {
			h.saveVotes(block)
		}
		done(message)
	})
	if err != nil {
		h.options.Logger.Debug("not voting", "height", block.getHeight(), "reason", err)
	}
}

func (h *Host) saveVotes(block *block) {
	if len(block.unsavedVotes) > 0 && block.savedVoteCount < maxSavedVoteCount {
		block.savedVoteCount += len(block.unsavedVotes)
		h.reportFatal(h.options.Records.PutVotes(block.sealed, block.roots, block.unsavedVotes))
	}
	block.unsavedVotes = nil
}
