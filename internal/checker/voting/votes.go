package voting

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// partialVoteDelay is how long the host waits for its other buckets, once it has verified half of them or all
	// that arrived, before it votes for the valid ones.
	partialVoteDelay = 50 * time.Millisecond
	// maxBallotsPerProducer is the count of a producer's latest list sets that stay open.
	maxBallotsPerProducer = 3
	// maxSavedVoteCount bounds the votes that are kept for one block, however long it stalls.
	maxSavedVoteCount = 8192
)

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

// voteBatch holds votes that were started together until all are signed, so that a producer gets them in one packet.
// With 30% of the stake absent, a host has about five backup votes in each block (journal/backup-committees.md).
type voteBatch struct {
	startedCount int
	signed       []*wire.Vote
}

// openBallot returns the ballot of set, or nil if set is malformed or the producer has asked for too many.
func (s *session) openBallot(producer wire.Peer, set protocol.ListSet) *ballot {
	producerIndex := s.block.Epoch.GetProducerIndex(producer)
	if producerIndex < 0 || s.block.Epoch.CheckListSet(set) != nil {
		return nil
	}
	var opened *ballot
	for _, ballots := range s.requests {
		if index := slices.IndexFunc(ballots, func(ballot *ballot) bool { return slices.Equal(ballot.set, set) }); index >= 0 {
			opened = ballots[index]
		}
	}
	own := s.requests[producerIndex]
	if opened == nil {
		if len(own) > 0 && !s.listSetBudget.Allow(producer) {
			return nil
		}
		opened = &ballot{set: set, backups: map[wire.Committee]*wire.Vote{}}
	}
	own = append(slices.DeleteFunc(own, func(ballot *ballot) bool { return ballot == opened }), opened)
	s.requests[producerIndex] = own[max(0, len(own)-maxBallotsPerProducer):]
	if !opened.isAccepted && !slices.Contains(opened.unanswered, producer) {
		opened.unanswered = append(opened.unanswered, producer)
	}
	return opened
}

// resendSignatures repeats the void vote, or the draw 0 vote over the producer's latest list set.
func (s *session) resendSignatures(producer wire.Peer) {
	if !s.block.Epoch.IsProducer(producer) {
		return
	}
	ballots := s.requests[s.block.Epoch.GetProducerIndex(producer)]
	switch {
	case s.voidVote != nil:
		if s.Replies.Allow(producer) {
			s.SendAnswer(s.voidVote, producer)
		}
	case !s.block.IsInvalid && len(ballots) > 0:
		if vote := ballots[len(ballots)-1].first; vote != nil && s.Replies.Allow(producer) {
			s.SendAnswer(vote, producer)
		}
	}
}

// signVotes signs what producers have asked for and the host has verified. The block is justified.
func (s *session) signVotes() {
	isRequested := slices.ContainsFunc(s.requests, func(ballots []*ballot) bool { return len(ballots) > 0 })
	if !isRequested || !s.reserveVote() {
		return
	}
	s.schedulePartialVote()
	s.reopenBallots()
	batch := &voteBatch{}
	for _, ballots := range s.requests {
		for _, ballot := range ballots {
			if s.acceptListSet(ballot) {
				s.signFirstVote(ballot, batch)
				s.signBackupVotes(ballot, batch)
			}
		}
	}
}

// reopenBallots has the accepted list sets checked again once recovery has enforced another list, so that their
// producers learn which list is missing.
func (s *session) reopenBallots() {
	count := s.Signer.GetEnforcedListCount()
	if count == s.enforcedListCount {
		return
	}
	s.enforcedListCount = count
	for producer, ballots := range s.requests {
		for _, ballot := range ballots {
			if ballot.isAccepted = false; !slices.Contains(ballot.unanswered, s.block.Epoch.ProducerPeers[producer]) {
				ballot.unanswered = append(ballot.unanswered, s.block.Epoch.ProducerPeers[producer])
			}
		}
	}
}

// reserveVote starts the record's sync as soon as the header alone permits a vote, and reports whether it does.
// The hold comes first because the reservation raises the first anchor of every list that is not due yet.
func (s *session) reserveVote() bool {
	if s.isReserved {
		return true
	}
	if s.isHeld || s.isTimestampAhead() || !s.MaySign(&s.block.Sealed.Header) || s.describeAnnouncement() != "" {
		return false
	}
	if delay := s.GetHoldDelay(s.block.Justification.Parent.Header.Number + 1); delay > 0 {
		s.isHeld = true
		s.holdSeconds.Add(delay.Seconds())
		s.Loop.After(delay, func() {
			s.isHeld = false
			s.advance()
		})
		return false
	}
	if s.Signer.ReserveVote(*s.block.Justification) != nil {
		return false
	}
	s.isReserved = true
	s.Signer.AfterSync(func() { s.block.RecordStage(api.StageSync) })
	return true
}

// describeAnnouncement returns why the next_epoch_hash of a justified block forbids a vote, or "".
func (s *session) describeAnnouncement() string {
	if header := &s.block.Sealed.Header; header.IsVersion3 && s.block.Justification != nil {
		return s.DescribeAnnouncement(header, &s.block.Justification.Parent.Header)
	}
	return ""
}

