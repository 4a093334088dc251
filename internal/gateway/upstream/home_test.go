package upstream

import (
	"net/http"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
)

// newMeasuredSet returns a set of ready sources whose feeds stay open. It does not poll them.
func newMeasuredSet(t *testing.T, roundTripsMS ...int) *Set {
	set := newTestSet(t, len(roundTripsMS), feed.StreamPath, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	for index, node := range set.nodes {
		node.status.Store(&api.Status{Role: api.RoleProducer, Ready: true})
		node.roundTrip.Store(int64(time.Duration(roundTripsMS[index]) * time.Millisecond))
	}
	return set
}

func TestNearestReadySourceIsFirstAndAnyOtherSecond(t *testing.T) {
	set := newMeasuredSet(t, 24, 3, 4, 13, 1)
	set.nodes[4].status.Store(&api.Status{Role: api.RoleProducer})
	home, secondNodes := set.RankNodes(false)[0], map[*Node]bool{}
	if home != set.nodes[1] && home != set.nodes[2] {
		t.Fatalf("the first source has a round trip of %s, expected 3 or 4 ms", time.Duration(home.roundTrip.Load()))
	}
	for range 200 {
		nodes := set.RankNodes(false)
		if secondNodes[nodes[1]] = true; nodes[0] != home {
			t.Fatalf("the first source changed from %s to %s", home.URL, nodes[0].URL)
		}
	}
	if len(secondNodes) != 3 {
		t.Errorf("%d sources were second, expected 3", len(secondNodes))
	}
}

func TestSourceThatBecomesTheNearestReplacesAFeed(t *testing.T) {
	set := newMeasuredSet(t, 20, 20, 1)
	nearest := set.nodes[2]
	status := nearest.status.Swap(nil)
	go set.runFeeds(t.Context())
	for deadline := time.Now().Add(10 * set.getFeedTimeout()); nearest.feedWatchdog.Load() == nil; time.Sleep(10 * time.Millisecond) {
		if set.nodes[0].feedWatchdog.Load() != nil && set.nodes[1].feedWatchdog.Load() != nil {
			nearest.status.Store(status)
		}
		for _, peer := range set.ListPeers() {
			set.ReportTimelyBlock(peer)
		}
		if time.Now().After(deadline) {
			t.Fatal("the nearest source has no feed")
		}
	}
}
