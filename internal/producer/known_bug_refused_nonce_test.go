package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// The mempool keeps no record of a refusal, so it admits the sender's later nonces as soon as the backlog has space.
func TestKnownBugAdmittedTransferWaitsBehindARefusedNonce(t *testing.T) {
	const senderCount, targetDelay = 128, 3 * time.Second
	n := newNetwork(t, 1, func(options *testchain.Options) { options.MaxBlockTransactions, options.AccountCount = 32, senderCount })
	n.startAll()
	batch := make([]protocol.Transfer, senderCount)
	for sender := range batch {
		batch[sender] = n.newTransfer(uint64(sender), 0, 1)
	}
	_, errs := n.nodes[0].producer.SubmitTransfers(batch)
	n.checkErrorCode(errs[senderCount-1], api.CodeOverloaded)
	n.waitForBlocks(4, 10*time.Second)
	id, err := n.submitOne(0, n.newTransfer(senderCount-1, 0, 1))
	var violation error
	if err != nil {
		n.checkErrorCode(err, api.CodeOverloaded)
	} else {
		n.runFor(2 * targetDelay)
		if transaction, _ := n.nodes[0].producer.GetTransaction(id); transaction.Proof == nil {
			violation = fmt.Errorf("nonce 1 is %s %s after its admission, expected a refusal or a receipt within %s", transaction.Status, 2*targetDelay, targetDelay)
		}
		_, err = n.submitOne(0, batch[senderCount-1])
		n.check(err)
		n.waitForReceipts(0, []protocol.Hash{id}, targetDelay)
	}
	knownbug.ExpectFailure(t, violation)
}
