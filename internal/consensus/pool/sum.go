package pool

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// A share waits for the other expected ones: majorityDelay once half of them are present, and at most minorityDelay.
// Both double with each transmission, up to maxDelayShift times, because each costs the collector a verification.
const (
	majorityDelay = 30 * time.Millisecond
	minorityDelay = 120 * time.Millisecond
	maxDelayShift = 2
)

// largeSumStride is the count of shares between two passes over the missing ones, in a sum with at least that many whose
// timer is running. A pinned host can await thousands.
const largeSumStride = 64

// SumOptions are a Sum's dependencies. The callbacks run on the loop.
type SumOptions struct {
	Loop    eventloop.Loop
	Scheme  protocol.Scheme
	Message []byte
	// IsIncremental makes each sum omit the checkers that its collectors got before.
	IsIncremental bool
	// IsExpected reports whether the share of a host is worth waiting for.
	IsExpected func(host int) bool
	// OnSum receives the valid signature of Message by checkers.
	OnSum func(checkers []uint32, signature protocol.Signature, collectors []wire.Peer)
	// OnInvalid receives a host whose share is invalid.
	OnInvalid func(host int)
}

// Sum is an active host's half of CollectQuorum. It adds up the signatures of one message, for each collector those of
// the hosts that the collector has named. Each set of new shares is verified as a whole and is never divided, so every
// sum is valid even if two invalid shares cancel out. Its methods run on the loop.
type Sum struct {
	SumOptions
	shares map[int]aggregator.Share
	// subtotals has an element for each collector.
	subtotals []*subtotal
	// isRunning is set during a verification, and isFlushDue if no share may wait after it.
	isRunning, isFlushDue bool
	flushCount            int
	// waitStart and deadline are values of Loop.Elapsed. cancelTimer is nil while no share waits.
	waitStart, deadline time.Duration
	cancelTimer         func()
}

// subtotal is what one collector has got.
type subtotal struct {
	collector wire.Peer
	// remaining holds the named hosts whose share has not been verified for this collector.
	remaining []int
	checkers  []uint32
	point     protocol.Point
}

// NewSum returns a sum without shares and collectors.
func NewSum(options SumOptions) *Sum {
	return &Sum{SumOptions: options, shares: map[int]aggregator.Share{}}
}

// AddCollector has collector receive the sum of the shares of hosts, which are distinct. A second call starts it again.
func (s *Sum) AddCollector(collector wire.Peer, hosts []int) {
	s.subtotals = slices.DeleteFunc(s.subtotals, func(other *subtotal) bool { return other.collector == collector })
	s.subtotals = append(s.subtotals, &subtotal{collector: collector, remaining: slices.Clone(hosts)})
	s.isFlushDue = s.isFlushDue || s.flushCount > 0
	s.advance()
}

// AddShare takes the first share of each host, whose checkers it must own.
func (s *Sum) AddShare(share aggregator.Share) {
	if _, exists := s.shares[share.Host]; !exists {
		s.shares[share.Host] = share
		if count := len(s.shares); s.cancelTimer == nil || count < largeSumStride || count%largeSumStride == 0 {
			s.advance()
		}
	}
}

func (s *Sum) listNewHosts(target *subtotal) []int {
	return slices.DeleteFunc(slices.Clone(target.remaining), func(host int) bool { _, exists := s.shares[host]; return !exists })
}

// advance verifies the new shares, or sets the timer for them.
func (s *Sum) advance() {
	if s.isRunning {
		return
	}
	hasNew, missingCount := false, 0
	for _, target := range s.subtotals {
		count := 0
		for _, host := range target.remaining {
			if _, exists := s.shares[host]; exists {
				hasNew = true
			} else if s.IsExpected(host) {
				count++
			}
		}
		missingCount = max(missingCount, count)
	}
	switch {
	case !hasNew:
		s.isFlushDue = false
	case s.isFlushDue || missingCount == 0:
		s.flushShares()
	case missingCount <= len(s.shares):
		s.setTimer(majorityDelay)
	default:
		s.setTimer(minorityDelay)
	}
}

func (s *Sum) setTimer(delay time.Duration) {
	now := s.Loop.Elapsed()
	if s.cancelTimer == nil {
		s.waitStart = now
	}
	deadline := min(now+delay<<min(s.flushCount, maxDelayShift), s.waitStart+minorityDelay<<min(s.flushCount, maxDelayShift))
	if s.cancelTimer != nil {
		if deadline >= s.deadline {
			return
		}
		s.cancelTimer()
	}
	s.deadline, s.cancelTimer = deadline, s.Loop.After(deadline-now, func() {
		s.cancelTimer, s.isFlushDue = nil, true
		s.advance()
	})
}

// increment is a set of new shares, and the collectors for which exactly those are new.
type increment struct {
	hosts, invalidHosts []int
	shares              []aggregator.Share
	targets             []*subtotal
	point               protocol.Point
}

// flushShares usually needs one verification, because the collectors name the same hosts.
func (s *Sum) flushShares() {
	if s.cancelTimer != nil {
		s.cancelTimer()
	}
	s.cancelTimer, s.isFlushDue, s.isRunning = nil, false, true
	s.flushCount++
	var increments []*increment
	for _, target := range s.subtotals {
		hosts := s.listNewHosts(target)
		if len(hosts) == 0 {
			continue
		}
		target.remaining = slices.DeleteFunc(target.remaining, func(host int) bool { _, exists := s.shares[host]; return exists })
		index := slices.IndexFunc(increments, func(other *increment) bool {
			return slices.Equal(other.hosts, hosts) && slices.Equal(other.targets[0].checkers, target.checkers)
		})
		if index < 0 {
			index, increments = len(increments), append(increments, &increment{hosts: hosts})
			for _, host := range hosts {
				increments[index].shares = append(increments[index].shares, s.shares[host])
			}
		}
		increments[index].targets = append(increments[index].targets, target)
	}
	s.Loop.Go(func() func() {
		for _, next := range increments {
			next.point, next.invalidHosts = aggregator.SumShares(s.Scheme, s.Message, next.shares)
		}
		return func() {
			for _, next := range increments {
				s.applyIncrement(next)
			}
			s.isRunning = false
			s.advance()
		}
	})
}

func (s *Sum) applyIncrement(next *increment) {
	for _, host := range next.invalidHosts {
		s.OnInvalid(host)
	}
	if next.point == nil {
		return
	}
	checkers, point := slices.Clone(next.targets[0].checkers), next.point
	if previous := next.targets[0].point; previous != nil {
		point = s.Scheme.Aggregate([]protocol.Point{previous, point})
	}
	for _, share := range next.shares {
		if !slices.Contains(next.invalidHosts, share.Host) {
			checkers = append(checkers, share.Checkers...)
		}
	}
	slices.Sort(checkers)
	var collectors []wire.Peer
	for _, target := range next.targets {
		if collectors = append(collectors, target.collector); !s.IsIncremental {
			target.checkers, target.point = checkers, point
		}
	}
	// Leaves with negated keys have valid shares whose sum is the point at infinity, the only one that equals its double.
	// A collector would reject it and blame this host.
	if signature := s.Scheme.EncodeSignature(point); signature != s.Scheme.EncodeSignature(s.Scheme.Aggregate([]protocol.Point{point, point})) {
		s.OnSum(checkers, signature, collectors)
	}
}