func (s *session) isTimestampAhead() bool {
	return s.block.Sealed.Header.TimestampMS > uint64(max(s.Loop.Now().Add(s.block.Epoch.MaxClockDrift()).UnixMilli(), 0))
}

// acceptListSet reports whether the host has every list of the set, all are within their window, and none that it
// requires is missing. Otherwise it asks the requesting producers for the lists, or names the missing ones.
func (s *session) acceptListSet(ballot *ballot) bool {
	if ballot.isAccepted {
		return true
	}
	number := s.block.Justification.Parent.Header.Number + 1
	unknown, missing := s.Lists.FindUnknownLists(ballot.set), s.Signer.FindMissingLists(*s.block.Justification, ballot.set)
	for _, producer := range ballot.unanswered {
		if len(unknown)+len(missing) == 0 || !s.Replies.Allow(producer) {
			continue
		}
		if len(missing) > 0 {
			s.Network.Send(&wire.MissingLists{Number: number, Hashes: missing}, producer)
		} else {
			s.Network.Send(&wire.ListRequest{Hashes: unknown}, producer)
		}
	}
	ballot.unanswered = nil
	ballot.isAccepted = len(unknown)+len(missing) == 0 && !slices.ContainsFunc(ballot.set, func(hash protocol.Hash) bool {
		return !s.Chain.IsListAllowed(s.Lists.GetCertifiedList(hash).Proposal.Slot, number)
	})
	return ballot.isAccepted
}

func (s *session) schedulePartialVote() {
	progress := s.verifier.GetProgress()
	isUseful := progress.ValidCount >= min(progress.ReceivedCount, (progress.NeededCount+1)/2) && progress.ValidCount < progress.NeededCount
	if s.hasPartialTimer || !isUseful || progress.ValidCount == s.partialCount {
		return
	}
	s.hasPartialTimer = true
	s.Loop.After(partialVoteDelay, func() {
		s.hasPartialTimer, s.partialCount = false, s.verifier.GetProgress().ValidCount
		s.advance()
	})
}

// signFirstVote signs one cumulative draw 0 vote for every checker whose bucket is valid.
func (s *session) signFirstVote(ballot *ballot, batch *voteBatch) {
	progress := s.verifier.GetProgress()
	count := progress.ValidCount
	if count == ballot.firstCount || count < progress.NeededCount && ballot.firstCount >= s.partialCount {
		return
	}
	draw := s.block.Committees.Draw(0)
	checkers := slices.DeleteFunc(slices.Clone(s.Signer.GetKeys(s.block.Epoch.Epoch).Checkers), func(checker uint32) bool {
		bucket, _ := draw.Locate(checker)
		return !s.verifier.IsValid(bucket)
	})
	ballot.firstCount = count
	s.signVote(ballot, batch, wire.Committee{}, checkers, func(vote *wire.Vote) {
		if ballot.first == nil || len(ballot.first.Vote.Checkers) < len(checkers) {
			ballot.first = vote
		}
		s.voteTime = s.Loop.Elapsed()
		if count == progress.NeededCount {
			s.hasCompleteVote = true
			s.block.RecordStage(api.StageVotes)
		}
	})
}

// signVote adds the vote of checkers to batch once it is signed and its inputs are durable, and then calls done. The last vote
// of a batch sends all to every producer.
func (s *session) signVote(ballot *ballot, batch *voteBatch, committee wire.Committee, checkers []uint32, done func(*wire.Vote)) {
	var vote protocol.Vote
	finish := eventloop.NewJoin(2, func() {
		if s.block.IsInvalid || s.Signer.GetAlarm() != "" {
			return
		}
		message := &wire.Vote{Height: s.block.GetHeight(), Bucket: committee.Bucket, Vote: vote, Hint: s.block.Epoch.Scheme.ComputeHint(vote.Signature)}
		if batch.signed = append(batch.signed, message); len(batch.signed) == batch.startedCount {
			for _, signed := range batch.signed {
				s.SubmitAnswer(signed, s.block.Epoch.ProducerPeers...)
				s.sentVotes.Inc()
			}
		}
		s.unsavedVotes, s.votedNumber = append(s.unsavedVotes, vote), max(s.votedNumber, s.block.Sealed.Header.Number)
		if s.block.IsClosed {
			s.saveVotes()
		}
		done(message)
	})
	err := s.Signer.SignVote(*s.block.Justification, ballot.set, committee.Draw, checkers, func(signed protocol.Vote) {
		vote = signed
		finish()
	})
	if err != nil {
		s.Logger.Debug("not voting", "height", s.block.GetHeight(), "reason", err)
		return
	}
	batch.startedCount++
	s.storeInputs(ballot.set, finish)
}

func (s *session) saveVotes() {
	if len(s.unsavedVotes) > 0 && s.savedVoteCount < maxSavedVoteCount {
		s.savedVoteCount += len(s.unsavedVotes)
		roots, votes := s.verifier.CopyRoots(), s.unsavedVotes
		s.Write(func() error { return s.Records.PutVotes(s.block.Sealed, roots, votes) }, nil)
	}
	s.unsavedVotes = nil
}
