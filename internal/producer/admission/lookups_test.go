package admission

import (
	"testing"
	"time"
)

func TestLookupsGetABurstAndThenAQuarterOfTheTime(t *testing.T) {
	var budget lookupBudget
	now := time.Hour
	// runLookups asks for lookups of 1 ms for duration, and returns the time that they got.
	runLookups := func(duration time.Duration) (spent time.Duration) {
		for end := now + duration; now < end; {
			if budget.tryRun(func() time.Duration { return now }, func() { now += time.Millisecond }) {
				spent += time.Millisecond
			} else {
				now += time.Millisecond
			}
		}
		return spent
	}
	if spent := runLookups(2 * time.Second); spent != 2*time.Second {
		t.Errorf("the burst got %s, expected 2s", spent)
	}
	runLookups(time.Second)
	if spent := runLookups(8 * time.Second); spent != 2*time.Second {
		t.Errorf("lookups got %s of 8s, expected 2s", spent)
	}
}
