package httpserver

import (
	"math"
	"net/http"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestGatewayRateThatOverflowsInBytesStillAnswers(t *testing.T) {
	for _, rate := range []int{math.MaxInt>>19 + 1, math.MaxInt} {
		f := newFixture(t, api.RoleProducer, func(options *Options) {
			options.Feed, options.Settings.GatewayMiBPerSecond = &feed.Hub{}, rate
			options.AnswerGateway = func(request wire.Message) (wire.Message, error) { return request, nil }
		})
		request := string(wire.Encode(&wire.FinalRequest{Number: 7}))
		for range 2 { // The second request needs the worker that the first has released.
			if answer := f.send("POST "+feed.RequestPath, request); answer.status != http.StatusOK || answer.body != request {
				t.Fatalf("with gateway_mib_per_second %d the answer is %d %q, expected %q", rate, answer.status, answer.body, request)
			}
		}
	}
}
