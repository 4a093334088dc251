package aggregator

import "slices"

// A partial sum covers whole hosts, which the collector has given to its sender for one round of a request. The sums of
// one round are disjoint. A late sum can overlap those of later rounds, and then yields to them: otherwise a dishonest
// sender could void a large sum with one signature that it had withheld.

// addPartialSum ignores a suspect, and a sum that overlaps one of the same or a later round.
func (g *group) addPartialSum(sum HostSignature) {
	if g.verifier.isSuspect[sum.Host] || slices.ContainsFunc(sum.Signers, func(host int) bool {
		return g.partialSums[host].listLatestCheckers() != nil && g.partialSums[host].round >= sum.Round
	}) {
		return
	}
	if g.partialSums == nil {
		g.partialSums = map[int]*hostSlot{}
	}
	slot := &hostSlot{group: g, host: sum.Host, isAggregate: true, members: sum.Signers, round: sum.Round}
	vote := &hostVote{slot: slot, signature: sum.Signature, hint: sum.Hint}
	var replaced []*hostSlot
	for _, host := range sum.Signers {
		if earlier := g.partialSums[host]; earlier.listLatestCheckers() != nil {
			earlier.isReplaced, replaced = true, append(replaced, earlier)
			g.withholdIfCovered(earlier)
		}
		g.partialSums[host], vote.checkers = slot, g.verifier.epoch.AppendCheckers(vote.checkers, host)
	}
	g.setPending(slot, vote)
	g.forEachMember(slot, g.withholdIfCovered)
	for _, earlier := range replaced {
		g.restoreMembers(earlier)
	}
	g.batchIfComplete(slot, len(vote.checkers))
	g.verifier.dispatch()
}

// AddPartialSum adds a sum whose Signers the caller has checked.
func (c *Collector) AddPartialSum(sum HostSignature) {
	if !c.group.isClosed {
		c.group.addPartialSum(sum)
		c.advance()
	}
}

// VerifyPending verifies what has arrived although it is no quorum, so that an invalid sum stops covering its hosts.
// It returns false if some of that must wait for a running verification.
func (c *Collector) VerifyPending() (hasStarted bool) {
	if c.group.isClosed {
		return true
	}
	c.group.flush()
	return len(c.group.pendingSlots) == 0
}
