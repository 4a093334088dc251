package chaos

import (
	"errors"
	"fmt"
	"io"

	"github.com/sitarapay/bucketchain/internal/tools/audit"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
)

// Result is the output of a run. Bench and Audit are nil if the run did not get that far.
type Result struct {
	Scenario     string        `json:"scenario"`
	Passed       bool          `json:"passed"`
	Error        string        `json:"error,omitempty"`
	Seed         uint64        `json:"seed"`
	Expectations []Expectation `json:"expectations"`
	Bench        *bench.Result `json:"bench"`
	Audit        *audit.Report `json:"audit"`
	StolenShares StolenShares  `json:"stolen_cpu_shares"`
	// Directory holds the logs, the data and the history. It is empty if it was removed.
	Directory string `json:"directory,omitempty"`
}

// collectFailures returns an error for each failed expectation, wrong answer and violated promise.
func (r *Result) collectFailures() error {
	var failures []error
	for _, expectation := range r.Expectations {
		if !expectation.Passed {
			failures = append(failures, errors.New(expectation.String()))
		}
	}
	if r.Bench != nil {
		failures = append(failures, r.Bench.CheckAnswers())
	}
	if r.Audit != nil {
		for _, promise := range r.Audit.Promises {
			if promise.ViolationCount > 0 {
				failures = append(failures, fmt.Errorf("promise %s has %d violations: %q", promise.Name, promise.ViolationCount, promise.Violations))
			}
		}
	}
	return errors.Join(failures...)
}

func (r *Result) writeText(writer io.Writer) {
	if r.Bench != nil {
		r.Bench.WriteText(writer)
		fmt.Fprintln(writer)
	}
	if r.Audit != nil {
		r.Audit.WriteText(writer)
		fmt.Fprintln(writer)
	}
	fmt.Fprintln(writer, r.StolenShares)
	verdicts := map[bool]string{true: "ok  ", false: "FAIL"}
	for _, expectation := range r.Expectations {
		fmt.Fprintln(writer, verdicts[expectation.Passed], expectation.String())
	}
	fmt.Fprintln(writer, verdicts[r.Passed], r.Scenario)
}
