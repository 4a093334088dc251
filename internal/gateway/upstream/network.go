package upstream

import (
	"bytes"
	"context"
	"io"
	"iter"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// maxActiveRequests and maxQueuedRequests apply to each upstream. Further requests are dropped.
	maxActiveRequests = 16
	maxQueuedRequests = 128
	requestTimeout    = 40 * time.Second
	// blocksTimeout exceeds the longest wait of a blocksync.Syncer.
	blocksTimeout = 5 * time.Minute
	// maxAnswerSize bounds every answer but wire.Blocks.
	maxAnswerSize = 10 << 20
	// maxChunkAttempts bounds the requests for one snapshot chunk. Behind a load balancer, only the node that sent the
	// manifest has that snapshot, and the others give an empty answer.
	maxChunkAttempts = 64
)

// downloadScope ends with one download of a snapshot or of blocks.
type downloadScope struct {
	context.Context
	cancel context.CancelFunc
}

func newDownloadScope() *downloadScope {
	ctx, cancel := context.WithCancel(context.Background())
	return &downloadScope{ctx, cancel}
}

// resolvePeer yields the upstreams that receive the messages to peer.
func (s *Set) resolvePeer(peer wire.Peer) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		isMember := s.Directory.IsAdmitted(peer)
		for other, status := range s.ListStatuses {
			if (other == peer || isMember && status.Name == s.Directory.GetMember(peer).Name) && !yield(s.getNode(other)) {
				return
			}
		}
	}
}

// IsConnected implements wire.Network.
func (s *Set) IsConnected(peer wire.Peer) bool {
	for range s.resolvePeer(peer) {
		return true
	}
	return false
}

// request is a message to an upstream. scope cancels it, and is nil if nothing supersedes it.
type request struct {
	message wire.Message
	encoded []byte
	scope   *downloadScope
}

// pendingKey is equal for requests of which one is in flight at an upstream.
type pendingKey struct {
	encoded string
	scope   *downloadScope
}

func (r *request) getKey() pendingKey { return pendingKey{string(r.encoded), r.scope} }

// startRequest cancels the requests that message supersedes.
func (s *Set) startRequest(message wire.Message) *request {
	var scope *downloadScope
	switch message.(type) {
	case *wire.SnapshotRequest:
		scope = newDownloadScope()
		s.download.Swap(scope).cancel()
	case *wire.SnapshotChunkRequest:
		scope = s.download.Load()
	case *wire.BlocksRequest:
		scope = newDownloadScope()
		s.blocksDownload.Swap(scope).cancel()
	}
	return &request{message, wire.Encode(message), scope}
}

// Send implements wire.Network. It drops any message that is not a request, because upstreams only answer.
// It also drops a request for a large answer while an equal one is in flight at that upstream.
func (s *Set) Send(message wire.Message, peers ...wire.Peer) {
	switch message.(type) {
	case *wire.Final, *wire.Void, *wire.GossipRecord:
		return
	}
	queued := s.startRequest(message)
	for _, peer := range peers {
		for node := range s.resolvePeer(peer) {
			if hasLargeAnswer(message) {
				if _, isPending := node.pending.LoadOrStore(queued.getKey(), nil); isPending {
					continue
				}
			}
			select {
			case node.requests <- queued:
			default:
				node.pending.Delete(queued.getKey())
			}
		}
	}
}

// hasLargeAnswer is false for requests whose repetition costs little, and replaces a stalled connection sooner.
func hasLargeAnswer(message wire.Message) bool {
	switch message.(type) {
	case *wire.SnapshotChunkRequest, *wire.StoredBucketsRequest, *wire.EpochProofsRequest, *wire.EpochStateRequest, *wire.ListRequest:
		return true
	}
	return false
}

// GetArrivedSize implements wire.ArrivalReporter, for wire.Blocks.
func (s *Set) GetArrivedSize(peer wire.Peer, message wire.Message) (size uint64) {
	if _, isBlocks := message.(*wire.Blocks); isBlocks {
		for node := range s.resolvePeer(peer) {
			size += node.blocksSize.Load()
		}
	}
	return size
}

// byteCounter adds the size of each write to its value.
type byteCounter struct{ *atomic.Uint64 }

func (c byteCounter) Write(data []byte) (int, error) {
	c.Add(uint64(len(data)))
	return len(data), nil
}

func (s *Set) sendRequests(ctx context.Context, node *Node) {
	var group errgroup.Group
	group.SetLimit(maxActiveRequests)
	for {
		select {
		case request := <-node.requests:
			group.Go(func() error {
				if err := s.sendRequest(ctx, node, request); err != nil {
					s.Logger.Debug("a request to an upstream failed", "upstream", node.URL, "error", err)
				}
				return nil
			})
		case <-ctx.Done():
			_ = group.Wait()
			return
		}
	}
}

func (s *Set) sendRequest(ctx context.Context, node *Node, request *request) error {
	defer node.pending.Delete(request.getKey())
	sizeLimit, attemptCount, timeout, observer := int64(maxAnswerSize), 1, requestTimeout, io.Discard
	switch request.message.(type) {
	case *wire.BlocksRequest:
		sizeLimit, timeout, observer = feed.MaxMessageSize, blocksTimeout, byteCounter{&node.blocksSize}
		defer node.blocksSize.Store(0)
	case *wire.SnapshotChunkRequest:
		attemptCount = maxChunkAttempts
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if request.scope != nil {
		defer context.AfterFunc(request.scope, cancel)()
	}
	var data []byte
	var err error
	for ; attemptCount > 0 && len(data) == 0 && err == nil; attemptCount-- {
		data, err = readRoute(ctx, node.Endpoint, http.MethodPost, feed.RequestPath, request.encoded, sizeLimit, observer)
	}
	if err != nil || len(data) == 0 {
		return err
	}
	answer, err := wire.Decode(data)
	if err == nil {
		s.deliverMessage(ctx, node, answer)
	}
	return err
}

// readRoute returns the response's body, truncated to sizeLimit bytes. It also writes each part to observer as it arrives.
func readRoute(ctx context.Context, endpoint *client.Endpoint, method, route string, request []byte, sizeLimit int64, observer io.Writer) ([]byte, error) {
	body, err := endpoint.OpenRoute(ctx, method, route, bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.TeeReader(io.LimitReader(body, sizeLimit), observer))
}

// deliverMessage waits for the handler, so that an upstream cannot fill the loop's queue.
func (s *Set) deliverMessage(ctx context.Context, node *Node, message wire.Message) {
	switch message := message.(type) {
	case *wire.Final:
		node.sentNumber.Store(message.Certificate.Header.Number)
	case *wire.Heartbeat:
		if len(message.Missing) > 0 {
			node.missing.Store(&message.Missing)
		}
		return
	}
	done := make(chan struct{})
	s.Loop.Post(func() {
		s.handler.HandleMessage(node.peer, message)
		close(done)
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}
