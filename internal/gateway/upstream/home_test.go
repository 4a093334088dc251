package upstream

import (
	"net/http"
	"slices"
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

func TestNearestReadySourceIsFirstAndAnyRemoteOneSecond(t *testing.T) {
	set := newMeasuredSet(t, 24, 3, 4, 13, 1, 36)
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

func TestSecondSourceIsAtAnotherSite(t *testing.T) {
	set, secondNodes := newMeasuredSet(t, 43, 44, 63, 63, 72, 72, 67, 67), map[*Node]bool{}
	for range 500 {
		nodes := set.RankNodes(false)
		if secondNodes[nodes[1]] = true; len(nodes) != 8 || !slices.Contains(set.nodes[:2], nodes[7]) {
			t.Fatal("the other source at the nearest site is not the last of 8")
		}
	}
	if len(secondNodes) != 6 {
		t.Errorf("%d sources were second, expected the 6 remote ones", len(secondNodes))
	}
}

// A dishonest source can delay its status, and must not thereby become the second source of every batch.
func TestOnlyRemoteSourceIsNotAlwaysSecond(t *testing.T) {
	set, secondNodes := newMeasuredSet(t, 3, 3, 3, 80), map[*Node]bool{}
	for range 200 {
		secondNodes[set.RankNodes(false)[1]] = true
	}
	if len(secondNodes) != 3 {
		t.Errorf("%d sources were second, expected 3", len(secondNodes))
	}
}

func TestFeedsComeFromTheHomeAndFromAnotherSite(t *testing.T) {
	set := newMeasuredSet(t, 3, 3, 24, 24, 36, 36)
	home, neighbor, remote := set.nodes[0], set.nodes[1], set.nodes[2:]
	home.tieBreaker, neighbor.tieBreaker = 0, 1
	for name, test := range map[string]struct {
		feeds, failed, expected []*Node
		kept                    *Node
	}{
		"both at the home's site": {feeds: []*Node{home, neighbor}, expected: remote, kept: home},
		"a former home":           {feeds: []*Node{neighbor, remote[0]}, expected: []*Node{home}, kept: remote[0]},
		"both sites":              {feeds: []*Node{home, remote[3]}, expected: []*Node{nil}},
		"remote sources failed":   {feeds: []*Node{home, neighbor}, failed: remote, expected: []*Node{nil}},
	} {
		startTimes := map[*Node]time.Time{}
		for _, node := range set.nodes {
			if node.feedWatchdog.Store(nil); slices.Contains(test.feeds, node) {
				node.feedWatchdog.Store(time.NewTimer(time.Hour))
			} else if slices.Contains(test.failed, node) {
				startTimes[node] = time.Now().Add(time.Hour)
			}
		}
		if preferred, kept := selectPreferredFeed(set.RankNodes(false), startTimes); !slices.Contains(test.expected, preferred) || kept != test.kept {
			t.Errorf("%s: source %d is preferred and %d kept", name, slices.Index(set.nodes, preferred), slices.Index(set.nodes, kept))
		}
	}
}
