// Package upstream connects a gateway to producers, hosts and other gateways, over their HTTP APIs.
//
// Nothing that an upstream states is trusted: its role, name and numbers only suggest whom to ask.
package upstream

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/homes"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A source is a producer or gateway. Hosts are needed only when no source works, and there may be hundreds.
	sourcePollInterval = 500 * time.Millisecond
	hostPollInterval   = 5 * time.Second
	statusTimeout      = 2 * time.Second
	// missingPollInterval separates the requests for the missing ranges of a source that lacks any block.
	missingPollInterval = 2 * time.Second
)

// Node is one upstream.
type Node struct {
	*client.Endpoint
	// Submissions is the same node on other connections.
	Submissions *client.Endpoint
	// SubmissionAnswerCount is incremented by the user of Submissions.
	SubmissionAnswerCount atomic.Uint64
	peer                  wire.Peer
	// status is nil while the node does not answer for this chain.
	status atomic.Pointer[api.Status]
	// roundTrip is the time.Duration that a status takes. tieBreaker is random, and orders equally near nodes.
	roundTrip  atomic.Int64
	tieBreaker uint32
	// sentNumber is the number of the last certificate that the node sent, if that is newer than its status.
	sentNumber atomic.Uint64
	// missing is the node's latest list of the blocks that it lacks, or nil.
	missing  atomic.Pointer[[]wire.BlockRange]
	requests chan *request
	// pending holds the encoding of each request that is queued or in flight.
	pending sync.Map
	// blocksSize counts the bytes that have arrived for the node's last request for blocks.
	blocksSize atomic.Uint64
	// feedWatchdog ends the node's feed, and is nil without one.
	feedWatchdog atomic.Pointer[time.Timer]
}

// Options holds a Set's dependencies.
type Options struct {
	Chain  *protocol.Chain
	URLs   []string
	Loop   eventloop.Loop
	Logger *slog.Logger
	// SharedSocketCount bounds the connections beyond two for each upstream. Zero allows as many as are useful.
	SharedSocketCount int
}

// Set holds a gateway's upstreams, and implements wire.Network. It is safe for concurrent use.
//
// The upstreams have the handles after those of the genesis. A message to a member goes to every upstream
// that claims its name.
type Set struct {
	Options
	// Directory has the handles of the chain's members, the upstreams and the gateway.
	Directory *membership.Directory
	// FinalNumber is stored by the gateway, and selects the block interval of the timeouts.
	FinalNumber atomic.Uint64
	// firstPeer is the handle of nodes[0].
	firstPeer wire.Peer
	// Submissions have their own connections, so that slow ones delay no block.
	controlPool, submissionPool connectionPool

	nodes   []*Node
	handler wire.Handler
	// hasFetchedBlock is set by ReportFetchedBlock, and cleared by runFeeds.
	hasFetchedBlock atomic.Bool
	// download is replaced by each request for a snapshot, which cancels the chunk requests of the last one.
	download atomic.Pointer[downloadScope]
	// blocksDownload is replaced by each request for blocks, which cancels the last one.
	blocksDownload atomic.Pointer[downloadScope]
	// takenProofs holds the time at which an upstream last took each fraud proof.
	takenProofs *lru.Cache[wire.RecordKey, time.Time]
}

// NewSet returns a set that connects once Run is called.
func NewSet(options Options) *Set {
	members := membership.ListGenesisMembers(options.Chain)
	s := &Set{Options: options, firstPeer: wire.Peer(len(members))}
	for range len(options.URLs) + 1 { // Random keys reserve these handles, which later members would otherwise get.
		var key protocol.PublicKey
		_, _ = cryptorand.Read(key[:]) // Read never fails.
		members = append(members, membership.Member{Key: key})
	}
	directory, err := membership.NewDirectory(members)
	if err != nil {
		panic(err) // A node refuses a genesis that repeats a key.
	}
	s.Directory = directory.Bind(options.Chain)
	sharedCount := cmp.Or(options.SharedSocketCount, math.MaxInt) / 2
	s.controlPool, s.submissionPool = newConnectionPool(2*len(options.URLs), sharedCount, maxControlConnections), newConnectionPool(0, sharedCount, maxSubmissionConnections)
	s.download.Store(newDownloadScope())
	s.blocksDownload.Store(newDownloadScope())
	s.takenProofs = verification.NewCache[wire.RecordKey, time.Time](takenProofCount)
	for index, url := range options.URLs {
		s.nodes = append(s.nodes, &Node{
			Endpoint: client.NewEndpoint(url, s.controlPool.httpClient), Submissions: client.NewEndpoint(url, s.submissionPool.httpClient),
			tieBreaker: rand.Uint32(), peer: s.firstPeer + wire.Peer(index), requests: make(chan *request, maxQueuedRequests),
		})
	}
	return s
}

// Run passes the upstreams' messages to handler, on the loop, until ctx is cancelled.
func (s *Set) Run(ctx context.Context, handler wire.Handler) error {
	var group sync.WaitGroup
	s.handler = handler
	for _, node := range s.nodes {
		group.Go(func() { s.pollStatus(ctx, node) })
		group.Go(func() { s.sendRequests(ctx, node) })
	}
	s.runFeeds(ctx)
	group.Wait()
	return nil
}

