package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// keptWithdrawalCount is the limit on abandoned transfers of a host of newWithdrawalNetwork.
const keptWithdrawalCount = 8

func newWithdrawalNetwork(t *testing.T) *fullNetwork {
	return newFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) {
		options.HostCount, options.ListAuthorCount, options.MaxListTransactions = 4, 4, 16
	})
}

func (n *fullNetwork) submitToFirstHost(transfer protocol.Transfer, funds *service.Account, client string) protocol.Hash {
	n.t.Helper()
	id, err := n.hosts[0].SubmitForInclusion(&transfer, funds, client)
	n.check(err)
	return id
}

// withdrawTransfers submits count transfers of sender without a proof of funds, whose clients disconnect after delay.
func (n *fullNetwork) withdrawTransfers(sender, count uint64, delay time.Duration) (transfers []protocol.Transfer) {
	var ids []protocol.Hash
	for nonce := range count {
		transfers = append(transfers, n.NewTransfer(sender, 100, 1, nonce))
		ids = append(ids, n.submitToFirstHost(transfers[nonce], nil, "wallet"))
	}
	if delay > 0 {
		n.scheduler.RunFor(delay)
	}
	for _, id := range ids {
		n.hosts[0].WithdrawSubmission(id, "wallet")
	}
	return transfers
}

func (n *fullNetwork) countForwarded(transfers ...protocol.Transfer) (count int) {
	for _, transfer := range transfers {
		if slices.ContainsFunc(n.sent, func(entry envelope) bool {
			forward, isForward := entry.message.(*wire.ListForward)
			return isForward && slices.ContainsFunc(forward.Candidates, func(candidate wire.ListCandidate) bool { return candidate.Transfer == transfer })
		}) {
			count++
		}
	}
	return count
}

// After a stall, wallets ask hosts for lists just before a producer gives them the receipt.
func TestCrowdedHostListsATransferOnlyIfItsClientStays(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newWithdrawalNetwork(t)
		n.withdrawTransfers(0, keptWithdrawalCount+1, 0)
		awaitedID := n.submitToFirstHost(n.NewTransfer(1, 100, 1, 0), nil, "wallet")
		withdrawn := n.withdrawTransfers(2, 4, 900*time.Millisecond)
		n.waitUntil(2*time.Second, "the list of the awaited transfer", func() bool { return n.hosts[0].GetInclusionList(awaitedID) != nil })
		n.scheduler.RunFor(5 * time.Second)
		if count := n.countForwarded(withdrawn...); count > 0 {
			t.Errorf("the host forwarded %d transfers whose clients had disconnected", count)
		}
	})
}

func TestFewWithdrawnTransfersGetTheirLists(t *testing.T) {
	n := newWithdrawalNetwork(t)
	n.withdrawTransfers(0, keptWithdrawalCount+1, 0)
	n.scheduler.RunFor(5 * time.Second)
	for _, transfer := range n.withdrawTransfers(1, keptWithdrawalCount, 0) {
		n.waitUntil(time.Second, "the list", func() bool { return n.hosts[0].GetInclusionList(transfer.ComputeID(n.Chain.ID)) != nil })
	}
}

func TestWithdrawalsWithoutAProofOfFundsDelayNoFundedTransfer(t *testing.T) {
	n := newWithdrawalNetwork(t)
	n.withdrawTransfers(0, keptWithdrawalCount+1, 0)
	funded, genesis := n.NewTransfer(1, 100, 1, 0), n.GenesisBlock
	id := n.submitToFirstHost(funded, &service.Account{Certificate: genesis.Certificate, Proof: *genesis.ProveAccount(testchain.GetAddress(1))}, "wallet")
	n.hosts[0].WithdrawSubmission(id, "wallet")
	n.scheduler.RunFor(200 * time.Millisecond)
	if n.countForwarded(funded) == 0 {
		t.Error("the host has not forwarded the funded transfer after 200 ms")
	}
}

// A censoring producer has seen the transfer, and can submit it too.
func TestClientCannotWithdrawTheTransferOfAnother(t *testing.T) {
	for name, steps := range map[string][]string{
		"other submits first":    {"other", "wallet", "withdraw"},
		"other submits last":     {"wallet", "other", "withdraw"},
		"other withdraws first":  {"other", "withdraw", "wallet", "withdraw"},
		"other has been evicted": {"wallet", "withdraw"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newWithdrawalNetwork(t)
			n.withdrawTransfers(0, keptWithdrawalCount+1, 0)
			transfer := n.NewTransfer(1, 100, 1, 0)
			id := transfer.ComputeID(n.Chain.ID)
			for _, step := range steps {
				if step == "withdraw" {
					n.hosts[0].WithdrawSubmission(id, "other")
				} else {
					n.submitToFirstHost(transfer, nil, step)
				}
			}
			n.waitUntil(3*time.Second, "the list", func() bool { return n.hosts[0].GetInclusionList(id) != nil })
		})
	}
}
