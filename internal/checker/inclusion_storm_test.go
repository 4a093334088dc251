package checker_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// Wallets ask hosts for lists during a halt, and disconnect once a producer gives them the receipt.
func TestListsStopSoonAfterAHaltExceptForClientsThatStillWait(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newFullNetwork(t, nil, func(options *testchain.Options) {
			options.HostCount, options.ListAuthorCount, options.MaxListTransactions = 4, 4, 8
		})
		n.isDropped = func(entry envelope) bool { _, isVote := entry.message.(*wire.Vote); return isVote }
		for index := range uint64(320) {
			transfer := n.NewTransfer(index%8, 100, 1, index/8)
			_, errs := n.producers[0].SubmitTransfers([]protocol.Transfer{transfer})
			_, err := n.hosts[index%4].SubmitForInclusion(&transfer, nil, "wallet")
			n.check(errors.Join(errs[0], err))
		}
		// This transfer ranks last. Its client reads only after a notification, as a waiting HTTP request does.
		host, awaited := n.hosts[0], n.NewTransfer(0, 100, 1, 40)
		id, err := host.SubmitForInclusion(&awaited, nil, "wallet")
		n.check(err)
		var transaction service.Transaction
		changed := host.WatchChanges()
		n.scheduler.After(10*time.Second, func() { n.isDropped = nil })
		n.scheduler.RunUntil(14*time.Second, func() bool {
			select {
			case <-changed:
				changed = host.WatchChanges()
				transaction, err = host.GetTransaction(id)
				n.check(err)
			default:
			}
			return false
		})
		n.sent = nil
		n.scheduler.RunFor(4 * time.Second)
		if transaction.Status != api.StatusExecuted {
			t.Errorf("the awaited transfer is %s 4 s after the halt", transaction.Status)
		}
		for _, entry := range n.sent {
			switch entry.message.(type) {
			case *wire.ListForward, *wire.ListProposal:
				t.Fatalf("peer %d sent a %T over 4 s after the halt", entry.sender, entry.message)
			}
		}
	})
}

func TestSingleTransferGetsItsListAndReceiptWithoutAWaitingClient(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newFullNetwork(t, &censorPolicy{}, nil)
		host, transfer := n.hosts[0], n.NewTransfer(3, 4, 7, 0)
		n.isDropped = func(entry envelope) bool { _, isProposal := entry.message.(*wire.ListProposal); return isProposal }
		id, err := host.SubmitForInclusion(&transfer, nil, "wallet")
		n.check(err)
		n.scheduler.RunFor(5 * time.Second)
		n.isDropped = nil
		n.scheduler.RunFor(7 * time.Second)
		if transaction, err := host.GetTransaction(id); transaction.Status != api.StatusExecuted {
			t.Fatalf("the transfer is %q, with error %v", transaction.Status, err)
		}
	})
}

// Late blocks would make released wallets ask for more lists, which keeps the hold enabled.
func TestHoldDelaysNoBlockSoonAfterAStall(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newFullNetwork(t, nil, nil)
		n.settings.AlwaysHold = true
		n.crashHosts(n.hosts...)
		n.startHosts(n.hosts...)
		n.waitForBlocks(4, 8*time.Second)
		n.isDropped = func(entry envelope) bool { _, isVote := entry.message.(*wire.Vote); return isVote }
		n.scheduler.RunFor(5 * time.Second)
		n.isDropped = nil
		n.waitForBlocks(4, 8*time.Second)
		heldSeconds := n.getMetric(n.hosts[0], "hold_seconds_total")
		n.waitForBlocks(6, 8*time.Second)
		if heldSeconds = n.getMetric(n.hosts[0], "hold_seconds_total") - heldSeconds; heldSeconds > 0 {
			t.Fatalf("votes after the fourth block since the stall were held for %.3f s", heldSeconds)
		}
	})
}

