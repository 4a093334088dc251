// Package voting decides what a host signs for each block, and when: draw 0 votes (votes.go), backup votes
// (backups.go) or a void vote (void.go). Each block has its own session. Only the signer orders them.
package voting

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/checker/verification"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Each producer's budgets refill once per block interval, and at least once a second.
const (
	// listSetsPerRefill limits the list sets, beyond a producer's first of each block, that it may have signed.
	listSetsPerRefill = 4
	// drawsPerRefill limits the draws that a producer may have the host compute.
	drawsPerRefill = 16
	// minBackupsPerRefill is the least count of this host's backup committees that a producer may request. Otherwise
	// the count is three quarters of the host's draw 0 committees; 30% silent stake needs about a fifth.
	minBackupsPerRefill = 8
	// burstRefillCount is the count of refills that a budget can save.
	burstRefillCount = 3
)

// Options are a Voter's dependencies.
type Options struct {
	*environment.Environment
	Signer       *signer.Signer
	Records      *records.Store
	Lists        blocks.Lists
	Storage      Storage
	Verification verification.Options
	// Replies limits the messages that a peer can make the host send.
	Replies   *budget.Budget
	NewBudget budget.Factory
	// IsDecided reports whether a height is known to be final or void.
	IsDecided func(height uint64) bool
	// MaySign reports whether recovery allows a signature on a header.
	MaySign func(*protocol.Header) bool
	// DescribeAnnouncement returns why the next_epoch_hash of a header of version 3 forbids a vote for now, or "".
	DescribeAnnouncement func(header, parent *protocol.Header) string
	// GetHoldDelay returns how much longer a vote on a number must wait for inclusion lists.
	GetHoldDelay func(number uint64) time.Duration
	// PublishFraudProof stores and spreads this host's own finding.
	PublishFraudProof func(*protocol.FraudProof)
}

// Voter implements blocks.Worker. Its methods run on the loop.
type Voter struct {
	*componentState
	// earlyBackups holds each producer's latest request for a header that has no session.
	earlyBackups map[wire.Peer]*earlyBackup
	finalNumber  uint64
	// isVerificationLagging reports that the latest closed block was decided before its draw 0 buckets were verified.
	isVerificationLagging bool
}

// earlyBackup is a request that has preceded its header. Its times are values of Loop.Elapsed.
type earlyBackup struct {
	*wire.BackupRequest
	arrivalTime, nextPullTime time.Duration
}

// componentState is the state that all sessions use.
type componentState struct {
	Options
	// sessions holds one session for each open block, in order of arrival.
	sessions []*session
	// votedNumber is the highest number on which this process has sent a vote, or 0.
	votedNumber                                                 uint64
	budgetEpochIndex                                            uint64
	listSetBudget, drawBudget, backupBudget                     *budget.Budget
	sentVotes, backupVotes, voidVotes, missedVotes, holdSeconds prometheus.Counter
	slowestBucket                                               prometheus.Histogram
}

// New returns the voter of a host whose latest final number is finalNumber.
func New(options Options, finalNumber uint64) *Voter {
	v := &Voter{earlyBackups: map[wire.Peer]*earlyBackup{}, finalNumber: finalNumber, componentState: &componentState{
		Options:     options,
		sentVotes:   options.NewCounter("votes", "Votes signed and sent, backup votes included."),
		backupVotes: options.NewCounter("backup_votes", "Votes signed for backup committees."),
		voidVotes:   options.NewCounter("void_votes", "Void votes signed."),
		missedVotes: options.NewCounter("missed_votes", "Final blocks for which not all of this host's checkers voted."),
		holdSeconds: options.NewCounter("hold_seconds", "Time that votes waited for the inclusion list hold."),
		slowestBucket: promauto.With(options.Metrics).NewHistogram(prometheus.HistogramOpts{
			Name: options.MetricPrefix + "slowest_bucket_seconds", Help: "Time from the verified seal to the last verified draw 0 bucket.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
		}),
	}}
	v.resetBudgets(options.GetCurrentEpoch())
	return v
}

// resetBudgets sizes the budgets for the interval and the bucket count of epoch.
func (s *componentState) resetBudgets(epoch *membership.Epoch) {
	newBudget := func(countPerRefill int) *budget.Budget {
		return s.NewBudget(float64(countPerRefill)/min(epoch.BlockInterval(), time.Second).Seconds(), burstRefillCount*countPerRefill)
	}
	backupsPerRefill := max(min(max(epoch.GetStake(s.Self), s.Signer.CountKeys()), int(epoch.BucketCount))*3/4, minBackupsPerRefill)
	s.budgetEpochIndex = epoch.Index
	s.listSetBudget, s.drawBudget, s.backupBudget = newBudget(listSetsPerRefill), newBudget(drawsPerRefill), newBudget(backupsPerRefill)
}

func (v *Voter) findSession(hash protocol.Hash) *session {
	if index := slices.IndexFunc(v.sessions, func(s *session) bool { return s.block.Hash == hash }); index >= 0 {
		return v.sessions[index]
	}
	return nil
}

// OpenBlock implements blocks.Worker.
func (v *Voter) OpenBlock(block *blocks.Block) {
	if block.Epoch.Index > v.budgetEpochIndex {
		v.resetBudgets(block.Epoch)
	}
	s := &session{componentState: v.componentState, block: block, openTime: v.Loop.Elapsed(), requests: make([][]*ballot, len(block.Epoch.Producers))}
	s.verifier = verification.NewVerifier(&v.Verification, block.Epoch, &block.Sealed.Header, block.Committees, s)
	v.sessions = append(v.sessions, s)
}

