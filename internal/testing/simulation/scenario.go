package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// producerMode selects who runs the producers.
type producerMode string

const (
	// modeHonestQuorum runs production producers, of which at most a third are dishonest twins.
	modeHonestQuorum producerMode = "honest_quorum"
	// modeColluding runs production producers whose shared policy seals invalid blocks, ignores lists and rushes.
	modeColluding producerMode = "colluding"
	// modeAdversary replaces every producer with the adversary, which seals one header per height.
	modeAdversary producerMode = "adversary"
	// modeEquivocating is modeAdversary without that limit. It may halt finality, so only safety is checked.
	modeEquivocating producerMode = "equivocating"
)

// minLiveDraws is a value of max_draws at which a bucket lacks a live committee with probability below 1e-9,
// for the committee sizes of a scenario and a third of stake silent.
const minLiveDraws = protocol.MaxDrawsLimit

// scenario is everything that a seed fixes before the first event. Index slices are by producer or host index.
type scenario struct {
	Mode          producerMode
	ProducerCount int
	CheckerCounts []uint32
	Parameters    protocol.Parameters

	IsProducerDishonest, IsHostDishonest []bool
	// MayProducerLoseDisk and MayHostLoseRecord mark the nodes that may restart with an empty disk.
	MayProducerLoseDisk, MayHostLoseRecord []bool
	// HasCorrectQuorum reports that at most a third of producers ever breaks the ordering rules or loses a disk.
	HasCorrectQuorum bool
	// WithholdRate is the probability that a dishonest host ignores a request.
	WithholdRate float64
	// WithholdsAfterHealing keeps dishonest hosts dishonest while progress is required.
	WithholdsAfterHealing bool

	FaultDuration, MeanFaultGap, MeanTransferGap time.Duration
	MaxNetworkDelay, MaxWorkDelay                time.Duration
	// MaxFaultPhaseBlocks bounds the cost of a seed whose producers rush.
	MaxFaultPhaseBlocks uint64
	// FaultKinds holds the indexes into faultKinds that this seed uses. Omitting most kinds makes the others deep.
	FaultKinds []int
	// HidesSeals drops the hosts' gossip of sealed headers until healing.
	HidesSeals bool
	// ListRate is the share of transfers that go through checkers.
	ListRate  float64
	UsesCodec bool
	// MeshHosts holds the indexes of the hosts with an address, and is empty if every host has one. The first is honest.
	MeshHosts         []int
	PinsFirstMeshHost bool
	// JoinerCount hosts follow those of CheckerCounts in the other slices.
	JoinerCount int
}

