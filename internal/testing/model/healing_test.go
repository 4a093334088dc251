package model

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

const doubleSeal = "double seal"

// stepFunc receives a successor state. In action, # stands for actor and $ for subject.
type stepFunc[S any] func(next S, action string, actor int, subject string)

// healingModel is a model that is also checked for deadlock: a state from which no execution completes after healing.
// Healing ends the faults, silences the dishonest nodes and drops every message that no honest node can resend.
type healingModel[S comparable] interface {
	getInitialState() S
	// emitSteps must have no cycle among healed states.
	emitSteps(state S, emit stepFunc[S])
	canonicalizeState(state S) S
	listViolations(state S) []string
	healState(state S) S
	isComplete(healed S) bool
}

// deadlockChecker turns a healingModel into a stateMachine.
type deadlockChecker[S comparable] struct {
	healingModel[S]
	isEnabled bool
	// completions caches canComplete by state.
	completions sync.Map
}

func checkHealingCases[S comparable, M healingModel[S]](t *testing.T, cases []testCase[M]) {
	t.Parallel()
	for _, c := range cases {
		checker := &deadlockChecker[S]{healingModel: c.model, isEnabled: c.expectedViolation == "" || c.expectedViolation == deadlock}
		checkCase(t, c.model.getInitialState(), testCase[*deadlockChecker[S]]{c.name, c.expectedViolation, c.isDeep, checker})
	}
}

func (c *deadlockChecker[S]) expandState(state S, emit emitFunc[S]) {
	c.emitSteps(state, func(next S, action string, actor int, subject string) {
		emit(next, func() string { return strings.NewReplacer("#", fmt.Sprint(actor), "$", subject).Replace(action) })
	})
}

func (c *deadlockChecker[S]) listViolations(state S) []string {
	violations := c.healingModel.listViolations(state)
	if c.isEnabled && !c.canComplete(c.healState(state)) {
		violations = append(violations, deadlock)
	}
	return violations
}

func (c *deadlockChecker[S]) canComplete(healed S) bool {
	healed = c.canonicalizeState(healed)
	if cached, isCached := c.completions.Load(healed); isCached {
		return cached.(bool)
	}
	result := c.isComplete(healed)
	c.emitSteps(healed, func(next S, _ string, _ int, _ string) { result = result || next != healed && c.canComplete(next) })
	c.completions.Store(healed, result)
	return result
}

func getQuorum(nodeCount int) int { return 2*nodeCount/3 + 1 }

func countMatches[T any](elements []T, isMatch func(T) bool) (count int) {
	for _, element := range elements {
		if isMatch(element) {
			count++
		}
	}
	return count
}
