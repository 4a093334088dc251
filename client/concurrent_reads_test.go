package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// blockingStore blocks the first read after isArmed is set, until release is closed.
type blockingStore struct {
	client.MemoryStore
	isArmed          atomic.Bool
	blocked, release chan struct{}
}

func (s *blockingStore) Load(key string) ([]byte, error) {
	if s.isArmed.Swap(false) {
		close(s.blocked)
		<-s.release
	}
	return s.MemoryStore.Load(key)
}

func TestSlowReadOfTheStoreDelaysNoOtherCallOnTheSameBlock(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, store := newFixture(t), &blockingStore{blocked: make(chan struct{}), release: make(chan struct{})}
		f.SetHalted(true)
		f.config.Store = store
		lightClient, results := f.openClient(), make(chan error, 2)
		refreshCertificate := func() {
			_, err := lightClient.RefreshLatestCertificate(f.ctx)
			results <- err
		}
		for range 2 {
			refreshCertificate()
			f.requireSuccess(<-results)
		}
		store.isArmed.Store(true)
		defer close(store.release)
		go refreshCertificate()
		<-store.blocked
		go refreshCertificate()
		ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
		defer cancel()
		select {
		case err := <-results:
			f.requireSuccess(err)
		case <-ctx.Done():
			t.Fatal("the second call waits for the first call's read of the store")
		}
	})
}
