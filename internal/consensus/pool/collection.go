package pool

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// Each time the answers have grown by the pool's stake divided by progressStepCount, the next round is at least
// progressDelay away. A repetition would only add to the work of a collector or a pool that is slow (journal/list-cost.md).
const (
	progressStepCount = 32
	progressDelay     = 150 * time.Millisecond
)

// Backoff is the delay after each round of a request. It doubles from Initial to Max, and PerHost is added for each mesh host of the epoch.
type Backoff struct {
	Initial, Max, PerHost time.Duration
	// Min is the least delay, with that addition.
	Min time.Duration
	// IsExtended lets Messenger.DrawRetryDelay exceed that delay. It is for a query that many nodes make at once.
	IsExtended bool
}

// Query is a request that a pool quorum must answer. Its answers go into a tally: Answers, Signatures or an aggregator of votes.
type Query struct {
	Epoch *membership.Epoch
	// BuildRequest runs once for each transmission, before IsMissing.
	BuildRequest func() wire.Message
	// IsMissing reports whether the tally needs an answer of a host.
	IsMissing func(host int) bool
	// CountStake, if not nil, returns the stake of the verified answers. No round starts while that grows quickly.
	CountStake func() int
	// StartTime is when the first round is due, on the clock whose values Poll receives.
	StartTime time.Duration
	Backoff   Backoff
	// MaxLeafCount, if positive, bounds the leaves of one round. Each round then continues where the last one ended.
	// It is for answers that no mesh host adds up (journal/queries-of-every-leaf.md).
	MaxLeafCount int
}

// Collection repeats a query to the hosts whose answer is missing. It has no timer, so it ends when its owner stops calling Poll.
type Collection struct {
	messenger       *Messenger
	query           Query
	nextTime, delay time.Duration
	// firstTime is that of the first round.
	firstTime  time.Duration
	roundCount int
	// nextHost is the index at which the next round starts to count leaves.
	nextHost int
	// progressStake is the result of Query.CountStake at the latest round or postponement.
	progressStake int
}

// CollectQuorum returns the collection of query. It sends nothing before Poll.
func (m *Messenger) CollectQuorum(query Query) *Collection {
	return &Collection{messenger: m, query: query, nextTime: query.StartTime}
}

// IsDue reports whether Poll would start a round at now.
func (c *Collection) IsDue(now time.Duration) bool { return now >= c.nextTime }

// Poll starts a round if one is due at now.
func (c *Collection) Poll(now time.Duration) {
	if c.postponeDuringProgress(now); !c.IsDue(now) {
		return
	}
	backoff := c.query.Backoff
	c.delay = min(max(2*c.delay, backoff.Initial), backoff.Max)
	if c.roundCount == 0 {
		c.firstTime = now
	}
	c.nextTime = now + c.delay
	if backoff.IsExtended {
		c.nextTime = now + c.messenger.DrawRetryDelay(now-c.firstTime, c.delay)
	}
	for _, peer := range c.query.Epoch.HostPeers {
		if !c.messenger.topology.Overlay.IsLeaf(peer) {
			c.nextTime += backoff.PerHost
		}
	}
	c.nextTime = max(c.nextTime, now+backoff.Min)
	c.roundCount++
	request := c.query.BuildRequest()
	c.messenger.Broadcast(c.query.Epoch, request, c.selectHosts())
	if c.query.CountStake != nil {
		c.progressStake = c.query.CountStake()
	}
}

func (c *Collection) postponeDuringProgress(now time.Duration) {
	if c.query.CountStake == nil || c.roundCount == 0 {
		return
	}
	if stake := c.query.CountStake(); (stake-c.progressStake)*progressStepCount >= int(c.query.Epoch.CheckerCount) {
		c.progressStake, c.nextTime = stake, max(c.nextTime, now+progressDelay)
	}
}

// selectHosts returns the predicate of a round's recipients: the missing mesh hosts, and the next MaxLeafCount missing leaves.
func (c *Collection) selectHosts() func(host int) bool {
	if c.query.MaxLeafCount <= 0 {
		return c.query.IsMissing
	}
	peers, overlay := c.query.Epoch.HostPeers, c.messenger.topology.Overlay
	isSelected, firstHost, leafCount := make([]bool, len(peers)), c.nextHost, 0
	for offset := range peers {
		host := (firstHost + offset) % len(peers)
		isLeaf := overlay.IsLeaf(peers[host])
		if isSelected[host] = (!isLeaf || leafCount < c.query.MaxLeafCount) && c.query.IsMissing(host); isSelected[host] && isLeaf {
			leafCount, c.nextHost = leafCount+1, host+1
		}
	}
	return func(host int) bool { return isSelected[host] }
}

// ResendRequest repeats the request outside the rounds to a peer that has connected, if its answer is missing.
func (c *Collection) ResendRequest(peer wire.Peer) {
	if host := c.query.Epoch.GetHostIndex(peer); host >= 0 {
		if request := c.query.BuildRequest(); c.query.IsMissing(host) {
			c.messenger.SendOrDeliver(request, peer)
		}
	}
}

// GetRoundCount returns the count of the rounds that Poll has started.
func (c *Collection) GetRoundCount() int { return c.roundCount }
