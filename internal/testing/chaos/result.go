package chaos

import (
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/tools/audit"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
)

// Expectation is one measured value with its bounds. Without a bound it is only a measurement.
type Expectation struct {
	Name     string   `json:"name"`
	Measured float64  `json:"measured"`
	Minimum  *float64 `json:"minimum,omitempty"`
	Maximum  *float64 `json:"maximum,omitempty"`
	Passed   bool     `json:"passed"`
}

func (e *Expectation) String() string {
	text := fmt.Sprintf("%s = %v", e.Name, e.Measured)
	switch {
	case e.Minimum != nil && e.Maximum != nil:
		return fmt.Sprintf("%s, expected %v", text, *e.Minimum)
	case e.Minimum != nil:
		return fmt.Sprintf("%s, expected at least %v", text, *e.Minimum)
	case e.Maximum != nil:
		return fmt.Sprintf("%s, expected at most %v", text, *e.Maximum)
	}
	return text
}

// Result is the output of a run. Bench and Audit are nil if the run did not get that far.
type Result struct {
	Scenario     string        `json:"scenario"`
	Passed       bool          `json:"passed"`
	Error        string        `json:"error,omitempty"`
	Seed         uint64        `json:"seed"`
	Expectations []Expectation `json:"expectations"`
	Bench        *bench.Result `json:"bench"`
	Audit        *audit.Report `json:"audit"`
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
	verdicts := map[bool]string{true: "ok  ", false: "FAIL"}
	for _, expectation := range r.Expectations {
		fmt.Fprintln(writer, verdicts[expectation.Passed], expectation.String())
	}
	fmt.Fprintln(writer, verdicts[r.Passed], r.Scenario)
}

// expectationLog collects a run's expectations, and prints each as it is added.
type expectationLog struct {
	PrintProgress func(format string, arguments ...any)

	mutex        sync.Mutex
	expectations []Expectation
}

func (l *expectationLog) addExpectation(name string, measured float64, minimum, maximum *float64) {
	isPassed := (minimum == nil || measured >= *minimum) && (maximum == nil || measured <= *maximum)
	expectation := Expectation{Name: name, Measured: math.Round(measured*10) / 10, Minimum: minimum, Maximum: maximum, Passed: isPassed}
	l.PrintProgress("%s", &expectation)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expectations = append(l.expectations, expectation)
}

// Measure reports a value that has no bound.
func (l *expectationLog) Measure(name string, measured float64) {
	l.addExpectation(name, measured, nil, nil)
}

// ExpectAtMost fails the run, without ending it, if measured exceeds maximum. name ends in its unit.
func (l *expectationLog) ExpectAtMost(name string, measured, maximum float64) {
	l.addExpectation(name, measured, nil, &maximum)
}

// ExpectAtLeast is ExpectAtMost for a minimum.
func (l *expectationLog) ExpectAtLeast(name string, measured, minimum float64) {
	l.addExpectation(name, measured, &minimum, nil)
}

// ExpectCount is ExpectAtMost for an exact count.
func (l *expectationLog) ExpectCount(name string, measured, expected int) {
	bound := float64(expected)
	l.addExpectation(name, float64(measured), &bound, &bound)
}

// ExpectWithin is ExpectAtMost for a duration. It appends "_ms" to name.
func (l *expectationLog) ExpectWithin(name string, measured, maximum time.Duration) {
	l.ExpectAtMost(name+"_ms", bench.ConvertToMS(measured), bench.ConvertToMS(maximum))
}
