package audit

import (
	"fmt"
	"io"
	"slices"
	"sync"
)

// The names of the promises. docs/audit.md says what each one checks.
const (
	PromiseQuorums       = "final_needs_every_quorum"
	PromiseValidBlocks   = "invalid_bucket_never_final"
	PromiseFraudProofs   = "voided_height_has_fraud_proof"
	PromiseSingleChain   = "one_final_chain"
	PromiseNoDoubleVote  = "no_double_vote"
	PromiseInclusion     = "listed_transfer_lands"
	PromiseReceipts      = "saved_only_once_final"
	PromiseDeadTransfers = "dead_transfer_never_executes"
	PromiseBalances      = "balances_match_replay"
	PromiseSupply        = "supply_is_conserved"
	PromiseServedData    = "served_data_verifies"
)

const maxExampleCount = 10

// Promise counts the checks of one promise.
type Promise struct {
	Name           string `json:"name"`
	CheckedCount   int    `json:"checked_count"`
	ViolationCount int    `json:"violation_count"`
	// Violations describes the first few violations.
	Violations []string `json:"violations,omitempty"`
}

// Report is the result of an audit.
type Report struct {
	Promises []Promise `json:"promises"`
	// Error is set if the audit is incomplete.
	Error              string   `json:"error,omitempty"`
	FinalNumber        uint64   `json:"final_number"`
	TransactionCount   int      `json:"transaction_count"`
	VoidedHeights      []uint64 `json:"voided_heights"`
	FraudProofCount    int      `json:"fraud_proof_count"`
	InclusionListCount int      `json:"inclusion_list_count"`
	// PendingListCount is the count of inclusion lists whose deadline is after FinalNumber.
	PendingListCount int `json:"pending_list_count"`
	// VoteHeightCount is the count of heights for which a node served votes.
	VoteHeightCount int `json:"vote_height_count"`
	// DoubleSealHeights holds the heights at which producers sealed more than one header.
	DoubleSealHeights []uint64 `json:"double_seal_heights"`
	// DishonestDoubleVoteCount counts the checkers of Options.DishonestHosts that signed two headers, once per height.
	DishonestDoubleVoteCount int `json:"dishonest_double_vote_count"`
	// ForfeitedBondIDs holds the forfeited bonds of the last final block's table.
	ForfeitedBondIDs     []uint64 `json:"forfeited_bond_ids,omitempty"`
	ReachableNodeCount   int      `json:"reachable_node_count"`
	UnreachableEndpoints []string `json:"unreachable_endpoints"`

	mutex sync.Mutex
	// onViolation may be nil.
	onViolation func(name, description string)
}

func newReport() *Report {
	report := &Report{VoidedHeights: []uint64{}, DoubleSealHeights: []uint64{}, UnreachableEndpoints: []string{}}
	for _, name := range []string{
		PromiseQuorums, PromiseValidBlocks, PromiseFraudProofs, PromiseSingleChain, PromiseNoDoubleVote, PromiseInclusion,
		PromiseReceipts, PromiseDeadTransfers, PromiseBalances, PromiseSupply, PromiseServedData,
	} {
		report.Promises = append(report.Promises, Promise{Name: name})
	}
	return report
}

// GetPromise returns the promise with one of the Promise names.
func (r *Report) GetPromise(name string) *Promise {
	return &r.Promises[slices.IndexFunc(r.Promises, func(promise Promise) bool { return promise.Name == name })]
}

// CountViolations returns the sum over all promises.
func (r *Report) CountViolations() (count int) {
	for _, promise := range r.Promises {
		count += promise.ViolationCount
	}
	return count
}

// WriteText writes the report as a table, with the described violations.
func (r *Report) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d final blocks, %d transactions, %d voided heights, %d nodes reachable, %d unreachable\n",
		r.FinalNumber, r.TransactionCount, len(r.VoidedHeights), r.ReachableNodeCount, len(r.UnreachableEndpoints))
	if r.Error != "" {
		fmt.Fprintln(writer, "The audit is incomplete.")
	}
	fmt.Fprintf(writer, "%-32s %12s %12s\n", "promise", "checked", "violations")
	for _, promise := range r.Promises {
		fmt.Fprintf(writer, "%-32s %12d %12d\n", promise.Name, promise.CheckedCount, promise.ViolationCount)
		for _, violation := range promise.Violations {
			fmt.Fprintf(writer, "    %s\n", violation)
		}
	}
	if len(r.ForfeitedBondIDs) > 0 {
		fmt.Fprintf(writer, "%d bonds have forfeited their stake\n", len(r.ForfeitedBondIDs))
	}
	if r.DishonestDoubleVoteCount > 0 {
		fmt.Fprintf(writer, "%d double votes by hosts that are known to be dishonest\n", r.DishonestDoubleVoteCount)
	}
}

// update calls change with the lock that concurrent checks share.
func (r *Report) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

func (r *Report) addChecks(name string, count int) {
	r.update(func() { r.GetPromise(name).CheckedCount += count })
}

func (r *Report) addViolation(name, format string, arguments ...any) {
	if r.onViolation != nil {
		r.onViolation(name, fmt.Sprintf(format, arguments...))
	}
	r.update(func() {
		promise := r.GetPromise(name)
		if promise.ViolationCount++; promise.ViolationCount <= maxExampleCount {
			promise.Violations = append(promise.Violations, fmt.Sprintf(format, arguments...))
		}
	})
}

// check counts one check, and a violation unless isKept. It returns isKept.
func (r *Report) check(name string, isKept bool, format string, arguments ...any) bool {
	r.addChecks(name, 1)
	if !isKept {
		r.addViolation(name, format, arguments...)
	}
	return isKept
}
