package main

import (
	"fmt"
	"net/http"
	"slices"
	"sort"
)

// workingStakePercent is the share of the stake with which finality must continue.
const workingStakePercent = 70

var errorStatuses = map[string]int{
	"bad_request": 400, "not_found": 404, "wrong_role": 404, "method_not_allowed": 405, "request_timeout": 408, "nonce_used": 409,
	"nonce_conflict": 409, "pruned": 410, "too_large": 413, "invalid_transfer": 422, "invalid_fraud_proof": 422, "invalid_notice": 422, "unknown_sender": 422,
	"expired": 422, "overloaded": 429, "sender_limit": 429, "not_ready": 503,
}

type timeSpan struct{ startMS, endMS int64 }

// findOutages returns the spans from the end of one unanswered poll to the start of the last consecutive one.
func findOutages(reads []StatusRead) (outages []timeSpan) {
	for index, read := range reads {
		switch {
		case read.Status != 0:
		case index > 0 && reads[index-1].Status == 0:
			outages[len(outages)-1].endMS = read.StartMS
		default:
			outages = append(outages, timeSpan{read.EndMS, read.EndMS})
		}
	}
	return outages
}

// findDarkSpans returns the spans of over two time units in which no producer of the genesis answered.
func (a *analysis) findDarkSpans() []timeSpan {
	spans, producerCount := []timeSpan{{0, a.SweepStartMS}}, 0
	for node, reads := range a.statusesByNode {
		if a.Nodes[node].Role != roleProducer {
			continue
		}
		producerCount++
		var common []timeSpan
		for _, outage := range findOutages(reads) {
			for _, span := range spans {
				if both := (timeSpan{max(span.startMS, outage.startMS), min(span.endMS, outage.endMS)}); both.endMS-both.startMS > 2*a.computeTimeUnitMS() {
					common = append(common, both)
				}
			}
		}
		spans = common
	}
	if producerCount < len(a.Spec.Producers) {
		return nil
	}
	return spans
}

func checkDarkProducers(a *analysis, p *promiseResult) {
	for _, span := range a.findDarkSpans() {
		a.notes["dark_ms"] += int(span.endMS - span.startMS)
		// One time unit lets the clients read what was already final. The blocks of one pipeline depth may have been sealed before the outage.
		before, after := a.getNumberAt(span.startMS+a.computeTimeUnitMS()), a.getNumberAt(span.endMS)
		p.expect(after <= before+uint64(max(a.PipelineDepth, 1)), "the final number rose from %d to %d while no producer answered, at %d..%d ms", before, after, span.startMS, span.endMS)
		for _, outcome := range a.Outcomes {
			if a.Transfers[outcome.ID].FirstSentMS > span.startMS && outcome.EndMS < span.endMS {
				p.expect(len(outcome.Proof) == 0 && !isSettled(outcome.State), "%s: %s is %s, and no producer has answered since it was signed",
					a.describeCall(outcome.Call), outcome.ID, outcome.State)
			}
		}
	}
}

// findDegradedPeriods returns each period of computeProgressMS in which a node is down or disconnected, and a quorum works.
// It needs such a node, because polls do not show a partition that comes from elsewhere.
func (a *analysis) findDegradedPeriods() (periods []timeSpan) {
	var outages []timeSpan
	for _, reads := range a.statusesByNode {
		outages = append(outages, findOutages(reads)...)
	}
	for _, fault := range a.Faults {
		if fault.hasAction(actionDisconnect) {
			outages = append(outages, timeSpan{fault.StartMS, fault.EndMS})
		}
	}
	periodMS, isChecked := a.computeProgressMS(), map[int64]bool{}
	for _, outage := range outages {
		for startMS := outage.startMS; startMS+periodMS <= outage.endMS; startMS += int64(a.BlockIntervalMS) {
			interval, period := startMS/int64(a.BlockIntervalMS), timeSpan{startMS, startMS + periodMS}
			if isChecked[interval] || !a.hasWorkingQuorum(period) {
				continue
			}
			isChecked[interval], periods = true, append(periods, period)
		}
	}
	return periods
}

func checkQuorumProgress(a *analysis, p *promiseResult) {
	for _, period := range a.findDegradedPeriods() {
		p.expect(a.getNumberAt(period.endMS) > a.getNumberAt(period.startMS), "no block became final at %d..%d ms, although a quorum of producers and %d%% of the stake worked",
			period.startMS, period.endMS, workingStakePercent)
	}
}

func checkListProgress(a *analysis, p *promiseResult) {
	for _, period := range a.findDegradedPeriods() {
		p.expect(slices.ContainsFunc(a.Lists, func(read ListRead) bool {
			return a.Transfers[read.RequestedID].FirstSentMS > period.startMS && read.EndMS <= period.endMS
		}), "no new transfer got a list at %d..%d ms, although a quorum of producers and %d%% of the stake worked", period.startMS, period.endMS, workingStakePercent)
	}
}

