package gossip

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// Host 2 has the checkers 20 to 29, and is the first host of neither aggregate.
func TestDoubleVoteIsFoundInsideAggregates(t *testing.T) {
	c := newCluster(t, 1, 10)
	first, second := buildConflictingHeaders()
	firstVote, secondVote := keys.Vote(first, nil, 0, []uint32{0, 20}), keys.Vote(second, nil, 0, []uint32{10, 20})
	c.nodes[0].ObserveVerifiedVote(first, &firstVote)
	c.nodes[0].ObserveVerifiedVote(second, &secondVote)
	c.scheduler.RunFor(5 * time.Second)
	c.requireRecordCount(1, wire.KindDoubleVote)
}
