package producer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func (n *network) checkErrorCode(err error, expected api.ErrorCode) {
	n.t.Helper()
	if apiError := (*api.Error)(nil); !errors.As(err, &apiError) || apiError.Code != expected {
		n.t.Errorf("error is %v, expected the code %s", err, expected)
	}
}

func (n *network) submitOne(index int, transfer protocol.Transfer) (protocol.Hash, error) {
	ids, errs := n.nodes[index].producer.SubmitTransfers([]protocol.Transfer{transfer})
	return ids[0], errs[0]
}

// countMessages counts the messages of type T that are sent from now on.
func countMessages[T any](n *network) *int {
	count, previous := new(int), n.links.Filter
	n.links.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
		if _, matches := message.(*T); matches {
			*count++
		}
		return previous == nil || previous(sender, receiver, message)
	}
	return count
}

// dropMessages drops the messages of type T for which isDropped returns true.
func dropMessages[T any](n *network, isDropped func(sender, receiver wire.Peer, message *T) bool) {
	previous := n.links.Filter
	n.links.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
		typed, matches := message.(*T)
		return (!matches || !isDropped(sender, receiver, typed)) && (previous == nil || previous(sender, receiver, message))
	}
}

func TestTransferBecomesReceiptAndRecipientSpendsIt(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	const newAccount = 1000
	fetchCount, requestCount := countMessages[wire.MissingTransfersRequest](n), countMessages[wire.ProposalBodyRequest](n)
	funding := n.newTransfer(0, newAccount, 50)
	id, err := n.submitOne(0, funding)
	n.check(err)
	n.waitForReceipts(1, []protocol.Hash{id}, 1500*time.Millisecond)
	id, err = n.submitOne(1, n.newTransfer(newAccount, 1, 20))
	n.check(err)
	for index := range n.getProducers() {
		n.waitForReceipts(index, []protocol.Hash{id}, 1500*time.Millisecond)
	}
	account, err := n.nodes[2].producer.GetAccount(testchain.GetAddress(newAccount))
	n.check(err)
	slot, err := n.Chain.VerifyAccountProof(&account.Certificate.Header, &account.Proof)
	n.check(err)
	if slot.Balance != 30 || slot.Nonce != 1 {
		t.Errorf("account is %+v, expected balance 30 and nonce 1", slot)
	}
	if _, err := n.submitOne(3, funding); err != nil {
		t.Errorf("resubmitting a final transfer failed: %v", err)
	}
	if *fetchCount+*requestCount != 0 {
		t.Errorf("%d fetches of transfers and %d of bodies, expected none", *fetchCount, *requestCount)
	}
	n.runFor(time.Second)
	votes, err := n.nodes[0].records.GetVotes(account.Certificate.Header.Height)
	n.check(err)
	if len(votes) != 1 || len(votes[0].Votes) < len(n.Chain.GetGenesisEpoch().Hosts) || votes[0].Roots[n.Chain.GetGenesisEpoch().BucketCount-1] != account.Certificate.Header.StateRoot {
		t.Errorf("recorded votes are %+v, expected every host's with the bucket roots", votes)
	}
	if stages := n.nodes[0].records.ListTimings(2)[0].StagesMS; len(stages) != 6 || stages[api.StageCommit] < stages[api.StageSeal] {
		t.Errorf("stages are %v, expected six in order", stages)
	}
}

func TestRefusalsHaveStableCodes(t *testing.T) {
	n := newNetwork(t, 1, func(options *testchain.Options) { options.MaxBlockTransactions = 10 })
	n.startAll()
	n.waitForReceipts(0, n.submit(0, 1), 2*time.Second)
	n.submit(0, 1)
	forged, expired := n.NewTransfer(2, 1, 1, 0), n.NewTransfer(3, 1, 1, 0)
	forged.Amount, expired.Expiry = 2, 1
	_, unsignedErr := n.submitOne(0, expired)
	n.checkErrorCode(unsignedErr, api.CodeInvalidTransfer)
	expired.Sign(n.Chain.ID, protocol.DeriveTestAccountKey(3))
	for code, transfer := range map[api.ErrorCode]protocol.Transfer{
		api.CodeNonceUsed: n.NewTransfer(0, 5, 7, 0), api.CodeNonceConflict: n.NewTransfer(0, 5, 7, 1),
		api.CodeInvalidTransfer: forged, api.CodeExpired: expired,
	} {
		_, err := n.submitOne(0, transfer)
		n.checkErrorCode(err, code)
	}
	var err error
	for count := 0; err == nil && count < 1000; count++ {
		_, err = n.submitOne(0, n.newTransfer(4, 1, 1))
	}
	n.checkErrorCode(err, api.CodeSenderLimit)
	err = nil
	for sender := uint64(1000); err == nil && sender < 2000; sender++ {
		_, err = n.submitOne(0, n.NewTransfer(sender, 1, 1, 0))
	}
	n.checkErrorCode(err, api.CodeUnknownSender)
	_, err = n.nodes[0].producer.GetTransaction(protocol.Hash{1})
	n.checkErrorCode(err, api.CodeNotFound)
	_, err = n.nodes[0].producer.GetBlock(100)
	n.checkErrorCode(err, api.CodeNotFound)
	_, err = n.nodes[0].producer.ListAccountTransactions(service.HistoryQuery{Cursor: "100-0", Limit: 1})
	n.checkErrorCode(err, api.CodeNotReady)
	_, err = n.nodes[0].producer.ListAccountTransactions(service.HistoryQuery{Cursor: "1-2x", Limit: 1})
	n.checkErrorCode(err, api.CodeBadRequest)
}

