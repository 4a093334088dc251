package upstream

import (
	"net/http"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
)

const (
	// maxControlConnections covers one upstream's feed, status and requests.
	maxControlConnections = maxActiveRequests + 2
	// maxSubmissionConnections lets a batch start every 2 ms at a round trip of 128 ms. Further batches wait for a connection.
	maxSubmissionConnections = 64
	minConnections           = 4
)

// connectionLimits apply to each upstream. Submissions have their own connections, so that slow ones delay no block.
type connectionLimits struct{ control, submission int }

// divideConnections divides about maxSocketCount connections among upstreamCount upstreams. Zero means no limit.
func divideConnections(maxSocketCount, upstreamCount int) connectionLimits {
	if maxSocketCount == 0 {
		return connectionLimits{maxControlConnections, maxSubmissionConnections}
	}
	count := max(maxSocketCount/max(upstreamCount, 1), minConnections)
	control := min(max(count/2, minConnections-1), maxControlConnections)
	return connectionLimits{control, min(count-control, maxSubmissionConnections)}
}

// CountSockets returns the most connections that the set holds at once.
func (s *Set) CountSockets() int { return len(s.nodes) * (s.limits.control + s.limits.submission) }

// newHTTPClient returns a client with at most connectionCount connections to each upstream.
func newHTTPClient(connectionCount int) *http.Client {
	httpClient := client.NewHTTPClient()
	httpClient.Transport.(*http.Transport).MaxConnsPerHost = connectionCount
	httpClient.Transport = gatewayTransport{httpClient.Transport}
	return httpClient
}

// gatewayTransport sets feed.GatewayHeader in each request.
type gatewayTransport struct{ http.RoundTripper }

func (t gatewayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(feed.GatewayHeader, "1")
	return t.RoundTripper.RoundTrip(request)
}