func choose[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawScenario(random *rand.Rand, hasLeaves bool) *scenario {
	const millisecond = time.Millisecond
	s := &scenario{
		Mode: choose(random, modeHonestQuorum, modeHonestQuorum, modeHonestQuorum, modeColluding, modeColluding,
			modeAdversary, modeAdversary, modeEquivocating, modeEquivocating, modeEquivocating),
		ProducerCount:   choose(random, 4, 4, 4, 4, 4, 4, 4, 5, 7, 8),
		WithholdRate:    choose(random, 0, 0, 0.5, 1),
		MeanFaultGap:    choose(random, 300*millisecond, 800*millisecond, 2*time.Second),
		MaxNetworkDelay: choose(random, 2*millisecond, 8*millisecond, 20*millisecond),
		MaxWorkDelay:    choose(random, millisecond, 3*millisecond, 8*millisecond),
		HidesSeals:      random.IntN(2) == 0,
		ListRate:        choose(random, 0, 0.5, 0.9),
		UsesCodec:       random.IntN(16) == 0,
	}
	s.drawSizes(random, hasLeaves)
	s.MaxFaultPhaseBlocks = 16
	s.FaultDuration = time.Duration(6+random.IntN(10)) * s.Parameters.BlockInterval()
	if s.Mode == modeEquivocating {
		s.FaultDuration += 6 * time.Second
	}
	s.MeanTransferGap = s.FaultDuration / choose[time.Duration](random, 4, 10, 20)
	s.drawProducerRoles(random)
	s.drawHostRoles(random)
	for index := range faultKinds {
		if random.IntN(3) == 0 {
			s.FaultKinds = append(s.FaultKinds, index)
		}
	}
	if hasLeaves {
		s.drawMeshHosts(random)
	}
	return s
}

func (s *scenario) drawSizes(random *rand.Rand, hasLeaves bool) {
	hostCounts, meanCheckerCount := []int{4, 4, 5, 6, 7, 7, 10}, uint32(9)
	if hasLeaves {
		hostCounts, meanCheckerCount = []int{12, 12, 16, 24}, 4
	}
	parameters := protocol.NewDefaultParameters()
	parameters.CheckerCount = 0
	isUniform := random.IntN(2) == 0
	for range choose(random, hostCounts...) {
		count := meanCheckerCount
		if !isUniform {
			count = meanCheckerCount - 3 + random.Uint32N(7)
		}
		s.CheckerCounts, parameters.CheckerCount = append(s.CheckerCounts, count), parameters.CheckerCount+count
	}
	parameters.BucketCount = min(2+random.Uint32N(3), parameters.CheckerCount/12)
	parameters.MaxDraws = choose[uint32](random, 1, 2, 4, minLiveDraws, minLiveDraws, minLiveDraws, minLiveDraws)
	parameters.BlockIntervalMS = choose[uint32](random, 250, 400, 400, 1000)
	parameters.MaxClockDriftMS = 2000
	parameters.MaxBlockTransactions = choose[uint32](random, 4, 1000)
	parameters.ListAuthorCount = choose[uint32](random, 2, 3, 4)
	parameters.MaxListTransactions = choose[uint32](random, 2, protocol.MaxListTransactionsLimit)
	parameters.MinFee = choose[uint64](random, 0, 1)
	s.Parameters = parameters
}

func (s *scenario) drawProducerRoles(random *rand.Rand) {
	s.IsProducerDishonest, s.MayProducerLoseDisk = make([]bool, s.ProducerCount), make([]bool, s.ProducerCount)
	if s.hasAdversary() {
		for producer := range s.IsProducerDishonest {
			s.IsProducerDishonest[producer] = true
		}
		return
	}
	s.HasCorrectQuorum = random.IntN(10) > 0
	for rank, producer := range random.Perm(s.ProducerCount) {
		isFaulty := rank < s.ProducerCount-protocol.Quorum(s.ProducerCount)
		s.IsProducerDishonest[producer] = isFaulty && s.Mode == modeHonestQuorum && random.IntN(2) == 0
		s.MayProducerLoseDisk[producer] = isFaulty || !s.HasCorrectQuorum
	}
}

// drawHostRoles keeps dishonest stake at 30% or less. Where progress is required, the hosts that are neither silent
// nor able to lose their record form a pool quorum and have enough draws.
func (s *scenario) drawHostRoles(random *rand.Rand) {
	total, hasLiveDraws := s.Parameters.CheckerCount, s.Parameters.MaxDraws >= minLiveDraws
	s.IsHostDishonest, s.MayHostLoseRecord = make([]bool, len(s.CheckerCounts)), make([]bool, len(s.CheckerCounts))
	dishonestBudget, unavailableBudget := choose(random, 0, 3*total/10, 3*total/10, 3*total/10), total-uint32(s.Parameters.PoolQuorum())
	s.WithholdsAfterHealing = hasLiveDraws && random.IntN(2) == 0
	for _, host := range random.Perm(len(s.CheckerCounts)) {
		if count := s.CheckerCounts[host]; count <= dishonestBudget {
			s.IsHostDishonest[host], dishonestBudget = true, dishonestBudget-count
			if s.WithholdsAfterHealing {
				unavailableBudget -= count
			}
		}
	}
	for _, host := range random.Perm(len(s.CheckerCounts)) {
		switch count := s.CheckerCounts[host]; {
		case s.IsHostDishonest[host]:
		case !s.isProgressRequired():
			s.MayHostLoseRecord[host] = true
		case hasLiveDraws && count <= unavailableBudget:
			s.MayHostLoseRecord[host], unavailableBudget = true, unavailableBudget-count
		}
	}
}

// drawMeshHosts gives an address to fewer than half of the hosts, and in half of the seeds to the dishonest ones first.
// An honest host is pinned if the others may stay dishonest while progress is required.
func (s *scenario) drawMeshHosts(random *rand.Rand) {
	var honest, dishonest []int
	for _, host := range random.Perm(len(s.CheckerCounts)) {
		if s.IsHostDishonest[host] {
			dishonest = append(dishonest, host)
		} else {
			honest = append(honest, host)
		}
	}
	others := slices.Concat(dishonest, honest[1:])
	if random.IntN(2) == 0 {
		random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	}
	s.MeshHosts = slices.Concat(honest[:1], others[:random.IntN(len(others)/2)])
	s.PinsFirstMeshHost = s.WithholdsAfterHealing || random.IntN(2) == 0
}

func (s *scenario) hasAdversary() bool { return s.Mode == modeAdversary || s.Mode == modeEquivocating }

// isProgressRequired reports that each height has one seal, whose data stays available.
func (s *scenario) isProgressRequired() bool { return s.HasCorrectQuorum || s.Mode == modeAdversary }
