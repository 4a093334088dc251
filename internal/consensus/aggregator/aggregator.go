package aggregator

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxBufferedVotes is the number of votes per host that wait for AddListSet.
const maxBufferedVotes = 4

type hintedVote struct {
	*protocol.Vote
	hint        []byte
	isAggregate bool
}

// Config describes the block that an Aggregator certifies.
type Config struct {
	// Verifier and Responsiveness belong to the block's epoch, and are shared by its heights.
	Verifier       *Verifier
	Responsiveness *Responsiveness
	// Sealed has a verified seal, and Committees are those of its seed.
	Sealed     *protocol.SealedHeader
	Committees *protocol.Committees
	// Assignment names the leaves that each host's aggregates may cover. It may be nil.
	Assignment *Assignment
	// OnCertificate runs once, with a valid certificate, and never from within a method of the Aggregator.
	OnCertificate func(*protocol.Certificate)
	// RequestBackups runs from a timer, when buckets are still short of a quorum after a pool quorum has voted
	// for listSet. A committee is named again if all of its bucket's candidates have been tried.
	RequestBackups func(listSet protocol.ListSet, requests []wire.Committee)
	// DisablePrediction makes PredictBackups return nothing. It saves the relay traffic of wrong predictions.
	// It is off because, with 30% of stake silent, every block then waits for the timer and a second relay
	// round. Turn it on only to compare the two (journal/backup-committees.md).
	DisablePrediction bool
}

// Aggregator builds the certificate of one sealed header from hosts' votes.
type Aggregator struct {
	config     Config
	epoch      *protocol.Epoch
	headerHash protocol.Hash
	// votingStartTime is the later of sealTime and the time of the parent's certificate.
	sealTime, votingStartTime time.Time
	sequence                  uint64 // From Responsiveness.assignSequence.
	firstDraw                 *protocol.Draw

	// descriptors is nil until SetDescriptors.
	descriptors []protocol.Descriptor

	tallies []*listSetTally
	// buffered holds each host's latest votes for list sets that have not been added.
	buffered [][]hintedVote
	// hasVoted marks the hosts that have sent a first-draw vote, for any list set.
	hasVoted []bool
	// votedCheckerCount is the number of checkers that those hosts run.
	votedCheckerCount int
	// isObserved is set once absent hosts have been reported to Responsiveness. Later votes are not timely.
	isObserved, isStopped bool
}

// New starts the aggregation. Call it when the seal is known: backup timers scale with the time since then.
func New(config Config) *Aggregator {
	epoch, now := config.Verifier.epoch, config.Verifier.loop.Now()
	return &Aggregator{
		config: config, epoch: epoch, headerHash: config.Sealed.Header.Hash(), sequence: config.Responsiveness.assignSequence(),
		sealTime: now, votingStartTime: now, firstDraw: config.Committees.Draw(0),
		buffered: make([][]hintedVote, len(epoch.Hosts)), hasVoted: make([]bool, len(epoch.Hosts)),
	}
}

// RecordParentCertificate tells that the parent has become final after the seal. Hosts could not vote until now.
func (a *Aggregator) RecordParentCertificate() { a.votingStartTime = a.config.Verifier.loop.Now() }

// SetDescriptors gives the committees of large buckets more time before their backups are requested.
func (a *Aggregator) SetDescriptors(descriptors []protocol.Descriptor) { a.descriptors = descriptors }

// AddListSet starts to count the votes for listSet, which must be canonical, including a few that arrived
// earlier. Adding a set again has no effect. The caller bounds the number of sets.
func (a *Aggregator) AddListSet(listSet protocol.ListSet) {
	hash := listSet.Hash()
	if a.isStopped || a.findTally(hash) != nil {
		return
	}
	tally := newListSetTally(a, listSet)
	a.tallies = append(a.tallies, tally)
	for host := range a.buffered {
		a.buffered[host] = slices.DeleteFunc(a.buffered[host], func(vote hintedVote) bool {
			if vote.ListSetHash == hash {
				tally.addVote(host, vote)
			}
			return vote.ListSetHash == hash
		})
	}
}

// RemoveListSet discards the votes for listSet.
func (a *Aggregator) RemoveListSet(listSet protocol.ListSet) {
	if tally := a.findTally(listSet.Hash()); tally != nil {
		tally.close()
		a.tallies = slices.DeleteFunc(a.tallies, func(other *listSetTally) bool { return other == tally })
	}
}

// PredictBackups returns the backups to request together with the first draw's votes for listSet, which it adds.
// For each bucket whose first committee lacks a responsive quorum with a margin, that is a draw that has one.
func (a *Aggregator) PredictBackups(listSet protocol.ListSet) []wire.Committee {
	a.AddListSet(listSet)
	tally := a.findTally(listSet.Hash())
	if tally == nil || a.config.DisablePrediction {
		return nil
	}
	return tally.planner.predict()
}

