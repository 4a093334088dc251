package survey

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// MaxResultCount is the most results that a requester gets from one round.
const MaxResultCount = len(resultDelays)

// resultDelays are the times after a round's start at which its new answers go to its requesters. A round cannot end
// at a pool quorum of answers, because the fastest may be dishonest and useless.
var resultDelays = [...]time.Duration{300 * time.Millisecond, 900 * time.Millisecond, 5 * time.Second}

// Lists is the part of liststore.Store that a coordinator uses.
type Lists interface {
	GetCertifiedList(protocol.Hash) *protocol.CertifiedList
	RequestUnknownLists(protocol.ListSet, ...wire.Peer)
}

// Options are a Coordinator's dependencies.
type Options struct {
	*environment.Environment
	Finality    Finality
	Lists       Lists
	WorkerCount int
}

// Coordinator runs survey rounds for the hosts that request them. Its methods run on the loop.
type Coordinator struct {
	Options
	schedule *Schedule
	verifier *aggregator.Verifier
	// pending holds each host's latest request since the last round started.
	pending map[wire.Peer]*wire.SurveyRequest
	// backoffs belongs to the pool with poolNumber, because a host must query each later one again.
	backoffs   backoffTable
	poolNumber uint64
	// No delay applies below exemptionEndNumber.
	exemptionEndNumber uint64
	// rounds holds the rounds that accept answers, by ID.
	rounds map[uint64]*round
	// lastRequests holds the requests of the last round.
	lastRequests map[wire.Peer]*wire.SurveyRequest
	// lastUnixSecond is the second of the last round.
	lastUnixSecond uint64
	// namedLists holds the last round's shared lists, and the lists that results have named since.
	namedLists []wire.ListReference
	isTimerSet bool
	// aggregationCount is the count of results whose signatures are being verified. No round starts meanwhile.
	aggregationCount int
	startedRounds    prometheus.Counter
}

type round struct {
	// epoch is the current one at the start of the round.
	epoch    *membership.Epoch
	query    *wire.SurveyQuery
	requests map[wire.Peer]*wire.SurveyRequest
	// requesters is in the order of the leaves of tree.
	requesters    []wire.Peer
	tree          *protocol.MerkleTree
	answeredHosts protocol.Bitmap
	// sample holds the answers since the last result.
	sample groupSample
	// recoveredStake is that of the hosts in the results that are not recovering.
	recoveredStake int
}

// NewCoordinator returns an idle coordinator. On a leaf, or in a network without leaves, it returns nil, which handles no message.
func NewCoordinator(options Options) *Coordinator {
	if options.Overlay == nil || options.Overlay.IsLeaf(options.Self) {
		return nil
	}
	return &Coordinator{
		Options: options, schedule: NewSchedule(options.Environment), verifier: aggregator.NewVerifier(options.Loop, options.Chain, options.WorkerCount),
		pending: map[wire.Peer]*wire.SurveyRequest{}, backoffs: backoffTable{}, rounds: map[uint64]*round{},
		startedRounds: options.NewCounter("survey_rounds", "Recovery survey rounds that this node started."),
	}
}

// HandleMessage reports whether message is one that hosts send to a coordinator, and if so takes it.
func (c *Coordinator) HandleMessage(sender wire.Peer, message wire.Message) bool {
	if c == nil || !c.Directory.IsAdmitted(sender) || c.Directory.IsProducer(sender) {
		return false
	}
	switch message := message.(type) {
	case *wire.SurveyRequest:
		c.pending[sender] = message
		c.startRoundIfDue()
	case *wire.SurveyAnswer:
		c.handleAnswer(sender, message)
	default:
		return false
	}
	return true
}

// startRoundIfDue starts a round for the pending requests if the schedule allows one, and otherwise retries in the next second.
func (c *Coordinator) startRoundIfDue() {
	if len(c.pending) == 0 {
		return
	}
	now := c.Loop.Now()
	if unixSecond := GetUnixSecond(now); unixSecond != c.lastUnixSecond && c.aggregationCount == 0 && c.schedule.IsCoordinator(c.Self, unixSecond) {
		if c.isRoundNeeded() {
			c.startRound(unixSecond)
		} else {
			// A host that still needs answers requests them again.
			clear(c.pending)
		}
	} else if !c.isTimerSet {
		c.isTimerSet = true
		c.Loop.After(now.Truncate(RoundInterval).Add(RoundInterval).Sub(now), func() {
			c.isTimerSet = false
			c.startRoundIfDue()
		})
	}
}

