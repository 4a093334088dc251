package model

import (
	"flag"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
)

var isDeep = flag.Bool("deep", false, "also run the cases with millions of states")

const maxStateCount = 40_000_000

// emitFunc receives a successor state. describeStep is called only for a trace.
type emitFunc[S any] func(next S, describeStep func() string)

// stateMachine is a model whose methods are safe for concurrent use.
type stateMachine[S comparable] interface {
	expandState(state S, emit emitFunc[S])
	// canonicalizeState sorts interchangeable nodes, which implements symmetry reduction.
	canonicalizeState(state S) S
	// listViolations returns the names of the properties that state violates.
	listViolations(state S) []string
}

// testCase is one configuration of a model.
type testCase[M any] struct {
	name string
	// expectedViolation is empty if every property must hold. Otherwise only that property is checked.
	expectedViolation string
	isDeep            bool
	model             M
}

// checkCases explores each case from initial.
func checkCases[S comparable, M stateMachine[S]](t *testing.T, initial S, cases []testCase[M]) {
	t.Parallel()
	for _, c := range cases {
		checkCase(t, initial, c)
	}
}

func checkCase[S comparable, M stateMachine[S]](t *testing.T, initial S, c testCase[M]) {
	t.Run(c.name, func(t *testing.T) {
		if c.isDeep && !*isDeep {
			t.Skip("requires -deep")
		}
		t.Parallel()
		result := exploreStates(c.model, initial, c.expectedViolation)
		t.Logf("%d states\n%s", result.stateCount, strings.Join(result.trace, "\n"))
		if result.violation != c.expectedViolation {
			t.Errorf("violation is %q, expected %q", result.violation, c.expectedViolation)
		}
	})
}

type searchResult struct {
	violation  string
	trace      []string
	stateCount int
}

// explorer stores 64-bit fingerprints in place of states. A collision hides a state with a probability below 1e-4
// at maxStateCount, and each run has a new seed.
type explorer[S comparable] struct {
	model  stateMachine[S]
	seed   maphash.Seed
	shards [1024]struct {
		sync.Mutex
		parents map[uint64]uint64
	}
}

// exploreStates searches breadth-first for a shortest trace that violates property, or any property if that is empty.
func exploreStates[S comparable](model stateMachine[S], initial S, property string) (result searchResult) {
	e := &explorer[S]{model: model, seed: maphash.MakeSeed()}
	for index := range e.shards {
		e.shards[index].parents = map[uint64]uint64{}
	}
	e.markVisited(e.computeFingerprint(initial), 0)
	for frontier := []S{initial}; len(frontier) > 0; {
		if result.stateCount += len(frontier); result.stateCount > maxStateCount {
			result.violation = fmt.Sprintf("over %d states", maxStateCount)
			return result
		}
		var group sync.WaitGroup
		var mutex sync.Mutex
		var violating S
		var nextFrontiers [][]S
		for chunk := range slices.Chunk(frontier, len(frontier)/runtime.GOMAXPROCS(0)+1) {
			group.Go(func() {
				successors, violation, state := e.expandStates(chunk, property)
				mutex.Lock()
				defer mutex.Unlock()
				if nextFrontiers = append(nextFrontiers, successors); violation != "" {
					result.violation, violating = violation, state
				}
			})
		}
		if group.Wait(); result.violation != "" {
			result.trace = e.buildTrace(initial, violating)
			return result
		}
		frontier = slices.Concat(nextFrontiers...)
	}
	return result
}

// expandStates returns the unvisited successors of states, or the first violation with its state.
func (e *explorer[S]) expandStates(states []S, property string) (successors []S, violation string, violating S) {
	for _, state := range states {
		for _, violation := range e.model.listViolations(state) {
			if property == "" || property == violation {
				return nil, violation, state
			}
		}
		parent := e.computeFingerprint(state)
		e.model.expandState(state, func(next S, _ func() string) {
			if next != state && e.markVisited(e.computeFingerprint(next), parent) {
				successors = append(successors, next)
			}
		})
	}
	return successors, "", violating
}

func (e *explorer[S]) computeFingerprint(state S) uint64 {
	return maphash.Comparable(e.seed, e.model.canonicalizeState(state))
}

// markVisited reports whether fingerprint is new.
func (e *explorer[S]) markVisited(fingerprint, parent uint64) bool {
	shard := &e.shards[fingerprint%uint64(len(e.shards))]
	shard.Lock()
	defer shard.Unlock()
	_, isVisited := shard.parents[fingerprint]
	if !isVisited {
		shard.parents[fingerprint] = parent
	}
	return !isVisited
}

// buildTrace follows the parents of last back to initial, and replays that path.
func (e *explorer[S]) buildTrace(initial, last S) []string {
	var path []uint64
	for fingerprint := e.computeFingerprint(last); fingerprint != e.computeFingerprint(initial); {
		path = slices.Insert(path, 0, fingerprint)
		fingerprint = e.shards[fingerprint%uint64(len(e.shards))].parents[fingerprint]
	}
	trace, state := make([]string, len(path)), initial
	for index, fingerprint := range path {
		e.model.expandState(state, func(next S, describeStep func() string) {
			if e.computeFingerprint(next) == fingerprint {
				state, trace[index] = next, describeStep()
			}
		})
	}
	return trace
}

// counterModel has two interchangeable counters from 0 to 9.
type counterModel struct{ forbidden [2]int }

func (counterModel) expandState(state [2]int, emit emitFunc[[2]int]) {
	for index := range state {
		next := state
		next[index] = (next[index] + 1) % 10
		emit(next, func() string { return fmt.Sprint(max(next[0], next[1]), min(next[0], next[1])) })
	}
}

func (counterModel) canonicalizeState(state [2]int) [2]int {
	return [2]int{max(state[0], state[1]), min(state[0], state[1])}
}

func (m counterModel) listViolations(state [2]int) []string {
	if m.canonicalizeState(state) == m.forbidden {
		return []string{"forbidden"}
	}
	return nil
}

func TestExplorerVisitsEachStateOnceAndFindsAShortestTrace(t *testing.T) {
	model := counterModel{forbidden: [2]int{3, 2}}
	if result := exploreStates(model, [2]int{}, "another property"); result.violation != "" || result.stateCount != 55 {
		t.Errorf("result is %+v, expected 55 states and no violation", result)
	}
	if result := exploreStates(model, [2]int{}, ""); result.violation != "forbidden" || len(result.trace) != 5 || result.trace[4] != "3 2" {
		t.Errorf("result is %+v, expected a violation after 5 steps", result)
	}
}
