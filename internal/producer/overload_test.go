package producer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/service"
	"github.com/sitarapay/bucketchain/internal/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestSmallRequestIsAdmittedWhileBatchesAreRefused(t *testing.T) {
	const batchSize = 2 * service.MaxPriorityBatchSize
	n := newNetwork(t, 1, func(options *testchain.Options) { options.MaxBlockTransactions, options.AccountCount = 32, batchSize })
	n.startAll()
	producer := n.nodes[0].producer
	var batch []protocol.Transfer
	for sender := range uint64(batchSize) {
		batch = append(batch, n.newTransfer(sender, 0, 1))
	}
	_, errs := producer.SubmitTransfers(batch)
	index := slices.IndexFunc(errs, func(err error) bool { return err != nil })
	if index != 3*32 {
		t.Fatalf("first refusal is at index %d, expected 96", index)
	}
	n.checkErrorCode(errs[index], api.CodeOverloaded)
	// A full mempool still recognizes the transfers that it holds.
	_, errs = producer.SubmitTransfers(batch)
	n.check(errs[index-1])
	n.checkErrorCode(errs[index], api.CodeOverloaded)
	id, err := n.submitOne(0, batch[index])
	n.check(err)
	n.waitForReceipts(0, []protocol.Hash{id}, 5*time.Second)
}

func TestResendsOfPendingAndFinalTransfersDoNotCountAsSubmissions(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.startAll()
	producer, batch := n.nodes[0].producer, []protocol.Transfer{n.newTransfer(0, 0, 1), n.newTransfer(1, 0, 1)}
	submitBatch := func(state string, expectedCount int64) []protocol.Hash {
		ids, errs := producer.SubmitTransfers(batch)
		n.check(errors.Join(errs...))
		if count := producer.TakeSubmittedCount(); count != expectedCount {
			t.Errorf("2 %s transfers count as %d submissions, expected %d", state, count, expectedCount)
		}
		return ids
	}
	ids := submitBatch("new", 2)
	submitBatch("pending", 0)
	n.waitForReceipts(0, ids, 5*time.Second)
	submitBatch("final", 0)
}