// AdvanceBlock implements blocks.Worker.
func (v *Voter) AdvanceBlock(block *blocks.Block) { v.findSession(block.Hash).advance() }

// CloseBlock implements blocks.Worker.
func (v *Voter) CloseBlock(block *blocks.Block) {
	closed := v.findSession(block.Hash)
	closed.saveVotes()
	v.isVerificationLagging = v.IsDecided(block.GetHeight()) && !closed.isVerified
	v.sessions = slices.DeleteFunc(v.sessions, func(s *session) bool { return s.block == block })
}

// RequestVote implements blocks.Worker.
func (v *Voter) RequestVote(block *blocks.Block, producer wire.Peer, set protocol.ListSet) {
	s := v.findSession(block.Hash)
	s.openBallot(producer, set)
	s.resendSignatures(producer)
	// Every producer requests backups, but only some send this host the header.
	for _, requester := range v.Producers {
		if request := v.earlyBackups[requester]; request != nil && request.HeaderHash == block.Hash {
			delete(v.earlyBackups, requester)
			v.HandleBackupRequest(requester, request.BackupRequest)
		}
	}
}

// HandleBackupRequest takes a request of any peer, which may precede its header.
func (v *Voter) HandleBackupRequest(sender wire.Peer, request *wire.BackupRequest) {
	if !v.Directory.IsProducer(sender) || v.IsDecided(request.Height) || len(request.Committees) > maxRequestedDrawCount*int(v.GetCurrentEpoch().BucketCount) {
		return
	}
	if s := v.findSession(request.HeaderHash); s != nil {
		s.handleBackupRequest(sender, request)
	} else if early := v.earlyBackups[sender]; early != nil && early.HeaderHash == request.HeaderHash {
		early.BackupRequest = request
	} else {
		v.earlyBackups[sender] = &earlyBackup{BackupRequest: request, arrivalTime: v.Loop.Elapsed()}
	}
}

// ResendSignatures repeats the signatures on undecided blocks to a producer that has connected.
func (v *Voter) ResendSignatures(producer wire.Peer) {
	for _, s := range v.sessions {
		if !v.IsDecided(s.block.GetHeight()) {
			s.resendSignatures(producer)
		}
	}
}

// Tick stores new votes, and repeats the steps that a lost message has interrupted.
func (v *Voter) Tick() {
	for _, s := range v.sessions {
		s.saveVotes()
		if !v.IsDecided(s.block.GetHeight()) {
			s.repeatVoidVote()
		}
	}
	for _, producer := range v.Producers {
		if request, now := v.earlyBackups[producer], v.Loop.Elapsed(); request != nil && !v.IsDecided(request.Height) && now >= request.nextPullTime {
			request.nextPullTime = now + v.DrawRetryDelay(now-request.arrivalTime, 0)
			v.Network.Send(&wire.SealedBlockRequest{HeaderHash: request.HeaderHash}, producer)
		}
	}
}

// IsVerifying reports whether a bucket of an undecided block is being verified.
func (v *Voter) IsVerifying() bool {
	return slices.ContainsFunc(v.sessions, func(s *session) bool { return s.verifier.IsRunning() && !v.IsDecided(s.block.GetHeight()) })
}

// HasOverdueVote reports whether the latest draw 0 vote on some undecided block was sent at least delay ago.
func (v *Voter) HasOverdueVote(delay time.Duration) bool {
	return slices.ContainsFunc(v.sessions, func(s *session) bool {
		return !v.IsDecided(s.block.GetHeight()) && s.voteTime != 0 && v.Loop.Elapsed()-s.voteTime >= delay
	})
}

// HandleFinal counts the missed votes below a new final number. A vote on that number may still follow.
func (v *Voter) HandleFinal(finalNumber uint64) {
	missedCount := finalNumber - max(v.finalNumber, 1)
	for _, s := range v.sessions {
		if number := s.block.Sealed.Header.Number; s.hasCompleteVote && number >= v.finalNumber && number < finalNumber && missedCount > 0 {
			missedCount--
		}
	}
	v.finalNumber = finalNumber
	if v.Directory.GetEpoch(finalNumber - 1).IsHost(v.Self) {
		v.missedVotes.Add(float64(missedCount))
	}
}

// IsVerificationLagging reports whether the latest closed block was decided before the host had verified its buckets.
func (v *Voter) IsVerificationLagging() bool { return v.isVerificationLagging }

// GetVotedNumber returns the highest number on which this process has sent a vote, or 0.
func (v *Voter) GetVotedNumber() uint64 { return v.votedNumber }

// GetNotReadyReason returns why a host that is not recovering refuses a header at height, or "".
func (v *Voter) GetNotReadyReason(height uint64) string {
	for _, s := range v.sessions {
		switch {
		case s.block.GetHeight() != height || s.isReserved || s.isVoidStarted:
		case !v.MaySign(&s.block.Sealed.Header):
			return fmt.Sprintf("height %d has two sealed headers, and this host may have signed either before it restarted", height)
		case s.describeAnnouncement() != "":
			return s.describeAnnouncement()
		case s.isTimestampAhead():
			return fmt.Sprintf("the timestamp at height %d is more than %s ahead of this host's clock", height, s.block.Epoch.MaxClockDrift())
		}
	}
	return ""
}
