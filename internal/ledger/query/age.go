package query

import (
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// journal/head-age-rule.md derives both constants.
const (
	// headAgeMargin is twice the time from a timestamp to its certificate on a loaded chain across regions.
	headAgeMargin = 3 * time.Second
	// maxHeadWait is how long after a head has become stale a read waits for the next one, as during a leader change on such a chain.
	maxHeadWait = 4 * time.Second
)

// AgeGuard refuses reads whose head is older than one block interval plus headAgeMargin. A node cannot tell a halt from
// its own isolation, so it never claims that its head is the latest final block.
type AgeGuard struct {
	chain *protocol.Chain
	loop  eventloop.Loop
	head  atomic.Pointer[servedHead]
}

// servedHead is immutable.
type servedHead struct {
	number    uint64
	timestamp time.Time
	// arrivalTime is a value of Loop.Elapsed.
	arrivalTime time.Duration
	// next is closed once another head is served.
	next chan struct{}
}

// NewAgeGuard returns a guard that refuses every read until ObserveHead is called.
func NewAgeGuard(chain *protocol.Chain, loop eventloop.Loop) *AgeGuard {
	g := &AgeGuard{chain: chain, loop: loop}
	g.head.Store(&servedHead{next: make(chan struct{})})
	return g
}

// ObserveHead takes the header whose state is served, any number of times. It runs on the loop.
func (g *AgeGuard) ObserveHead(header *protocol.Header) {
	previous, timestamp := g.head.Load(), time.UnixMilli(int64(header.TimestampMS))
	if header.Number != previous.number || !timestamp.Equal(previous.timestamp) {
		g.head.Store(&servedHead{header.Number, timestamp, g.loop.Elapsed(), make(chan struct{})})
		close(previous.next)
	}
}

// CheckAge returns a *service.StaleError if the head is too old. It is safe for concurrent use.
func (g *AgeGuard) CheckAge() error {
	head := g.head.Load()
	maxAge := g.chain.GetHeadInterval(head.number) + headAgeMargin
	// The second term keeps a timestamp in the future, or a clock that is behind, from extending the limit.
	age := max(g.loop.Now().Sub(head.timestamp), g.loop.Elapsed()-head.arrivalTime)
	if age <= maxAge {
		return nil
	}
	return &service.StaleError{
		Refusal: api.NewError(api.CodeNotReady, "number %d is %s old, and the limit is %s: finality is stalled, this node is cut off, or a clock is wrong",
			head.number, age.Round(100*time.Millisecond), maxAge),
		NextHead: head.next, WaitTimeout: maxAge + maxHeadWait - age,
	}
}
