package pool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/protocol"
)

// timerCountingLoop counts the timers of its node, and runs none.
type timerCountingLoop struct {
	eventloop.Loop
	timerCount int
}

func (l *timerCountingLoop) After(time.Duration, func()) func() {
	l.timerCount++
	return func() {}
}

// Only the rounds of each collector are limited. The expiry timer of a round retains the request's bitmap of hosts.
func TestKnownBugRoundsOfManyCollectorsFillTheMemoryOfASummingHost(t *testing.T) {
	const poolSize, collectorCount, requestCount, maxRetainedSize = 20_000, 6000, 32, 64 << 20
	loop := &timerCountingLoop{Loop: looptest.NewScheduler(1).NewLoop()}
	pinned, epoch := newPinnedHost(poolSize, loop)
	loop.timerCount = 0
	// The requests share one bitmap here, whereas each decoded request has its own.
	hosts := protocol.NewBitmap(poolSize)
	for _, collector := range epoch.HostPeers[poolSize-collectorCount:] {
		for index := range byte(requestCount) {
			pinned.HandleSumMessage(collector, &wire.SumRequest{Subject: protocol.Hash{index}, Route: membership.UplinkCount - 1, Hosts: hosts})
		}
	}
	var violation error
	if size := loop.timerCount * len(hosts); size > maxRetainedSize {
		violation = fmt.Errorf("%d collectors have %d rounds with %d bytes of bitmaps, expected at most %d bytes", collectorCount, loop.timerCount, size, maxRetainedSize)
	}
	knownbug.ExpectFailure(t, violation)
}
