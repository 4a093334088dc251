package main

import (
	"net/http"
	"slices"
	"sort"
)

// checkFreshness bounds the age of the latest block of a ready node, and of a balance.
func checkFreshness(a *analysis, p *promiseResult) {
	staleMS := a.computeStaleMS()
	for _, read := range a.Statuses {
		if number := read.Body.FinalNumber; read.isReady() && number <= a.lastNumber {
			p.expect(read.StartMS-a.firstSeenMS[number] <= staleMS, "%s: ready at number %d, which was final %d ms earlier",
				a.describeCall(read.Call), number, read.StartMS-a.firstSeenMS[number])
		}
	}
	for _, reads := range a.statusesByNode {
		a.checkStallTimeout(reads, p)
	}
	for _, read := range a.Accounts {
		if !a.Nodes[read.Node].hasLedger() || read.Number > a.lastNumber {
			continue
		}
		p.require(!read.IsStale || read.AllowsStale, "%s: stale balance without allow_stale", a.describeCall(read.Call))
		// A block's timestamp precedes its first sight, so this bound needs no tolerance.
		ageMS := read.StartMS - a.firstSeenMS[read.Number]
		p.expect(read.IsStale || ageMS <= a.computeMaxHeadAgeMS(), "%s: current balance of number %d, which was final %d ms earlier", a.describeCall(read.Call), read.Number, ageMS)
		if before, after := a.findSurroundingStatuses(read.Call); before.Body.Ready && after.Body.Ready {
			p.require(read.Number >= before.Body.FinalNumber, "%s: balance of number %d from a ready node that had reported %d",
				a.describeCall(read.Call), read.Number, before.Body.FinalNumber)
		}
	}
}

// checkStallTimeout takes one node's polls. A process had a block when it first reported it, so this bound needs no tolerance.
func (a *analysis) checkStallTimeout(reads []StatusRead, p *promiseResult) {
	var first StatusRead
	for _, read := range reads {
		if first.Status != http.StatusOK || read.Status != http.StatusOK || read.Body.FinalNumber != first.Body.FinalNumber {
			first = read
		} else if read.Body.Ready && read.StartMS-first.EndMS > a.computeStallMS() {
			p.require(a.hasFault(read.Node, timeSpan{first.StartMS, read.EndMS}, actionKill, actionWipe, actionKillInTurn),
				"%s: ready, although it has had number %d for %d ms", a.describeCall(read.Call), read.Body.FinalNumber, read.StartMS-first.EndMS)
		}
	}
}

// checkHaltRefusals covers only the first submission of a transfer, because a retry may find it pending or final.
// A gateway passes on the answer of a producer, which may have resumed first, so its own status proves no halt.
func checkHaltRefusals(a *analysis, p *promiseResult) {
	hasOutcome := map[Hash]bool{}
	for _, outcome := range a.Outcomes {
		isRetry := hasOutcome[outcome.ID] || outcome.StartMS-a.Transfers[outcome.ID].FirstSentMS >= retryDelay.Milliseconds()
		if hasOutcome[outcome.ID] = true; isRetry || outcome.Route != "POST "+routeTransactions {
			continue
		}
		before, after := a.findSurroundingStatuses(outcome.Call)
		if a.Nodes[outcome.Node].Role == roleProducer && before.Body.Stalled && after.Body.Stalled && before.Body.FinalNumber == after.Body.FinalNumber {
			p.expect(outcome.State == "refused", "%s: new transfer %s is %s, although the producer is stalled at number %d",
				a.describeCall(outcome.Call), outcome.ID, outcome.State, before.Body.FinalNumber)
		} else if number := a.getNumberAt(outcome.EndMS + a.computeMaxLagMS()); outcome.StartMS-a.firstSeenMS[number] > a.computeStaleMS() {
			p.expect(outcome.State == "refused", "%s: new transfer %s is %s, although the latest number %d was final %d ms earlier",
				a.describeCall(outcome.Call), outcome.ID, outcome.State, number, outcome.StartMS-a.firstSeenMS[number])
		}
	}
}

// checkServedNumbers takes one node's polls, and compares them with the certificates that it had served with receipts and balances.
func (a *analysis) checkServedNumbers(reads []StatusRead, served []CertificateRead, p *promiseResult) {
	served = slices.Clone(served)
	sort.SliceStable(served, func(i, j int) bool { return served[i].EndMS < served[j].EndMS })
	var highest CertificateRead
	for _, read := range reads {
		for ; len(served) > 0 && served[0].EndMS < read.StartMS; served = served[1:] {
			if served[0].Number > highest.Number {
				highest = served[0]
			}
		}
		p.require(!read.Body.Ready || read.Body.FinalNumber >= highest.Number, "%s: ready at number %d after %s proved number %d",
			a.describeCall(read.Call), read.Body.FinalNumber, a.describeCall(highest.Call), highest.Number)
	}
}
