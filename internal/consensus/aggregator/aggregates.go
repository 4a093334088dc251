package aggregator

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// A host can reach a group twice: with its own vote, and in the aggregate of its active host. The aggregate takes
// precedence, because otherwise one leaf could void it. The own vote is withheld, and counts again if the aggregate fails.

// addAggregate replaces the aggregate of activeHost if checkers, which have passed Assignment.ListSigners, extend it.
// It ignores a suspect, whose aggregate would withhold its leaves' votes until an idle worker has verified it.
func (g *group) addAggregate(activeHost int, checkers []uint32, signature protocol.Signature, hint []byte) {
	slot := g.aggregates[activeHost]
	if slot == nil {
		slot = &hostSlot{group: g, host: activeHost, isAggregate: true}
		g.aggregates[activeHost] = slot
	}
	previous := slot.listLatestCheckers()
	if g.verifier.isSuspect[activeHost] || len(checkers) <= len(previous) || slices.ContainsFunc(previous, func(checker uint32) bool {
		_, exists := slices.BinarySearch(checkers, checker)
		return !exists
	}) {
		return
	}
	g.setPending(slot, &hostVote{slot: slot, checkers: checkers, signature: signature, hint: hint})
	g.forEachMember(slot, g.withholdIfCovered)
	g.batchIfComplete(slot, g.assignment.checkerCounts[activeHost])
	g.verifier.dispatch()
}

func (s *hostSlot) listLatestCheckers() []uint32 {
	switch {
	case s == nil, s.isReplaced:
	case s.pending != nil:
		return s.pending.checkers
	case s.active != nil:
		return s.active.checkers
	}
	return nil
}

// isCovered reports whether an aggregate that has not failed has a checker of host.
func (g *group) isCovered(host int) bool {
	if len(g.aggregates) == 0 {
		return g.partialSums[host].listLatestCheckers() != nil
	}
	checkers := g.aggregates[g.assignment.GetActiveHost(host)].listLatestCheckers()
	first, end := g.verifier.epoch.CheckerRange(host)
	index, _ := slices.BinarySearch(checkers, first)
	return index < len(checkers) && checkers[index] < end
}

// hasVote reports whether host has sent a vote, or an aggregate covers it.
func (g *group) hasVote(host int) bool { return g.slots[host] != nil || g.isCovered(host) }

// forEachMember visits the slots of the own votes of the hosts that aggregate may cover.
func (g *group) forEachMember(aggregate *hostSlot, visit func(*hostSlot)) {
	visitHost := func(host int) {
		if slot := g.slots[host]; slot != nil {
			visit(slot)
		}
	}
	for _, host := range aggregate.members {
		visitHost(host)
	}
	if aggregate.members == nil {
		visitHost(aggregate.host)
		for _, leaf := range g.assignment.ListLeaves(aggregate.host) {
			visitHost(int(leaf))
		}
	}
}

// withholdIfCovered stops counting a host's own vote, or a replaced partial sum. finishJob calls it again for one that a job holds.
func (g *group) withholdIfCovered(slot *hostSlot) {
	if !slot.isReplaced && (slot.isAggregate || !g.isCovered(slot.host)) {
		return
	}
	if g.invalidateBatch(slot.batch); slot.pending != nil {
		slot.withheld, slot.pending = slot.pending, nil
	}
	g.setClaimed(slot, nil)
}

// restoreMembers counts the withheld votes that aggregate no longer covers.
func (g *group) restoreMembers(aggregate *hostSlot) {
	g.forEachMember(aggregate, func(slot *hostSlot) {
		if vote := slot.withheld; vote != nil && !slot.isRejected && !g.isCovered(slot.host) {
			slot.withheld = nil
			g.setPending(slot, vote)
		}
	})
}

// SetAssignment lets the collector accept aggregates. It must precede the first signature.
func (c *Collector) SetAssignment(assignment *Assignment) { c.group.assignment = assignment }

// AddAggregate is AddSignature for whole hosts among activeHost and its assigned leaves, which it returns.
func (c *Collector) AddAggregate(activeHost int, checkers []uint32, signature protocol.Signature) (hosts []int, err error) {
	if hosts, err = c.group.assignment.ListSigners(activeHost, &protocol.Vote{Checkers: checkers}); err == nil && !c.group.isClosed {
		c.group.addAggregate(activeHost, checkers, signature, nil)
		c.advance()
	}
	return hosts, err
}

// Share is the unverified signature of some checkers of one host.
type Share struct {
	Host      int
	Checkers  []uint32
	Signature protocol.Signature
	// Hint is the sender's untrusted protocol.Scheme.ComputeHint, or nil.
	Hint []byte
}

// SumShares returns the valid aggregate signature of message by the hosts of shares, without invalidHosts. It is nil
// if all are invalid. The hosts must be distinct. Two invalid shares can have a valid sum, so the result says nothing of
// a subset. It costs one verification if the sum is valid, and may run outside the loop.
func SumShares(scheme protocol.Scheme, message []byte, shares []Share) (sum protocol.Point, invalidHosts []int) {
	votes := make([]*hostVote, len(shares))
	for index, share := range shares {
		votes[index] = &hostVote{slot: &hostSlot{host: share.Host}, checkers: share.Checkers, signature: share.Signature, hint: share.Hint}
	}
	result := verifyVotes(scheme, message, votes)
	for _, vote := range result.invalid {
		invalidHosts = append(invalidHosts, vote.slot.host)
	}
	var points []protocol.Point
	for _, batch := range result.batches {
		points = append(points, batch.sum)
	}
	if len(points) > 0 {
		sum = scheme.Aggregate(points)
	}
	return sum, invalidHosts
}
