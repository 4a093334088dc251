package chaos

import (
	"fmt"
	"math"
	"sync"
	"time"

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
