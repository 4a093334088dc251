package upstream

import (
	"bytes"
	"context"
	"io"
	"iter"
	"net/http"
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
	// requestTimeout exceeds the longest wait of a blocksync.Syncer.
	requestTimeout = 40 * time.Second
	// maxAnswerSize bounds every answer but wire.Blocks.
	maxAnswerSize = 10 << 20
	// maxChunkAttempts bounds the requests for one snapshot chunk. Behind a load balancer, only the node that sent the
	// manifest has that snapshot, and the others give an empty answer.
	maxChunkAttempts = 64
)

// downloadScope ends with one snapshot download.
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

// Send implements wire.Network. It drops any message that is not a request, because upstreams only answer.
func (s *Set) Send(message wire.Message, peers ...wire.Peer) {
	switch message.(type) {
	case *wire.Final, *wire.Void, *wire.GossipRecord:
		return
	case *wire.SnapshotRequest:
		s.download.Swap(newDownloadScope()).cancel()
	}
	for _, peer := range peers {
		for node := range s.resolvePeer(peer) {
			select {
			case node.requests <- message:
			default:
			}
		}
	}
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

func (s *Set) sendRequest(ctx context.Context, node *Node, request wire.Message) error {
	sizeLimit, attemptCount := int64(maxAnswerSize), 1
	switch request.(type) {
	case *wire.BlocksRequest:
		sizeLimit = feed.MaxMessageSize
	case *wire.SnapshotChunkRequest:
		attemptCount = maxChunkAttempts
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.download.Load(), cancel)()
	}
	var data []byte
	var err error
	for ; attemptCount > 0 && len(data) == 0 && err == nil; attemptCount-- {
		data, err = readRoute(ctx, node.Endpoint, http.MethodPost, feed.RequestPath, wire.Encode(request), sizeLimit, io.Discard)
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
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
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
