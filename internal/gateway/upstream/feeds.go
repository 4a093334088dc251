package upstream

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	// feedCount sources push each block, so that one that fails or lags delays nothing.
	feedCount = 2
	// A feed is replaced unless it has supplied a block in time within feedTimeout plus three block intervals.
	feedTimeout = 2 * time.Second
	// feedRetryInterval is the least time between two feeds from one source.
	feedRetryInterval = time.Second
	feedCheckInterval = 50 * time.Millisecond
	// preferredRetryInterval is the time after which a preferred source replaces another feed again, once its own has ended.
	preferredRetryInterval = 30 * time.Second
)

// ReportTimelyBlock records that an upstream has pushed a final block that this gateway had not long committed.
func (s *Set) ReportTimelyBlock(peer wire.Peer) {
	if watchdog := s.getNode(peer).feedWatchdog.Load(); watchdog != nil {
		watchdog.Reset(s.getFeedTimeout())
	}
}

// ReportFetchedBlock records that no feed has supplied a final block in time.
func (s *Set) ReportFetchedBlock() { s.hasFetchedBlock.Store(true) }

// endOldestFeed ends one feed other than that of kept, which may be nil, unless any has started within the feed timeout.
func (s *Set) endOldestFeed(startTimes map[*Node]time.Time, kept *Node) {
	var oldest *time.Timer
	var oldestAge time.Duration
	for node, startTime := range startTimes {
		age := time.Since(startTime)
		if age < s.getFeedTimeout() {
			return
		}
		if watchdog := node.feedWatchdog.Load(); watchdog != nil && node != kept && age > oldestAge {
			oldest, oldestAge = watchdog, age
		}
	}
	if oldest != nil {
		oldest.Reset(0)
	}
}

func (n *Node) hasFeed() bool { return n.feedWatchdog.Load() != nil }

// selectPreferredFeed returns a source that should have a feed and lacks one, or nil. That is the home, or else one at
// another site if none there has a feed. kept is the source whose feed it must not replace, or nil.
func selectPreferredFeed(sources []*Node, startTimes map[*Node]time.Time) (preferred, kept *Node) {
	isDue := func(node *Node) bool {
		return !node.hasFeed() && time.Since(startTimes[node]) >= preferredRetryInterval
	}
	home := sources[0]
	remote := listRemoteNodes(sources, home)
	if index := slices.IndexFunc(remote, (*Node).hasFeed); index >= 0 {
		kept = remote[index]
	}
	switch {
	case isDue(home):
		return home, kept
	case kept == nil && len(remote) > 0 && remote[0] == sources[1] && isDue(remote[0]):
		return remote[0], home
	}
	return nil, nil
}

func (s *Set) getFeedTimeout() time.Duration {
	return feedTimeout + 3*s.Chain.GetHeadInterval(s.FinalNumber.Load())
}

// runFeeds keeps feedCount feeds open until ctx is cancelled. One is from the nearest source, its home, and one
// from another site, so that the loss of a site stops only one. If those have failed, a new one is from the source that has waited longest.
//
// Gateways that feed only each other keep their watchdogs alive with the blocks that one of them has fetched. So a
// gateway that has to fetch blocks replaces a feed, until it has tried every source.
func (s *Set) runFeeds(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(feedCount)
	for startTimes := map[*Node]time.Time{}; ctx.Err() == nil; timing.Sleep(ctx, feedCheckInterval) {
		hasFetchedBlock := s.hasFetchedBlock.Swap(false)
		sources := s.RankNodes(false)
		idle := slices.DeleteFunc(slices.Clone(sources), func(node *Node) bool {
			return node.hasFeed() || time.Since(startTimes[node]) < feedRetryInterval
		})
		if len(idle) == 0 {
			continue
		}
		preferred, kept := selectPreferredFeed(sources, startTimes)
		node := cmp.Or(preferred, slices.MinFunc(idle, func(a, b *Node) int { return startTimes[a].Compare(startTimes[b]) }))
		if group.TryGo(func() error {
			s.Logger.Debug("a feed has ended", "upstream", node.URL, "error", s.readFeed(ctx, node))
			return nil
		}) {
			startTimes[node] = time.Now()
		} else if hasFetchedBlock || preferred != nil {
			s.endOldestFeed(startTimes, kept)
		}
	}
	_ = group.Wait()
}

func (s *Set) readFeed(ctx context.Context, node *Node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	node.feedWatchdog.Store(time.AfterFunc(s.getFeedTimeout(), cancel))
	defer func() { node.feedWatchdog.Swap(nil).Stop() }()
	body, err := node.OpenRoute(ctx, http.MethodGet, feed.StreamPath, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	for {
		message, err := feed.ReadMessage(body)
		if err != nil {
			return err
		}
		s.deliverMessage(ctx, node, message)
	}
}
