package producer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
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
