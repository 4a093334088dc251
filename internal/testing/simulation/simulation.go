// Package simulation runs the production producer and host state machines on simulated time, network and disks,
// under seeded faults and dishonest nodes, and checks every promise. A seed determines the whole run.
//
//	scenario.go, genesis.go, scheme.go     what a seed fixes, and the stand-in for BLS
//	node.go, network.go, faults*.go        processes, disks, links and their faults
//	scripts.go                             runs that reach rare states on purpose
//	overlay.go                             leaves, routers and dishonest uplinks
//	workload.go, churn.go                  clients, and hosts that join and leave
//	producer_changes.go                    configurations that replace the producers
//	dishonest_*.go, adversary*.go          dishonest hosts and producers
//	observer.go, assemble.go, ledger.go    every honest signature, what can be built from them, and a naive ledger
//	promise_*.go                           one checker per promise
//
// docs/simulation.md describes the commands.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/protocol"
)

// Promise names an invariant.
type Promise string

// The invariants.
const (
	PromiseQuorums        Promise = "quorums"
	PromiseValidBlocks    Promise = "valid_blocks"
	PromiseSingleChain    Promise = "single_chain"
	PromiseSingleVote     Promise = "single_vote"
	PromiseInclusion      Promise = "inclusion"
	PromiseReceipts       Promise = "receipts"
	PromiseDurability     Promise = "durability"
	PromiseFraudProofs    Promise = "fraud_proofs"
	PromiseSingleSeal     Promise = "single_seal"
	PromiseEpochs         Promise = "epochs"
	PromiseStake          Promise = "stake"
	PromiseRouting        Promise = "routing"
	PromiseProgress       Promise = "progress"
	PromiseNoProcessFault Promise = "no_process_fault"
)

// Violation is the first broken promise of a run.
type Violation struct {
	Promise Promise
	Elapsed time.Duration
	Detail  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s violated at %v: %s", v.Promise, v.Elapsed, v.Detail)
}

// Result is the outcome of one seed.
type Result struct {
	// Violation is nil if every promise held.
	Violation *Violation
	Coverage  Coverage
	// Elapsed is the simulated duration.
	Elapsed time.Duration
	// ResumeDelay is the time from healing to the next final block. It is 0 if progress is not required.
	ResumeDelay time.Duration
}

// simulation is one run. All of it belongs to one goroutine.
type simulation struct {
	*scenario
	scheduler *looptest.Scheduler
	random    *rand.Rand
	scheme    *linearScheme
	// chain has every epoch that a final block announces, and advanceChain adds one. firstChain is what a node starts with.
	chain, firstChain *protocol.Chain
	advanceChain      func(*protocol.Chain)
	network           *wiretest.Network
	trace             io.Writer
	result            Result
	isHealed          bool
	changesProducers  bool
	// healedEpoch is the index of the latest epoch at healing.
	healedEpoch uint64
	// handleRandom orders the handles of each process. If it is nil, they are the genesis positions.
	handleRandom *rand.Rand
	// sessionRandom draws the first sequence of each start. After a lost disk, its order with a peer's cursor decides a proof listing.
	sessionRandom *rand.Rand
	// script is nil if the seed draws the faults.
	script *script
	// directory has the positions as handles, and every epoch of chain.
	directory *membership.Directory
	links     linkTable
	// ports holds the latest port of each node.
	ports map[wire.Peer]*port
	// overlay is nil without leaves.
	overlay *membership.Overlay
	// hasTrueAlarm ends the seed: a node has halted for a list that was lost outside the stake assumption.
	hasTrueAlarm bool

	// nodes holds the nodes that run production code and are honest about their keys and disks.
	nodes  []*node
	faults faultInjector

	observer *observer
	workload *workload
	// stakeAttacks is nil without Options.attacksStake.
	stakeAttacks   *stakeAttacks
	dishonestHosts *dishonestHosts
	adversary      *adversary
	moneyMutation  moneyMutation
}

// Options are the inputs of a run besides its seed. Each but PipelineDepth may be zero.
type Options struct {
	// Trace receives every message, fault and log record.
	Trace io.Writer
	// BlockInterval replaces the seed's. The faults and the workload keep their durations.
	BlockInterval time.Duration
	// PipelineDepth is the chain's pipeline_depth, 1 or 2.
	PipelineDepth uint32
	// EpochDuration selects protocol version 3, or version 2 if it is 0. Up to 10 s, a run lasts several epochs.
	EpochDuration time.Duration
	// HasLeaves selects a network in which most hosts are leaves.
	HasLeaves bool
	// HasChurn makes hosts join and leave. It needs an EpochDuration of at most 10 s.
	HasChurn bool
	// ChangesProducers gives each epoch other producers and another seal key, unless one adversary plays them all. It needs the same.
	ChangesProducers bool
	// attacksStake adds the phase of stakeAttacks. It needs HasChurn.
	attacksStake bool
	// omitsDeposits makes the omission of deposits that phase's only corruption of an update. It needs attacksStake.
	omitsDeposits bool
	// hasGenesisHandles gives every process the genesis positions as handles.
	hasGenesisHandles bool
	// moneyMutation, if not empty, breaks one rule of the observer's execution.
	moneyMutation moneyMutation
	// setUp runs before the first event.
	setUp func(*simulation)
	// script replaces the seed's faults and block interval.
	script *script
}