func (s *Set) pollStatus(ctx context.Context, node *Node) {
	var lastMissingPoll time.Time
	var roundTrip homes.RoundTrip
	for isFailing := false; ctx.Err() == nil; {
		startTime, sentNumber := time.Now(), node.sentNumber.Load()
		requestContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := node.GetStatus(requestContext)
		cancel()
		if err == nil && status.ChainID != s.Chain.ID {
			status, err = nil, fmt.Errorf("it serves chain %s, expected %s", status.ChainID, s.Chain.ID)
		}
		if err == nil {
			roundTrip.AddSample(time.Since(startTime))
			node.roundTrip.Store(int64(roundTrip.GetValue()))
		}
		node.status.Store(status)
		node.sentNumber.CompareAndSwap(sentNumber, 0) // The status is newer, and lower if the node has lost its disk.
		if err != nil && !isFailing && ctx.Err() == nil {
			s.Logger.Warn("an upstream does not answer", "upstream", node.URL, "error", err)
		}
		if err == nil && status.FirstNumber > 1 && time.Since(lastMissingPoll) >= missingPollInterval {
			lastMissingPoll = time.Now()
			s.Send(&wire.Heartbeat{}, node.peer)
		}
		isFailing = err != nil
		interval := sourcePollInterval
		if !isFailing && status.Role == api.RoleChecker {
			interval = hostPollInterval
		}
		timing.Sleep(ctx, interval-time.Since(startTime))
	}
}

// GetSelf returns the gateway's own handle.
func (s *Set) GetSelf() wire.Peer { return s.firstPeer + wire.Peer(len(s.nodes)) }

func (s *Set) getNode(peer wire.Peer) *Node { return s.nodes[peer-s.firstPeer] }

// GetName returns the URL of an upstream.
func (s *Set) GetName(peer wire.Peer) string { return s.getNode(peer).URL }

// GetClaimedMember returns the member whose name an upstream claims, or else the upstream itself.
func (s *Set) GetClaimedMember(peer wire.Peer) wire.Peer {
	status := s.getNode(peer).status.Load()
	for _, member := range slices.Concat(s.Directory.ListProducers(), s.Directory.ListHosts()) {
		if status != nil && s.Directory.GetMember(member).Name == status.Name {
			return member
		}
	}
	return peer
}

// ListPeers returns every upstream.
func (s *Set) ListPeers() (peers []wire.Peer) {
	for _, node := range s.nodes {
		peers = append(peers, node.peer)
	}
	return peers
}

// ListStatuses yields each upstream that answers, with its latest status.
func (s *Set) ListStatuses(yield func(wire.Peer, *api.Status) bool) {
	for _, node := range s.nodes {
		if status := node.status.Load(); status != nil && !yield(node.peer, status) {
			return
		}
	}
}

// GetClaim returns the blocks that an upstream claims to store, or nil unless it is a source that answers.
func (s *Set) GetClaim(peer wire.Peer) *wire.Heartbeat {
	node := s.getNode(peer)
	status := node.status.Load()
	if status == nil || status.Role == api.RoleChecker {
		return nil
	}
	claim := &wire.Heartbeat{FinalNumber: max(status.FinalNumber, node.sentNumber.Load()), Missing: []wire.BlockRange{{Last: max(status.FirstNumber, 1) - 1}}}
	// The status has only the end of the newest missing range, but it is polled more often.
	if missing := node.missing.Load(); missing != nil && (*missing)[len(*missing)-1].Last == claim.Missing[0].Last {
		claim.Missing = *missing
	}
	return claim
}

// RankNodes returns the sources that answer, with the hosts if includesHosts is set. Ready nodes come first, and
// among them producers, so that gateways that list each other do not rely on each other.
// The first of equal nodes is the nearest. The others are in random order, so that no fixed pair can censor a gateway.
// Those at the nearest's site come last, since they fail with it, unless too few are remote to include an honest one.
func (s *Set) RankNodes(includesHosts bool) []*Node {
	var groups [4][]*Node
	for _, index := range rand.Perm(len(s.nodes)) {
		node, rank := s.nodes[index], 0
		status := node.status.Load()
		if status == nil || status.Role == api.RoleChecker && !includesHosts {
			continue
		}
		if status.Role != api.RoleProducer {
			rank++
		}
		if !status.Ready {
			rank += 2
		}
		groups[rank] = append(groups[rank], node)
	}
	for _, group := range groups {
		if len(group) == 0 {
			continue
		}
		index := slices.Index(group, findNearestNode(group))
		group[0], group[index] = group[index], group[0]
		if remote := listRemoteNodes(group[1:], group[0]); len(remote) > s.Chain.GetLatestEpoch().GetFaultLimit() {
			copy(group[1:], append(remote, slices.DeleteFunc(slices.Clone(group[1:]), func(node *Node) bool { return slices.Contains(remote, node) })...))
		}
	}
	return slices.Concat(groups[:]...)
}

// listRemoteNodes returns those of nodes that are clearly farther than home, and so at another site.
func listRemoteNodes(nodes []*Node, home *Node) []*Node {
	roundTrip := time.Duration(home.roundTrip.Load())
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool {
		return time.Duration(node.roundTrip.Load()) <= roundTrip+homes.GetTolerance(roundTrip)
	})
}

func findNearestNode(nodes []*Node) *Node {
	nodes = slices.SortedFunc(slices.Values(nodes), func(first, second *Node) int { return cmp.Compare(first.tieBreaker, second.tieBreaker) })
	return nodes[homes.FindNearest(nodes, func(node *Node) time.Duration { return time.Duration(node.roundTrip.Load()) })]
}