// checkReadyHosts covers each series of consecutive ready polls of a host in which it learned the blocks of a stall timeout.
// It omits the polls of the sweep, which reads no votes.
func checkReadyHosts(a *analysis, p *promiseResult) {
	for node, reads := range a.statusesByNode {
		reads = reads[:sort.Search(len(reads), func(index int) bool { return reads[index].StartMS >= a.SweepStartMS })]
		for start, end := 0, 0; a.Nodes[node].Role == roleChecker && start < len(reads); start = end + 1 {
			for end = start; end < len(reads) && reads[end].Body.Ready; {
				end++
			}
			first, last := reads[start].Body.FinalNumber, reads[max(start, end-1)].Body.FinalNumber
			if int64(last-first)*int64(a.BlockIntervalMS) < a.computeStallMS() {
				continue
			}
			p.expect(slices.ContainsFunc(a.votes, func(v verifiedVote) bool {
				return v.isValid && a.getPool(v.header.number).members[v.checkers[0]].hostName == a.Nodes[node].Name && v.header.number > first && v.header.number <= last
			}), "%s was ready from number %d to %d, and has no vote for those after %[2]d", a.Nodes[node].Name, first, last)
		}
	}
}

// hasWorkingQuorum counts the nodes that were ready at their first poll of period, answered all the others and were not disconnected.
// It uses the stakes of the genesis, which a run's exits reduce evenly.
func (a *analysis) hasWorkingQuorum(period timeSpan) bool {
	checkerCounts := map[string]int{}
	for _, host := range a.Hosts {
		checkerCounts[host.Name] = host.CheckerCount
	}
	producerCount, checkerCount := 0, 0
	for node, reads := range a.statusesByNode {
		first := sort.Search(len(reads), func(index int) bool { return reads[index].EndMS >= period.startMS })
		end := sort.Search(len(reads), func(index int) bool { return reads[index].StartMS > period.endMS })
		if first >= end || !reads[first].Body.Ready || len(findOutages(reads[first:end])) > 0 || a.hasFault(node, period, actionDisconnect) {
			continue
		}
		switch a.Nodes[node].Role {
		case roleProducer:
			producerCount++
		case roleChecker:
			checkerCount += checkerCounts[a.Nodes[node].Name]
		}
	}
	return producerCount >= computeQuorum(len(a.Spec.Producers)) && 100*checkerCount >= workingStakePercent*int(a.CheckerCount)
}

func isTemporaryStatus(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

func checkErrors(a *analysis, p *promiseResult) {
	for _, run := range a.ClientRuns {
		a.notes[fmt.Sprintf("%s_exit_%d", run.Command, run.ExitCode)]++
		p.require(run.ParseError == "", "%s: %s", a.describeRun(run), run.ParseError)
	}
	for _, outcome := range a.Outcomes {
		p.require(outcome.Route != "POST "+routeTransactions || outcome.State != "pending" || outcome.Status == http.StatusAccepted,
			"%s: status %d with a pending transfer", a.describeCall(outcome.Call), outcome.Status)
	}
	for _, call := range a.Calls {
		if call.Status == 0 {
			a.notes["unanswered_requests"]++
			continue
		}
		p.require(call.ParseError == "", "%s: status %d: %s", a.describeCall(call), call.Status, call.ParseError)
		if call.Status < 300 && call.ExpectedCode == "" {
			continue
		}
		isTemporary := isTemporaryStatus(call.Status)
		p.expect(errorStatuses[call.Code] == call.Status && (!isTemporary || call.HasRetryAfter) && (isTemporary || call.ExpectedCode == "" || call.ExpectedCode == call.Code),
			"%s: status %d, code %q, expected code %q, Retry-After: %t", a.describeCall(call), call.Status, call.Code, call.ExpectedCode, call.HasRetryAfter)
	}
}

// checkRecovery tolerates a node that is down at the end only if the faults came from elsewhere.
func checkRecovery(a *analysis, p *promiseResult) {
	for _, fault := range a.Faults {
		p.expect(fault.Error == "", "%s at %d ms: %s", fault.Kind, fault.StartMS, fault.Error)
	}
	p.require(a.lastNumber > a.getNumberAt(a.LoadEndMS), "no block became final after the load ended at number %d", a.lastNumber)
	for _, reads := range a.statusesByNode {
		if len(reads) == 0 || reads[len(reads)-1].Status == 0 && len(a.Faults) == 0 {
			a.notes["unreachable_nodes_at_end"]++
			continue
		}
		last := reads[len(reads)-1]
		p.expect(last.Body.Ready, "%s: not ready at the end: status %d, %q", a.describeCall(last.Call), last.Status, last.Body.Detail)
	}
	for id, sent := range a.Transfers {
		if t := a.sent[id]; slices.Contains([]string{kindDirect, kindListed, kindOverdraft, kindConflicting}, sent.Kind) {
			p.expect(len(a.nonceUsers[senderNonce{t.senderKey, t.nonce}]) > 0, "%s transfer %s was retried from %d ms to the end, and its nonce %d is unused",
				sent.Kind, id, sent.FirstSentMS, t.nonce)
		}
	}
	for number := 2; number < len(a.firstSeenMS) && a.firstSeenMS[number] < a.SweepStartMS; number++ {
		a.notes["max_block_gap_ms"] = max(a.notes["max_block_gap_ms"], int(a.firstSeenMS[number]-a.firstSeenMS[number-1]))
	}
}
