package main

import (
	"fmt"
	"slices"
)

const maxListedViolations = 8

// censorshipPromise applies only to a record with censors.
const censorshipPromise = "censored_transfer_executes"

type promiseResult struct {
	Name           string   `json:"name"`
	CheckedCount   int      `json:"checked_count"`
	ViolationCount int      `json:"violation_count"`
	Violations     []string `json:"violations,omitempty"`
}

// require records a violation unless condition holds. It does not count as a checked item.
func (p *promiseResult) require(condition bool, format string, arguments ...any) {
	if condition {
		return
	}
	if p.ViolationCount++; len(p.Violations) < maxListedViolations {
		p.Violations = append(p.Violations, fmt.Sprintf(format, arguments...))
	}
}

// expect counts one checked item, and records a violation unless condition holds.
func (p *promiseResult) expect(condition bool, format string, arguments ...any) {
	p.CheckedCount++
	p.require(condition, format, arguments...)
}

// promises is the list in README.md.
var promises = []struct {
	name  string
	check func(*analysis, *promiseResult)
}{
	{"every_quorum_signed", checkQuorums},
	{"invalid_bucket_never_final", func(a *analysis, p *promiseResult) { *p = a.replay.buckets }},
	{"voided_height_has_fraud_proof", checkVoidedHeights},
	{"one_final_chain", checkOneChain},
	{"final_never_reverts", checkNoRevert},
	{"child_waits_for_final_parent", checkPipeline},
	{"no_double_vote", checkNoDoubleVote},
	{"listed_transfer_lands", checkLists},
	{censorshipPromise, checkCensorship},
	{"dark_producers_halt_finality", checkDarkProducers},
	{"halt_refuses_new_transfers", checkHaltRefusals},
	{"saved_only_once_final", checkReceipts},
	{"receipt_never_lost", checkReceiptsKept},
	{"no_double_payment", func(a *analysis, p *promiseResult) { *p = a.replay.payments }},
	{"bad_transfer_never_executes", checkBadTransfers},
	{"refusals_are_true", checkRefusals},
	{"balances_match_replay", func(a *analysis, p *promiseResult) { *p = a.replay.balances }},
	{"no_stale_read_as_current", checkFreshness},
	{"errors_are_explicit", checkErrors},
	{"events_resume_in_order", checkEvents},
	{"subscription_misses_nothing", checkSubscriptions},
	{"gateway_keeps_every_block", checkGateways},
	{"order_paid_exactly_once", func(a *analysis, p *promiseResult) { checkOrders(a, p, false) }},
	{"devices_pay_order_once", func(a *analysis, p *promiseResult) { checkOrders(a, p, true) }},
	{"watch_resumes_exactly", checkWatches},
	{"statement_matches_chain", checkStatements},
	{"quorum_keeps_finality", checkQuorumProgress},
	{"quorum_keeps_lists", checkListProgress},
	{exitPromise, checkExits},
	{"ready_host_votes", checkReadyHosts},
	{"network_recovers", checkRecovery},
}

type summary struct {
	Passed       bool            `json:"passed"`
	FinalNumber  uint64          `json:"final_number"`
	RequestCount int             `json:"request_count"`
	Promises     []promiseResult `json:"promises"`
	Notes        map[string]int  `json:"notes"`
	Faults       []Fault         `json:"faults,omitempty"`
}

// checkRecord fails a promise that checked nothing, unless allowUnchecked names it.
func checkRecord(record *Record, allowUnchecked []string) (*summary, error) {
	a, err := analyzeRecord(record)
	if err != nil {
		return nil, err
	}
	s := &summary{Passed: true, FinalNumber: a.lastNumber, RequestCount: len(record.Calls), Notes: a.notes, Faults: record.Faults}
	for _, promise := range promises {
		if promise.name == censorshipPromise && !record.HasCensors || promise.name == exitPromise && len(record.ExitedBonds) == 0 {
			continue
		}
		var result promiseResult
		promise.check(a, &result)
		result.Name = promise.name
		result.require(result.CheckedCount > 0 || slices.Contains(allowUnchecked, promise.name), "the record has nothing to check")
		s.Promises, s.Passed = append(s.Promises, result), s.Passed && result.ViolationCount == 0
	}
	return s, nil
}