// isRoundNeeded reports whether a pending requester has no delay.
func (c *Coordinator) isRoundNeeded() bool {
	epoch := c.GetCurrentEpoch()
	if epoch.PoolNumber != c.poolNumber {
		c.poolNumber, c.backoffs = epoch.PoolNumber, backoffTable{}
	}
	maps.DeleteFunc(c.pending, func(requester wire.Peer, _ *wire.SurveyRequest) bool { return !c.Directory.IsAdmitted(requester) })
	if len(c.pending) == 0 || !epoch.HasKnownHosts() {
		return false
	}
	for requester := range c.pending {
		if !c.backoffs.isDelayed(requester, c.Loop.Elapsed()) {
			return true
		}
	}
	return c.isStallRecent()
}

// isStallRecent reports whether a block is overdue, or was at an earlier call within stallExemptionCount numbers.
func (c *Coordinator) isStallRecent() bool {
	head := &c.Finality.GetHead().Header
	if c.Loop.Now().Sub(time.UnixMilli(int64(head.TimestampMS))) > health.GetMaxLag(c.Chain, head.Number) {
		c.exemptionEndNumber = head.Number + stallExemptionCount
	}
	return head.Number < c.exemptionEndNumber
}

func (c *Coordinator) startRound(unixSecond uint64) {
	epoch := c.GetCurrentEpoch()
	r := &round{epoch: epoch, requests: c.pending, answeredHosts: protocol.NewBitmap(len(epoch.Hosts))}
	r.requesters = slices.DeleteFunc(slices.Clone(c.Directory.ListHosts()), func(host wire.Peer) bool { return c.pending[host] == nil })
	nonceHashes := make([]protocol.Hash, len(r.requesters))
	for index, requester := range r.requesters {
		nonceHashes[index] = protocol.HashSurveyNonce(uint32(epoch.GetHostIndex(requester)), r.requests[requester].Nonce)
	}
	r.tree = protocol.NewMerkleTree(nonceHashes)
	r.query = &wire.SurveyQuery{RoundID: c.Random.Uint64(), PoolNumber: epoch.PoolNumber, UnixSecond: unixSecond, Root: r.tree.Root(), DecidedHeight: c.Finality.GetDecidedHeight(), SharedLists: c.selectSharedLists()}
	c.rounds[r.query.RoundID], c.pending, c.lastUnixSecond = r, map[wire.Peer]*wire.SurveyRequest{}, unixSecond
	for index, delay := range resultDelays {
		c.Loop.After(delay, func() {
			if index == MaxResultCount-1 {
				delete(c.rounds, r.query.RoundID)
			}
			c.aggregateAnswers(r)
		})
	}
	c.startedRounds.Inc()
	// The later tiers are requesters' later attempts.
	r.query.Route = c.SelectRoute(epoch, slices.Index(c.schedule.ListCoordinators(unixSecond), c.Self), nil)
	if c.hasRepeatedRequest(r) { // Every other mesh host may be dishonest.
		r.query.Route = wire.DirectRoute
	}
	c.lastRequests = r.requests
	c.RequestSums(pool.SumQuery{Epoch: epoch, Subject: r.query.Root, Route: r.query.Route, OnSum: func(message, details []byte, sum aggregator.HostSignature) {
		c.handleSum(r, message, details, sum)
	}})
	c.Broadcast(epoch, r.query, nil)
}

// hasRepeatedRequest reports whether the last round did not suffice for a requester of r.
func (c *Coordinator) hasRepeatedRequest(r *round) bool {
	return slices.ContainsFunc(r.requesters, func(requester wire.Peer) bool {
		return c.lastRequests[requester] != nil && c.lastRequests[requester].Nonce == r.requests[requester].Nonce
	})
}

// selectSharedLists returns the certified lists that earlier answers named. Without them, k lists that each reached
// only some hosts would split the honest answers into up to 2^k groups.
func (c *Coordinator) selectSharedLists() []wire.ListReference {
	slices.SortFunc(c.namedLists, compareLists)
	c.namedLists = slices.DeleteFunc(slices.Compact(c.namedLists), func(reference wire.ListReference) bool {
		list := c.Lists.GetCertifiedList(reference.Hash)
		return list == nil || list.Proposal.Slot != reference.Slot || c.Chain.GetListEpoch(reference.Slot).GetLastListVoteNumber(reference.Slot) <= c.Finality.GetHead().Header.Number
	})
	return slices.Clone(c.namedLists[:min(len(c.namedLists), protocol.MaxListSetSize)])
}

