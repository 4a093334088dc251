package client_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// synRetransmissionTimeout is TCP's initial retransmission timeout.
const synRetransmissionTimeout = time.Second

// lostSYNTransport delays the connection of the first submission by synRetransmissionTimeout.
type lostSYNTransport struct{ submissionCount atomic.Int32 }

func (l *lostSYNTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && request.URL.Path == "/v1/transactions" && l.submissionCount.Add(1) == 1 {
		select {
		case <-time.After(synRetransmissionTimeout):
		case <-request.Context().Done():
		}
	}
	return virtualnet.Transport{}.RoundTrip(request)
}

// openRequests.isAllowed blocks an endpoint until the dueTime of its request, even if that request is overdue and unacknowledged.
func TestKnownBugSenderDoesNotRedialItsOnlyEndpointAfterALostSYN(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, transport := newFixture(t), &lostSYNTransport{}
		f.config.Endpoints, f.config.HTTPClient = f.ListURLs()[:1], &http.Client{Transport: transport}
		sender, startTime := f.openSender(client.SenderOptions{}), time.Now()
		_, err := sender.Send(f.ctx, newRequest("order", 5))
		f.requireSuccess(err)
		f.requireReceived(5)
		var violation error
		if duration := time.Since(startTime); duration >= synRetransmissionTimeout {
			violation = fmt.Errorf("the payment took %s with %d submissions, expected less than %s", duration, transport.submissionCount.Load(), synRetransmissionTimeout)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
