package checker

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
)

func TestListBacklogWaitsForVerificationWithinItsBounds(t *testing.T) {
	for name, test := range map[string]struct {
		count                           int
		verificationTime, expectedDelay time.Duration
	}{
		"idle":               {2, 0, 0},
		"short verification": {2, 100 * time.Millisecond, 100 * time.Millisecond},
		"long verification":  {2, time.Hour, maxBacklogDelay},
		"full":               {maxBacklogCount, time.Hour, 0},
	} {
		scheduler := looptest.NewScheduler(1)
		backlog := &listBacklog{loop: scheduler.NewLoop(), isVerifying: func() bool { return scheduler.Elapsed() < test.verificationTime }}
		handledCount := 0
		for index := range test.count {
			backlog.add(func() {
				if delay := scheduler.Elapsed(); index != handledCount || delay < test.expectedDelay || delay > test.expectedDelay+backlogPollInterval {
					t.Errorf("%s: message %d ran at index %d after %s, expected %s", name, index, handledCount, delay, test.expectedDelay)
				}
				handledCount++
			})
		}
		if scheduler.RunFor(time.Second); handledCount != test.count {
			t.Errorf("%s: %d of %d messages were handled", name, handledCount, test.count)
		}
	}
}
