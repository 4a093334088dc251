package checker_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestFirstAttemptReachesTheNextAnchorOnlyIfTheCurrentOneIsOld(t *testing.T) {
	n := newFullNetwork(t, &censorPolicy{}, nil)
	host := n.hosts[0]
	var anchor uint64
	waitForAnchorAge := func(age time.Duration) {
		anchor = host.GetStatus().FinalNumber + 1
		n.waitUntil(2*time.Second, "a new anchor", func() bool { return host.GetStatus().FinalNumber == anchor })
		n.scheduler.RunFor(age)
	}
	waitForAnchorAge(100 * time.Millisecond)
	n.obtainList(host, n.NewTransfer(3, 4, 7, 0), nil)
	for _, entry := range n.sent {
		if forward, isForward := entry.message.(*wire.ListForward); isForward && forward.Anchor != anchor {
			t.Fatalf("a forward has anchor %d, expected only %d", forward.Anchor, anchor)
		}
	}

	// The attempt under the old anchor fails, as it does when its cutoff comes before the second quorum.
	waitForAnchorAge(800 * time.Millisecond)
	n.isDropped = func(entry envelope) bool {
		message, isProposal := entry.message.(*wire.ListProposal)
		return isProposal && message.Proposal.Anchor == anchor
	}
	const maxDelay = 400 * time.Millisecond // below the retry interval of 600 ms
	startTime := n.scheduler.Elapsed()
	n.obtainList(host, n.NewTransfer(5, 6, 7, 0), nil)
	if delay := n.scheduler.Elapsed() - startTime; delay > maxDelay {
		t.Fatalf("the list took %s, expected at most %s", delay, maxDelay)
	}
}
