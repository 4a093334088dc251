package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// offlineTransport fails every request until isOnline is set.
type offlineTransport struct{ isOnline atomic.Bool }

func (t *offlineTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !t.isOnline.Load() {
		return nil, errors.New("the network is unreachable")
	}
	return virtualnet.Transport{}.RoundTrip(request)
}

func TestClientThatOpenedOfflineFindsTheProducerAmongManyHosts(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, transport := newFixture(t), &offlineTransport{}
		urls := f.ListURLs()
		f.config.Genesis, f.config.HTTPClient, f.config.Endpoints = f.Genesis.Light(), &http.Client{Transport: transport}, nil
		for range 1000 {
			f.config.Endpoints = append(f.config.Endpoints, urls[len(f.Producers)])
		}
		f.config.Endpoints = append(f.config.Endpoints, urls[0])
		lightClient := f.openClient()
		transport.isOnline.Store(true)
		// Each fork has a new order and no recorded failures. By chance, 10 in a row reach the producer once in 10^12 tries.
		for successCount := 0; successCount < 10; time.Sleep(100 * time.Millisecond) {
			f.requireSuccess(f.ctx.Err())
			if _, err := lightClient.Fork(f.config.HTTPClient).GetAccount(f.ctx, testchain.GetAddress(0)); err == nil {
				successCount++
			} else {
				successCount = 0
			}
		}
	})
}

func TestGetReceiptAsksEveryHost(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		id, urls := f.sendPayment(f.openDevice(), "order", 5).ID, f.ListURLs()[len(f.Producers):]
		receipt, err := f.openClient().GetReceipt(f.ctx, id)
		f.requireSuccess(err)
		testapi.SetBehavior(testapi.RestrictToPaths(testapi.Refuse(api.CodeNotFound), "/v1/transactions"), f.Hosts[0])
		testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			_ = json.NewEncoder(writer).Encode(&api.Transaction{Receipt: receipt.Encode()})
		}, "/v1/transactions"), f.Hosts[1])
		f.config.Endpoints = append(slices.Repeat(urls[:1], 300), urls[1])
		lightClient := f.openClient()
		for range 5 { // each fork has a new order
			_, err := lightClient.Fork(nil).GetReceipt(f.ctx, id)
			f.requireSuccess(err)
		}
	})
}

func TestPreferredEndpointIsAskedFirstWhileItWorks(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, log := newFixture(t), &requestLog{}
		preferred := f.Producers[1]
		f.config.HedgeDelay, f.config.PreferredEndpoints = time.Minute, []string{preferred.URL + "/"}
		base := f.openClient()
		deliverTransfer := func(nonce uint64) {
			_, err := base.Fork(nil).Deliver(f.ctx, new(f.NewTransfer(0, 1, 1, nonce)), client.DeliveryOptions{})
			f.requireSuccess(err)
		}
		testapi.SetBehavior(log.wrapBehavior(nil), f.Producers...)
		for nonce := range uint64(20) {
			deliverTransfer(nonce)
		}
		if requests := slices.Compact(log.listRequests("POST")); len(requests) != 1 || !strings.HasSuffix(requests[0], " "+preferred.Listener.Addr().String()) {
			t.Fatalf("requests are %q, expected all at %s", requests, preferred.URL)
		}
		testapi.SetBehavior(testapi.Refuse(api.CodeNotReady), preferred)
		deliverTransfer(20)
	})
}

func TestPreferredEndpointMustBeAnEndpoint(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.PreferredEndpoints = []string{"http://gateway.invalid"}
		if _, err := client.Open(f.ctx, f.config); err == nil || !strings.Contains(err.Error(), "preferred endpoint 1 of 1") {
			t.Errorf("the error is %v", err)
		}
	})
}