// AddVote adds vote, which it retains. host must be the authenticated sender, because an invalid signature
// makes it a suspect. A first-draw vote replaces the host's earlier one if it has more checkers. A backup
// vote must be for one bucket. The error wraps protocol.ErrInvalid and covers everything but the signature.
//
// Keep calling it after the certificate: late votes show which hosts are responsive.
// hint is the sender's untrusted protocol.Scheme.ComputeHint, or nil.
func (a *Aggregator) AddVote(host int, signed *protocol.Vote, hint []byte) error {
	if err := CheckOwnership(a.epoch, host, signed); err != nil {
		return err
	}
	return a.addHintedVote(host, hintedVote{Vote: signed, hint: hint}, host)
}

// AddAggregate is AddVote for the sum of the votes of activeHost and its assigned leaves. It replaces an earlier one
// only if it has all of its checkers.
func (a *Aggregator) AddAggregate(activeHost int, signed *protocol.Vote, hint []byte) error {
	signers, err := a.config.Assignment.ListSigners(activeHost, signed)
	if err != nil {
		return err
	}
	return a.addHintedVote(activeHost, hintedVote{Vote: signed, hint: hint, isAggregate: true}, signers...)
}

func (a *Aggregator) addHintedVote(host int, vote hintedVote, signers ...int) error {
	if len(vote.hint) > len(vote.Signature) {
		return fmt.Errorf("%w: hint has %d bytes, maximum is %d", protocol.ErrInvalid, len(vote.hint), len(vote.Signature))
	}
	if vote.HeaderHash != a.headerHash {
		return fmt.Errorf("%w: vote is for header %s, expected %s", protocol.ErrInvalid, vote.HeaderHash, a.headerHash)
	}
	for _, signer := range signers {
		if vote.Draw == 0 && !a.hasVoted[signer] {
			a.observeHost(signer)
		}
	}
	if a.isStopped {
		return nil
	}
	if tally := a.findTally(vote.ListSetHash); tally != nil {
		tally.addVote(host, vote)
		return nil
	}
	// A cumulative vote must not push the host's other votes out of the buffer.
	buffered := slices.DeleteFunc(a.buffered[host], func(old hintedVote) bool {
		return old.isAggregate == vote.isAggregate && old.Draw == 0 && vote.Draw == 0 && old.ListSetHash == vote.ListSetHash && len(old.Checkers) <= len(vote.Checkers)
	})
	a.buffered[host] = append(slices.Delete(buffered, 0, max(0, len(buffered)+1-maxBufferedVotes)), vote)
	return nil
}

// HasCompleteVote reports whether host has voted for listSet with all of its checkers in the first draw,
// so that a repeated request can skip it.
func (a *Aggregator) HasCompleteVote(listSet protocol.ListSet, host int) bool {
	tally := a.findTally(listSet.Hash())
	return tally != nil && (tally.first.slots[host].getSize() == int(a.epoch.Hosts[host].CheckerCount) || tally.first.isCovered(host))
}

// IsOverdue reports whether host has not voted although hosts with a pool quorum have. It tells of a failure
// earlier than Responsiveness does, but is also true of the slowest healthy hosts.
func (a *Aggregator) IsOverdue(host int) bool {
	return !a.hasVoted[host] && a.votedCheckerCount >= a.epoch.PoolQuorum()
}

// Stop ends the aggregation without a certificate, when another producer's certificate has arrived.
// AddVote still records which hosts are responsive.
func (a *Aggregator) Stop() {
	for _, tally := range a.tallies {
		tally.close()
	}
	a.isStopped, a.tallies, a.buffered = true, nil, nil
}

func (a *Aggregator) findTally(listSetHash protocol.Hash) *listSetTally {
	for _, tally := range a.tallies {
		if tally.hash == listSetHash {
			return tally
		}
	}
	return nil
}

// observeHost records the host's first vote. A host is absent if it has not voted two timer intervals after
// hosts with a pool quorum have. Without that slack the slowest third would always count as absent.
// The timer outlives the aggregation, because several short blocks may be sealed within that time.
func (a *Aggregator) observeHost(host int) {
	if a.hasVoted[host] = true; a.isObserved {
		return
	}
	loop, hadQuorum := a.config.Verifier.loop, a.votedCheckerCount >= a.epoch.PoolQuorum()
	a.config.Responsiveness.recordVote(host, a.sequence)
	a.votedCheckerCount += int(a.epoch.Hosts[host].CheckerCount)
	if !hadQuorum && a.votedCheckerCount >= a.epoch.PoolQuorum() {
		loop.After(2*a.getTimerInterval(a.sealTime), func() {
			a.isObserved = true
			a.config.Responsiveness.recordDeadline(a.sequence)
		})
	}
}
