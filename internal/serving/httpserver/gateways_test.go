package httpserver

import (
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
)

func TestOnlyAllowedClientsConnect(t *testing.T) {
	for allowed, isServed := range map[string]bool{" 127.0.0.1": true, "127.0.0.0/8": true, "::ffff:127.0.0.1": true, "192.0.2.0/24": false, "::1": false} {
		f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.AllowedClients = []string{allowed} })
		if err := f.CheckHealth(t.Context()); (err == nil) != isServed {
			t.Errorf("with allowed_clients %q, a request from loopback gave the error %v", allowed, err)
		}
	}
	settings := NewDefaultSettings()
	if settings.AllowedClients = []string{"gateway.example"}; settings.Validate() == nil {
		t.Error("a host name is accepted in allowed_clients")
	}
}

func TestGatewaysGetBoundedFeedsAndOneWorker(t *testing.T) {
	var hub feed.Hub
	var activeCount atomic.Int32
	f := newFixture(t, api.RoleProducer, func(options *Options) {
		options.Feed, options.Settings.MaxGatewayFeeds = &hub, 1
		options.AnswerGateway = func(request wire.Message) (wire.Message, error) {
			if activeCount.Add(1) > 1 {
				t.Error("two requests of gateways run at once")
			}
			runtime.Gosched()
			activeCount.Add(-1)
			return request, nil
		}
	})
	stream := requireValue(f.OpenRoute(t.Context(), http.MethodGet, feed.StreamPath, nil))
	defer stream.Close()
	f.requireFailure(f.send("GET "+feed.StreamPath, ""), api.CodeOverloaded)
	hub.Publish(&wire.FinalRequest{Number: 7})
	request := string(wire.Encode(requireValue(feed.ReadMessage(stream))))
	parallel.Run(8, 8, func(int) {
		if answer := f.send("POST "+feed.RequestPath, request); answer.body != request {
			t.Errorf("the answer is %d %q, expected %q", answer.status, answer.body, request)
		}
	})
	f.requireFailure(f.send("POST "+feed.RequestPath, "junk"), api.CodeBadRequest)
}

func TestFeedNeedsNoResponseMemory(t *testing.T) {
	var hub feed.Hub
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Feed = &hub })
	stream := requireValue(f.OpenRoute(t.Context(), http.MethodGet, feed.StreamPath, nil))
	defer stream.Close()
	if !f.server.responseMemory.tryAcquire(identifyClient("127.0.0.2:1"), responseMemorySize) {
		t.Fatal("response memory is in use, expected none")
	}
	hub.Publish(&wire.SealedBody{EndIndexes: make([]byte, 2*smallBodySize)})
	if _, err := feed.ReadMessage(stream); err != nil {
		t.Errorf("reading the frame failed: %v", err)
	}
}
