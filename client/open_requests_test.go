package client_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

func TestStalledChainHoldsTwoRequestsAndGetsNoResubmission(t *testing.T) {
	for name, expectedCount := range map[string]int{"pending": 2, "refused": 4} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.SetHalted(true)
			f.config.HedgeDelay = 500 * time.Millisecond
			lightClient, log := f.openClient(), &requestLog{}
			testapi.SetBehavior(testapi.RestrictToPaths(log.wrapBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if name == "refused" && !request.URL.Query().Has("stall") {
					testapi.Refuse(api.CodeNotReady)(writer, request, honest)
				} else {
					honest.ServeHTTP(writer, request)
				}
			}), "/v1/transactions"), f.Producers...)
			ctx, cancel := context.WithTimeout(f.ctx, 9*time.Second)
			defer cancel()
			_, _ = lightClient.Deliver(ctx, new(f.NewTransfer(0, 1, 5, 0)), client.DeliveryOptions{})
			if requests := log.listRequests("POST"); len(requests) > expectedCount {
				t.Fatalf("requests are %q, expected %d", requests, expectedCount)
			}
		})
	}
}

// newHungFixture has only producers, which acknowledge the first two submissions and never answer them.
func newHungFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.config.Endpoints = f.ListURLs()[:len(f.Producers)]
	var requestCount atomic.Int64
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if requestCount.Add(1) > 2 {
			honest.ServeHTTP(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body) // acknowledges the request
		<-request.Context().Done()
	}, "/v1/transactions"), f.Producers...)
	// The held requests time out only after 24 s.
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	t.Cleanup(cancel)
	f.ctx = ctx
	return f
}

func TestHeldRequestsAreReplacedOnceBlocksPassTheTransferBy(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newHungFixture(t)
		_, err := f.openClient().Deliver(f.ctx, new(f.NewTransfer(0, 1, 5, 0)), client.DeliveryOptions{})
		f.requireSuccess(err)
	})
}

func TestLongInclusionDelayDoesNotDelayFailoverFromHungProducers(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newHungFixture(t)
		_, err := f.openSender(client.SenderOptions{InclusionDelay: time.Hour}).Send(f.ctx, newRequest("order", 5))
		f.requireSuccess(err)
	})
}