func (c *Coordinator) handleAnswer(sender wire.Peer, signed *wire.SurveyAnswer) {
	r, answer := c.rounds[signed.RoundID], &signed.Answer
	if r == nil {
		return
	}
	host := r.epoch.GetHostIndex(sender)
	if host < 0 || r.answeredHosts.Has(uint32(host)) || !IsWithinLimits(answer) || len(signed.Hint) > len(signed.Signature) {
		return
	}
	r.answeredHosts.Set(uint32(host))
	signature := aggregator.HostSignature{Host: host, Signature: signed.Signature, Hint: signed.Hint}
	r.sample.addAnswer(HashClaims(answer, r.query.SharedLists), ExtractClaims(answer), signature, c.Random.ExpFloat64()/float64(r.epoch.Hosts[host].CheckerCount))
	HandleCertificates(c.Finality, sender, answer.Final, answer.Void)
}

// handleSum ignores a sum whose message does not follow from its claims. An honest sender passes on any such share of a leaf.
func (c *Coordinator) handleSum(r *round, message, details []byte, sum aggregator.HostSignature) {
	decoded, _ := wire.Decode(details)
	answer, isAnswer := decoded.(*wire.RecoveryAnswer)
	if c.rounds[r.query.RoundID] == nil || !isAnswer || !IsWithinLimits(answer) || !bytes.Equal(details, wire.Encode(ExtractClaims(answer))) {
		return
	}
	claimsHash, stake := HashClaims(answer, r.query.SharedLists), 0
	for _, host := range sum.Signers {
		stake += int(r.epoch.Hosts[host].CheckerCount)
	}
	if bytes.Equal(message, c.Chain.BuildSurveyMessage(r.query.Root, claimsHash)) {
		r.sample.addAnswer(claimsHash, ExtractClaims(answer), sum, c.Random.ExpFloat64()/float64(stake))
	}
}

// aggregateAnswers verifies the selected groups of the round's new answers, and then sends them to its requesters.
func (c *Coordinator) aggregateAnswers(r *round) {
	selected := r.sample.takeGroups()
	if len(selected) == 0 {
		return
	}
	var groups []wire.SurveyGroup
	c.aggregationCount++
	finishGroup := eventloop.NewJoin(len(selected), func() {
		if c.aggregationCount--; len(groups) > 0 {
			c.sendResults(r, groups)
		}
		c.startRoundIfDue()
	})
	for _, group := range selected {
		aggregator.SumSignatures(c.verifier.ForEpoch(r.epoch.Epoch), c.Chain.BuildSurveyMessage(r.query.Root, group.claimsHash), group.signatures, func(hosts []int, sum protocol.Signature) {
			if len(hosts) > 0 {
				signers := protocol.NewBitmap(len(r.epoch.Hosts))
				for _, host := range hosts {
					signers.Set(uint32(host))
					if !group.claims.IsRecovering {
						r.recoveredStake += int(r.epoch.Hosts[host].CheckerCount)
					}
				}
				groups = append(groups, wire.SurveyGroup{Claims: *group.claims, Hosts: signers, Signature: sum})
				c.recordNamedLists(group.claims.Confirmed, r.epoch.HostPeers[hosts[c.Random.IntN(len(hosts))]])
			}
			finishGroup()
		})
	}
}

// recordNamedLists makes lists candidates for the next round's shared lists, and fetches the unknown ones from signer.
func (c *Coordinator) recordNamedLists(lists []wire.ListReference, signer wire.Peer) {
	var hashes protocol.ListSet
	for _, list := range lists[:min(len(lists), protocol.MaxListSetSize)] {
		c.namedLists, hashes = append(c.namedLists, list), append(hashes, list.Hash)
	}
	c.Lists.RequestUnknownLists(protocol.NewListSet(hashes...), signer)
}

func (c *Coordinator) sendResults(r *round, groups []wire.SurveyGroup) {
	filter := newGroupFilter(groups, r.query.SharedLists, len(r.requesters))
	for index, requester := range r.requesters {
		request := r.requests[requester]
		if selected := filter.selectGroups(request); len(selected) > 0 {
			result := &wire.SurveyResult{
				Nonce: request.Nonce, NonceIndex: uint32(index), NonceCount: uint32(len(r.requesters)), Path: r.tree.Path(index),
				PoolNumber: r.epoch.PoolNumber, SharedLists: r.query.SharedLists, Groups: selected,
			}
			result.Final, result.Void = GetCertificatesAbove(c.Finality, request.DecidedHeight)
			c.SendOrDeliver(result, requester)
		}
		if !c.isStallRecent() && r.epoch.PoolNumber == c.poolNumber && r.recoveredStake >= r.epoch.PoolQuorum() {
			c.backoffs.recordRound(requester, c.Loop.Elapsed())
		}
	}
}
