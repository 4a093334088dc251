package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// Their samples are the whole window of each median. journal/stable-leader.md has a fix that was undone.
func TestKnownBugFirstTwoLeadersKeepTheInitialTimeout(t *testing.T) {
	table, _ := newTestTable(50, time.Second)
	table.ObserveValidation(20 * time.Millisecond)
	for index := range 20 {
		leader, delay := wire.Peer(1+index/10), table.GetTimeout()
		table.ObserveSeal(leader, delay)
		table.ObserveProposal(leader, delay)
	}
	var violation error
	if timeout := table.GetTimeout(); timeout != 80*time.Millisecond {
		violation = fmt.Errorf("the timeout is %s after the terms of two slow leaders, expected 80ms", timeout)
	}
	knownbug.ExpectFailure(t, violation)
}