func TestAccountHistoryIsPagedNewestFirst(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.startAll()
	var expected, listed []protocol.Hash
	for range 5 {
		ids := n.submit(0, 1)
		n.waitForReceipts(0, ids, 2*time.Second)
		expected = append(ids, expected...)
	}
	for cursor := ""; len(listed) == 0 || cursor != ""; {
		page, err := n.nodes[0].producer.ListAccountTransactions(service.HistoryQuery{Address: testchain.GetAddress(1), Cursor: cursor, Limit: 2})
		n.check(err)
		for _, transaction := range page.Transactions {
			id, err := n.Chain.VerifyTransactionProof(&transaction.Certificate.Header, transaction.Proof)
			n.check(err)
			listed = append(listed, id)
		}
		cursor = page.NextCursor
	}
	if !slices.Equal(listed, expected) {
		t.Errorf("history is %v, expected %v", listed, expected)
	}
	for count, id := range expected {
		transaction, err := n.nodes[0].producer.GetTransaction(id)
		n.check(err)
		page, err := n.nodes[0].producer.ListAccountTransactions(service.HistoryQuery{Address: testchain.GetAddress(1), Limit: 9, After: &transaction.Certificate.Header.Number})
		if n.check(err); len(page.Transactions) != count || page.Account.Certificate.Header.Number != n.nodes[0].producer.GetStatus().FinalNumber {
			t.Errorf("the page after number %d has %d transactions, expected %d and the head's account", transaction.Certificate.Header.Number, len(page.Transactions), count)
		}
	}
}

func TestProposalWorksWithoutForwardedTransfers(t *testing.T) {
	for name, isFull := range map[string]bool{"short IDs": false, "full bodies": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, nil)
			n.settings.FullProposalBodies = isFull
			n.startAll()
			dropMessages(n, func(_, _ wire.Peer, _ *wire.Transfers) bool { return true })
			fetchCount := countMessages[wire.MissingTransfers](n)
			n.waitForReceipts(0, n.submit(2, 10), 5*time.Second)
			if isFull != (*fetchCount == 0) {
				t.Errorf("missing transfers were sent %d times", *fetchCount)
			}
			n.checkGaps(1, 0, 1100*time.Millisecond)
		})
	}
}

func TestAcceptedTransferSurvivesItsProducer(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	ids := n.submit(0, 5)
	n.runFor(20 * time.Millisecond)
	n.wipe(0)
	n.waitForReceipts(1, ids, 2*time.Second)
}

func TestIsolatedProducerServesNoStaleRead(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.links.Partition([]wire.Peer{0}, append(positions.ListProducers(n.Chain)[1:], positions.ListHosts(n.Chain)...))
	n.waitForBlocks(2, 4*time.Second)
	n.runFor(time.Second)
	_, err := n.submitOne(0, n.NewTransfer(0, 1, 1, 0))
	n.checkErrorCode(err, api.CodeNotReady)
	n.requireAgeRule(t)
	n.links.Heal()
	n.waitUntilReady(0, time.Second)

	n.nodes[0].loop.Pause()
	n.waitForBlocks(2, 4*time.Second)
	pausedNumber := n.getFinalNumber()
	n.runFor(maxHeadAge)
	n.checkErrorCode(n.readBalance(0), api.CodeNotReady)
	n.nodes[0].loop.Resume()
	n.waitUntil(time.Second, "a read after the pause", func() bool {
		account, err := n.nodes[0].producer.GetAccount(testchain.GetAddress(0))
		if err == nil && account.Certificate.Header.Number < pausedNumber {
			t.Fatalf("read is of number %d, expected at least %d", account.Certificate.Header.Number, pausedNumber)
		}
		return err == nil
	})
}
