package bucketstore_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// Each host gets one query in turn, and a pause follows each (journal/imposed-work.md).
func TestKnownBugReceiptQueriesOfManyHostsDelayAReceipt(t *testing.T) {
	const dishonestCount = 300
	network, scheduler := testchain.New(testchain.NewOptions()), looptest.NewScheduler(1)
	store, err := bucketstore.Open(network.Chain, storage.NewMemoryDatabase(), bucketstore.Limits{CacheSize: 1 << 20})
	requireSuccess(t, err)
	block, isAnswered := addListingBlock(t, network, store, addBlock(t, network, store, network.GenesisBlock, 1)), false
	e := environment.New(scheduler.NewLoop(), environment.Options{Chain: network.Chain, Self: positions.GetHostPeer(network.Chain, 0), Logger: slog.New(slog.DiscardHandler)})
	server := bucketstore.NewServer(bucketstore.ServerOptions{
		Environment: e, Store: store, NewBudget: budget.NewFactory(e.Loop, e.NewCounter("refused", "")),
		ReadCertificate:      func(uint64) (*protocol.Certificate, error) { return block.Certificate, nil },
		RunAfterVerification: func(answer func()) { answer() },
		OnOwnAnswer:          func(*wire.ReceiptAnswer) { isAnswered = true },
	})
	for host := range dishonestCount {
		server.HandleReceiptQuery(positions.GetHostPeer(network.Chain, 1+host), &wire.ReceiptQuery{IDs: []protocol.Hash{{}}})
	}
	server.HandleReceiptQuery(e.Self, &wire.ReceiptQuery{IDs: protocol.ComputeTransferIDs(network.Chain.ID, []protocol.Transfer{network.NewTransfer(0, 100, 1, 1)})})
	if !scheduler.RunUntil(time.Minute, func() bool { return isAnswered }) {
		t.Fatal("the query has no answer")
	}
	var violation error
	if delay := scheduler.Elapsed(); delay > network.Chain.GetGenesisEpoch().BlockInterval() {
		violation = fmt.Errorf("the answer took %s of simulated time", delay)
	}
	knownbug.ExpectFailure(t, violation)
}
