package client_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// offlineTransport fails every request until isOnline is set.
type offlineTransport struct{ isOnline atomic.Bool }

func (t *offlineTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !t.isOnline.Load() {
		return nil, errors.New("the network is unreachable")
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestClientThatOpenedOfflineFindsTheProducerAmongManyHosts(t *testing.T) {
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
}
