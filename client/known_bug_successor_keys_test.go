package client_test

import (
	"errors"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// Only the predecessor's transfers show which keys it has paid, and the search uses no endpoint of another chain.
func TestKnownBugNewStoreOnASuccessorPaysOnlyNewKeys(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.AddBlock(f.NewTransfer(0, 2, 7, 0))
		f.SetHalted(true)
		successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()), &client.MemoryStore{})
		successor.config.Endpoints = append(successor.config.Endpoints, f.Producers[0].URL)
		_, err := successor.openSender(client.SenderOptions{}).Send(successor.ctx, newRequest("order-1", 5))
		if err != nil && !errors.Is(err, client.ErrIncompleteHistory) {
			t.Fatal(err)
		}
		knownbug.ExpectFailure(t, err)
	})
}