func TestBusyHostListsASealedTransferOnlyIfItsClientStays(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newFullNetwork(t, nil, func(options *testchain.Options) {
			options.HostCount, options.ListAuthorCount, options.MaxListTransactions = 4, 4, 8
		})
		host := n.hosts[0]
		submitAll := func(transfers []protocol.Transfer) (lastID protocol.Hash) {
			for index := range transfers {
				id, err := host.SubmitForInclusion(&transfers[index], nil, "wallet")
				n.check(err)
				lastID = id
			}
			return lastID
		}
		var sealed, gapped []protocol.Transfer
		for index := range uint64(64) {
			sealed, gapped = append(sealed, n.NewTransfer(index%8, 100, 1, index/8)), append(gapped, n.NewTransfer(index%8, 100, 1, 1000+index))
		}
		submitAll(gapped)
		_, errs := n.producers[0].SubmitTransfers(sealed)
		n.check(errors.Join(errs...))
		n.scheduler.RunFor(1500 * time.Millisecond)
		awaitedID := submitAll(sealed)
		n.waitUntil(6*time.Second, "the list of the awaited transfer", func() bool { return host.GetInclusionList(awaitedID) != nil })
		for _, entry := range n.sent {
			if message, isProposal := entry.message.(*wire.ListProposal); isProposal {
				if slices.ContainsFunc(message.Proposal.Transfers, func(listed protocol.Transfer) bool { return slices.Contains(sealed[:63], listed) }) {
					t.Fatalf("peer %d proposed a final transfer whose client had left", entry.sender)
				}
			}
		}
	})
}

func TestAuthorsProposeTheMoreOftenTheMoreIsNewAndTheSoonerListsAreCertified(t *testing.T) {
	const duration, step = 2 * time.Second, 50 * time.Millisecond
	for _, test := range []struct {
		name string
		// firstCount transfers arrive at the start, and laterCount in each later step. No list completes.
		firstCount, laterCount, expectedCount int
		// isCongested also drops the acknowledgements, so that no proposal is certified.
		isCongested bool
	}{
		{"repeats", 1, 0, 8, false}, {"new transfers", 1, 1, 16, false}, {"full lists", 80, 80, 32, false},
		{"congested repeats", 1, 0, 4, true}, {"congested new transfers", 1, 1, 6, true}, {"congested full lists", 80, 80, 32, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := newFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) { options.PipelineDepth, options.ListAuthorCount = 2, 16 })
			n.isDropped = func(entry envelope) bool {
				signature, isSignature := entry.message.(*wire.ListSignature)
				return isSignature && (signature.IsConfirmation || test.isCongested)
			}
			nonce, count := uint64(0), test.firstCount
			for range duration / step {
				for range count {
					transfer := n.NewTransfer(nonce%10, 11, 7, nonce/10)
					_, err := n.hosts[nonce%uint64(len(n.hosts))].SubmitForInclusion(&transfer, nil, "wallet")
					n.check(err)
					nonce++
				}
				count = test.laterCount
				n.scheduler.RunFor(step)
			}
			hashes := map[protocol.Hash]bool{}
			for _, entry := range n.sent {
				if message, isProposal := entry.message.(*wire.ListProposal); isProposal {
					hashes[message.Proposal.Hash()] = true
				}
			}
			if len(hashes) < test.expectedCount-2 || len(hashes) > test.expectedCount+2 {
				t.Fatalf("%d proposals in %s, expected about %d", len(hashes), duration, test.expectedCount)
			}
		})
	}
}

// Wallets without a list ask ever more hosts, so the traffic of each must fall while no list forms.
func TestHostSendsFewerForwardsAndDemandsWhileNoProposalIsCertified(t *testing.T) {
	n := newFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) { options.PipelineDepth, options.ListAuthorCount = 2, 16 })
	n.isDropped = func(entry envelope) bool { _, isSignature := entry.message.(*wire.ListSignature); return isSignature }
	host, transfer := n.hosts[0], n.NewTransfer(3, 4, 7, 0)
	_, err := host.SubmitForInclusion(&transfer, nil, "wallet")
	n.check(err)
	n.scheduler.RunFor(3 * time.Second)
	n.sent = nil
	n.scheduler.RunFor(6 * time.Second)
	forwardCount, demandCount := countSent[wire.ListForward](n.network), len(listSent[wire.ListDemand](n.network, host, n.hosts[1].peer))
	if forwardCount == 0 || forwardCount > 6*6 || demandCount != 1 {
		t.Fatalf("the host sent %d forwards and %d demands in 6 s, expected at most 36 and 1", forwardCount, demandCount)
	}
}
