package upstream

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
)

const (
	// maxControlConnections covers one upstream's feed, status and requests.
	maxControlConnections = maxActiveRequests + 2
	// maxSubmissionConnections lets a batch start every 2 ms at a round trip of 128 ms. Further batches wait for a connection.
	maxSubmissionConnections = 64
	// busyUpstreamCount upstreams can use all of their connections at once. Most upstreams are hosts, which need one.
	busyUpstreamCount = 8
)

// connectionPool is an HTTP client whose connections to all upstreams share one limit.
type connectionPool struct {
	httpClient *http.Client
	size       int
}

// newConnectionPool returns a pool of reservedCount connections and about sharedCount more, of which one upstream gets at most maxCount.
// Idle connections leave half of the size free, so a dial fails only while several upstreams are slow.
func newConnectionPool(reservedCount, sharedCount, maxCount int) connectionPool {
	sharedCount = min(max(sharedCount, 2*busyUpstreamCount), busyUpstreamCount*maxCount)
	pool := connectionPool{client.NewHTTPClient(), reservedCount + sharedCount}
	transport, slots := pool.httpClient.Transport.(*http.Transport), semaphore.NewWeighted(int64(pool.size))
	transport.MaxConnsPerHost, transport.MaxIdleConns = min(sharedCount/4, maxCount), pool.size/2
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !slots.TryAcquire(1) {
			return nil, fmt.Errorf("all %d connections to upstreams are in use", pool.size)
		}
		connection, err := dial(ctx, network, address)
		if err != nil {
			slots.Release(1)
			return nil, err
		}
		return &pooledConnection{connection, sync.OnceFunc(func() { slots.Release(1) })}, nil
	}
	pool.httpClient.Transport = gatewayTransport{transport}
	return pool
}

type pooledConnection struct {
	net.Conn
	release func()
}

func (c *pooledConnection) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// CountSockets returns the most connections that the set holds at once.
func (s *Set) CountSockets() int { return s.controlPool.size + s.submissionPool.size }

// gatewayTransport sets feed.GatewayHeader in each request.
type gatewayTransport struct{ http.RoundTripper }

func (t gatewayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(feed.GatewayHeader, "1")
	return t.RoundTripper.RoundTrip(request)
}