// Run simulates seed.
func Run(seed uint64, options Options) (result Result) {
	s := &simulation{scheduler: looptest.NewScheduler(seed), trace: options.Trace, script: options.script, result: Result{Coverage: Coverage{}}}
	s.faults.simulation = s
	defer func() {
		if cause := recover(); cause != nil {
			s.reportViolation(PromiseNoProcessFault, "panic: %v\n%s", cause, debug.Stack())
		}
		result, result.Elapsed = s.result, s.scheduler.Elapsed()
	}()
	s.start(seed, options)
	if options.setUp != nil {
		options.setUp(s)
	}
	if s.script != nil && s.script.inject != nil {
		s.script.inject(s)
	}
	s.runUntil(s.FaultDuration, func() bool { return s.observer.getFinalNumber() >= s.MaxFaultPhaseBlocks })
	if !s.hasEnded() {
		s.faults.heal()
		s.checkProgress()
	}
	if !s.hasEnded() {
		s.checkFraudProofsPublished()
	}
	if s.stakeAttacks != nil && !s.hasEnded() && s.isProgressRequired() {
		s.stakeAttacks.run()
	}
	return result
}

func (s *simulation) start(seed uint64, options Options) {
	s.sessionRandom = rand.New(rand.NewPCG(seed, 1))
	if s.random = s.scheduler.Random(); !options.hasGenesisHandles {
		s.handleRandom = rand.New(rand.NewPCG(seed, 0))
	}
	s.scenario = drawScenario(s.random, options.HasLeaves)
	for s.script != nil && !slices.Contains(s.IsHostDishonest, true) { // Every script has dishonest stake.
		s.scenario = drawScenario(s.random, options.HasLeaves)
	}
	s.Parameters.PipelineDepth = options.PipelineDepth
	blockInterval := options.BlockInterval
	if blockInterval == 0 { // Instances overlap only if finality takes longer than the interval.
		blockInterval = s.Parameters.BlockInterval() / choose[time.Duration](s.random, 1, 1, 2, 8)
	}
	if intervalMS := uint32(blockInterval.Milliseconds()); intervalMS > 0 {
		s.MaxFaultPhaseBlocks = s.MaxFaultPhaseBlocks * uint64(s.Parameters.BlockIntervalMS) / uint64(intervalMS)
		s.Parameters.BlockIntervalMS = intervalMS
	}
	if isShort := options.EpochDuration > 0 && options.EpochDuration <= maxShortEpochDuration; isShort && s.script != nil {
		options.EpochDuration = time.Hour // A script has its own timing.
	} else if isShort {
		if options.HasChurn {
			s.addChurnHosts()
			s.FaultDuration += options.EpochDuration
		}
		s.prepareShortEpochs(options.EpochDuration)
		s.changesProducers = options.ChangesProducers && !s.hasAdversary()
	}
	if s.script != nil {
		s.script.prepareScenario(s.scenario)
	}
	s.writeTrace("scenario %+v", *s.scenario)
	s.scheme = newLinearScheme(s.random, int(s.Parameters.CheckerCount)+s.JoinerCount, s.ProducerCount)
	s.firstChain = newChain(seed, s.scenario, s.scheme, options.EpochDuration)
	s.chain, s.advanceChain = protocol.NewLiveChain(s.firstChain)
	directory, err := membership.NewDirectory(s.listMembers())
	assertSuccess(err)
	s.directory = directory.Bind(s.chain)
	s.moneyMutation = options.moneyMutation
	s.observer = newObserver(s)
	s.startNetwork()
	s.startNodes()
	s.dishonestHosts = startDishonestHosts(s)
	if s.hasAdversary() {
		s.adversary = startAdversary(s)
	}
	if options.attacksStake {
		s.stakeAttacks = &stakeAttacks{simulation: s, omitsDeposits: options.omitsDeposits}
	}
	s.workload = startWorkload(s)
	s.faults.scheduleFault()
	s.schedulePipelineFaults()
	s.result.Coverage["mode_"+Counter(s.Mode)]++
	s.countIf(s.ProducerCount == 8 && !s.hasAdversary(), counterEightProducers)
}

// runUntil runs until condition holds, timeout elapses or a promise is broken, and reports whether condition holds.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) bool {
	const pollInterval = 20 * time.Millisecond
	for deadline := s.scheduler.Elapsed() + timeout; !condition(); {
		if s.hasEnded() || s.scheduler.Elapsed() >= deadline {
			return false
		}
		s.scheduler.RunUntil(pollInterval, s.hasEnded)
	}
	return true
}

// repeat runs step at seeded times, meanGap apart on average, until the run ends.
func (s *simulation) repeat(meanGap time.Duration, step func()) {
	s.scheduler.After(s.scheduler.DrawDuration(meanGap/4, 7*meanGap/4), func() {
		step()
		s.repeat(meanGap, step)
	})
}

// drawChance returns true with the given probability.
func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) reportViolation(promise Promise, format string, arguments ...any) {
	if s.result.Violation == nil {
		s.result.Violation = &Violation{Promise: promise, Elapsed: s.scheduler.Elapsed(), Detail: fmt.Sprintf(format, arguments...)}
		s.writeTrace("%v", s.result.Violation)
	}
}

func (s *simulation) hasEnded() bool { return s.result.Violation != nil || s.hasTrueAlarm }

func (s *simulation) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%9.4f %s\n", s.scheduler.Elapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}
