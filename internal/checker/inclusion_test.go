package checker_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// useSmallHosts makes each host verify a minority of the buckets.
func useSmallHosts(options *testchain.Options) { options.CheckerCount, options.BucketCount = 30, 6 }

// obtainList submits transfer to host and returns its verified list, which must arrive within 3 seconds.
func (n *fullNetwork) obtainList(host *hostMachine, transfer protocol.Transfer, funds *service.Account) *protocol.InclusionList {
	n.t.Helper()
	id, err := host.SubmitForInclusion(&transfer, funds, "wallet")
	n.check(err)
	start, changed := n.scheduler.Elapsed(), host.WatchChanges()
	n.waitUntil(3*time.Second, "the inclusion list", func() bool { return host.GetInclusionList(id) != nil })
	list := host.GetInclusionList(id)
	n.t.Logf("listed under anchor %d after %s", list.Anchor, n.scheduler.Elapsed()-start)
	n.check(n.Chain.VerifyInclusionList(list))
	select {
	case <-changed:
	default:
		n.t.Error("watchers were not notified of the list")
	}
	if !slices.Contains(list.Proposal.Transfers, transfer) {
		n.t.Fatal("the list lacks the transfer")
	}
	return list
}

// obtainReceipt returns the first receipt that host serves, which must have the expected result.
func (n *fullNetwork) obtainReceipt(host *hostMachine, transfer protocol.Transfer, expected protocol.Result) *protocol.Receipt {
	n.t.Helper()
	var transaction service.Transaction
	id := transfer.ComputeID(n.Chain.ID)
	n.waitUntil(8*time.Second, "the receipt", func() bool {
		transaction, _ = host.GetTransaction(id)
		return transaction.Proof != nil
	})
	receipt := &protocol.Receipt{Certificate: *transaction.Certificate, Proof: *transaction.Proof}
	provenID, err := n.Chain.VerifyReceipt(receipt)
	n.check(err)
	if provenID != id || receipt.Proof.Result != expected || string(transaction.Status) != expected.String() {
		n.t.Fatalf("the receipt proves %s as %s, expected %s as %s", provenID, receipt.Proof.Result, id, expected)
	}
	return receipt
}

func (n *fullNetwork) obtainAccount(host *hostMachine, index uint64) trie.Slot {
	n.t.Helper()
	var account service.Account
	n.waitUntil(6*time.Second, "the account proof", func() bool {
		account, _ = host.GetAccount(testchain.GetAddress(index))
		return account.Certificate != nil
	})
	n.check(n.Chain.VerifyCertificate(account.Certificate))
	slot, err := n.Chain.VerifyAccountProof(&account.Certificate.Header, &account.Proof)
	n.check(err)
	return slot
}

func TestCensoredTransferIsListedAndLandsByItsDeadline(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		withholdCertificates := func(n *fullNetwork) {
			n.isDropped = func(entry envelope) bool {
				_, isFinal := entry.message.(*wire.Final)
				return isFinal && positions.IsProducer(n.Chain, entry.sender) && !positions.IsProducer(n.Chain, entry.receiver)
			}
		}
		for name, test := range map[string]struct {
			isRushing  bool
			intervalMS uint32
			addFaults  func(*fullNetwork)
		}{
			"honest pace":                   {intervalMS: 1000, addFaults: func(*fullNetwork) {}},
			"rushed":                        {isRushing: true, intervalMS: 1000, addFaults: func(*fullNetwork) {}},
			"rushed at 100 ms":              {isRushing: true, intervalMS: 100, addFaults: func(*fullNetwork) {}},
			"rushed, withheld certificates": {isRushing: true, intervalMS: 1000, addFaults: withholdCertificates},
			"rushed, 80 ms round trip":      {isRushing: true, intervalMS: 1000, addFaults: func(n *fullNetwork) { n.links.MinDelay, n.links.MaxDelay = 40*time.Millisecond, 42*time.Millisecond }},
			"2% loss":                       {intervalMS: 1000, addFaults: func(n *fullNetwork) { n.links.LossRate = 0.02 }},
			"rushed, host cut off from producers": {isRushing: true, intervalMS: 1000, addFaults: func(n *fullNetwork) {
				n.links.Partition(positions.ListProducers(n.Chain), []wire.Peer{n.hosts[0].peer})
			}},
			"rushed, 30% of stake ignores lists": {isRushing: true, intervalMS: 1000, addFaults: func(n *fullNetwork) {
				n.isDropped = func(entry envelope) bool {
					switch entry.message.(type) {
					case *wire.ListForward, *wire.ListProposal, *wire.CertifiedList, *wire.ConfirmationRequest, *wire.ReceiptQuery, *wire.ListDemand:
						return entry.receiver >= n.hosts[7].peer && !positions.IsProducer(n.Chain, entry.sender)
					}
					return false
				}
			}},
		} {
			t.Run(name, func(t *testing.T) {
				n := newFullNetwork(t, &censorPolicy{isRushing: test.isRushing}, func(options *testchain.Options) {
					useSmallHosts(options)
					options.BlockIntervalMS = test.intervalMS
				})
				test.addFaults(n)
				n.waitForBlocks(2, 4*time.Second)
				host, transfer := n.hosts[0], n.NewTransfer(3, 100, 7, 0)
				list := n.obtainList(host, transfer, nil)
				if number := n.obtainReceipt(host, transfer, protocol.ResultExecuted).Certificate.Header.Number; number > list.Deadline() {
					t.Fatalf("the transfer is in number %d, the deadline is %d", number, list.Deadline())
				}
				if sender, recipient := n.obtainAccount(host, 3), n.obtainAccount(host, 100); sender.Nonce != 1 || recipient.Balance != 7 {
					t.Fatalf("the sender is %+v and the recipient %+v", sender, recipient)
				}
			})
		}
	})
}

func TestIgnoredListHaltsFinalityUntilProducersComply(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		policy := &censorPolicy{ignoresLists: true}
		n := newFullNetwork(t, policy, nil)
		transfer := n.NewTransfer(3, 4, 7, 0)
		firstSlot := n.hosts[0].GetStatus().FinalNumber
		list := n.obtainList(n.hosts[0], transfer, nil)
		n.scheduler.RunFor(10 * time.Second)
		if number := n.getFinalNumber(); number >= n.Chain.GetGenesisEpoch().GetListVoteNumber(list.Anchor) || number+1 < n.Chain.GetGenesisEpoch().GetListVoteNumber(firstSlot) || n.hosts[0].GetStatus().Ready {
			t.Fatalf("number %d is final with a list of anchor %d; status %+v", number, list.Anchor, n.hosts[0].GetStatus())
		}
		// Lists need no producer, so they are still issued during the halt.
		second := n.NewTransfer(5, 6, 7, 0)
		n.obtainList(n.hosts[1], second, nil)
		policy.ignoresLists = false
		n.obtainReceipt(n.hosts[0], transfer, protocol.ResultExecuted)
		n.obtainReceipt(n.hosts[1], second, protocol.ResultExecuted)
	})
}

func TestReceiptIsTheExecutedOneWhenTheListedEntryIsSkipped(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newFullNetwork(t, nil, useSmallHosts)
		transfer := n.NewTransfer(3, 4, 7, 0)
		_, errs := n.producers[0].SubmitTransfers([]protocol.Transfer{transfer})
		n.check(errs[0])
		n.waitForBlocks(4, 5*time.Second)
		// The executed result stays hidden until the skipped entry has been final for three lookups.
		n.isDropped = func(entry envelope) bool {
			answer, isAnswer := entry.message.(*wire.ReceiptAnswer)
			return isAnswer && answer.Transactions[0].Result == protocol.ResultExecuted
		}
		var list *protocol.InclusionList
		for _, host := range n.hosts {
			list = n.obtainList(host, transfer, nil)
		}
		n.waitUntil(6*time.Second, "the deadline", func() bool { return n.getFinalNumber() >= list.Deadline() })
		n.scheduler.After(700*time.Millisecond, func() { n.isDropped = nil })
		n.waitUntil(2*time.Second, "every receipt", func() bool {
			count := 0
			for _, host := range n.hosts {
				switch transaction, _ := host.GetTransaction(transfer.ComputeID(n.Chain.ID)); transaction.Status {
				case api.StatusSkipped:
					t.Fatal("a host served the skipped result")
				case api.StatusExecuted:
					count++
				}
			}
			return count == len(n.hosts)
		})
		for _, host := range n.hosts {
			if number := n.obtainReceipt(host, transfer, protocol.ResultExecuted).Certificate.Header.Number; number > list.Anchor {
				t.Fatalf("the receipt is of number %d, expected one before the list", number)
			}
		}
	})
}

func TestTransferThatCannotExecuteGetsAProvableResultAndMayBeListedAgain(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newFullNetwork(t, &censorPolicy{}, nil)
		host := n.hosts[0]
		overdrawn, gap, conflicting := n.NewTransfer(3, 4, 1<<60, 0), n.NewTransfer(5, 6, 1, 1), n.NewTransfer(3, 4, 1, 0)
		n.obtainList(host, overdrawn, nil)
		firstList := n.obtainList(host, gap, nil)
		n.obtainReceipt(host, overdrawn, protocol.ResultFailed)
		n.obtainReceipt(host, gap, protocol.ResultSkipped)
		n.obtainList(host, conflicting, nil)
		n.obtainList(host, n.NewTransfer(5, 6, 1, 0), nil)
		if list := n.obtainList(host, gap, nil); list.Anchor <= firstList.Anchor {
			t.Fatalf("the second list has anchor %d, the first %d", list.Anchor, firstList.Anchor)
		}
		n.obtainReceipt(host, gap, protocol.ResultExecuted)
		n.obtainReceipt(host, conflicting, protocol.ResultSkipped)
	})
}

func TestFundedTransferIsListedDuringAFlood(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		t.Parallel()
		n := startFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) {
			options.HostCount, options.ListAuthorCount, options.MaxListTransactions = 4, 4, 8
		})
		n.settings.MaxPendingTransfers = 64
		n.crashHosts(n.hosts...)
		n.startHosts(n.hosts...)
		n.waitForBlocks(1, 5*time.Second)
		refusedCount := 0
		for index := range uint64(400) {
			junk := n.NewTransfer(1000+index, 0, 1, 0)
			var refusal *api.Error
			if _, err := n.hosts[index%4].SubmitForInclusion(&junk, nil, "wallet"); errors.As(err, &refusal) && refusal.Code == api.CodeOverloaded {
				refusedCount++
			}
		}
		n.scheduler.RunFor(300 * time.Millisecond)
		if backlog := n.getMetric(n.hosts[0], "list_backlog"); refusedCount != 400-4*64 || backlog < 32 || backlog > 64 {
			t.Fatalf("%d submissions were refused and the backlog is %v", refusedCount, backlog)
		}
		transfer := n.NewTransfer(3, 4, 7, 0)
		funds, err := n.producers[0].GetAccount(testchain.GetAddress(3))
		n.check(err)
		n.obtainList(n.hosts[0], transfer, &funds)
		n.obtainReceipt(n.hosts[0], transfer, protocol.ResultExecuted)
	})
}

func TestSubmissionWithBadInputIsRefused(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	transfer, forged := n.NewTransfer(3, 4, 7, 1), n.NewTransfer(3, 4, 7, 1)
	forged.Amount++
	unsigned := n.buildValidBlock()
	unsigned.Certificate.Signature = n.head.Certificate.Signature
	for name, test := range map[string]struct {
		transfer protocol.Transfer
		funds    *service.Account
		code     api.ErrorCode
	}{
		"forged transfer":     {forged, nil, api.CodeInvalidTransfer},
		"another's funds":     {transfer, &service.Account{Certificate: n.head.Certificate, Proof: *n.head.ProveAccount(testchain.GetAddress(4))}, api.CodeBadRequest},
		"invalid certificate": {transfer, &service.Account{Certificate: unsigned.Certificate, Proof: *unsigned.ProveAccount(testchain.GetAddress(3))}, api.CodeBadRequest},
	} {
		var refusal *api.Error
		if _, err := n.hosts[0].SubmitForInclusion(&test.transfer, test.funds, ""); !errors.As(err, &refusal) || refusal.Code != test.code {
			t.Errorf("%s: error is %v, expected %s", name, err, test.code)
		}
	}
}

func TestUnusedListsCostNoMessageAndNoHold(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newFullNetwork(t, nil, func(options *testchain.Options) { options.BlockIntervalMS = 100 })
		n.links.Partition(positions.ListProducers(n.Chain), positions.ListHosts(n.Chain))
		n.scheduler.RunFor(2 * time.Second)
		n.links.Heal()
		n.waitForBlocks(10, 3*time.Second)
		for _, entry := range n.sent {
			switch entry.message.(type) {
			case *wire.ListDemand, *wire.ListForward, *wire.ListProposal, *wire.ListRequest, *wire.ReceiptQuery:
				t.Fatalf("peer %d sent a %T", entry.sender, entry.message)
			}
		}
		for _, host := range n.hosts {
			if held := n.getMetric(host, "hold_seconds_total"); held != 0 {
				t.Fatalf("votes were held for %v s", held)
			}
		}
	})
}

func TestHonestPaceNeverWaitsForTheHoldWhileListsAreInUse(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		for _, intervalMS := range []uint32{100, 1000} {
			t.Run(fmt.Sprint(intervalMS), func(t *testing.T) {
				n := newFullNetwork(t, nil, func(options *testchain.Options) { options.BlockIntervalMS = intervalMS })
				n.obtainList(n.hosts[0], n.NewTransfer(3, 4, 7, 0), nil)
				n.waitForBlocks(8, 9*time.Second)
				for _, host := range n.hosts {
					if held := n.getMetric(host, "hold_seconds_total"); held != 0 {
						t.Fatalf("votes were held for %v s", held)
					}
				}
			})
		}
	})
}

func TestSeedDeterminesEveryMessage(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		t.Parallel()
		run := func() string {
			n := startFullNetwork(t, &censorPolicy{}, useSmallHosts)
			n.links.LossRate = 0.02
			n.wipeHosts(n.hosts[9])
			transfer := n.NewTransfer(3, 4, 7, 0)
			n.obtainList(n.hosts[0], transfer, nil)
			n.obtainReceipt(n.hosts[0], transfer, protocol.ResultExecuted)
			digest := sha256.New()
			for _, entry := range n.sent {
				digest.Write(append(wire.Encode(entry.message), byte(entry.sender), byte(entry.receiver)))
			}
			return fmt.Sprintf("%x", digest.Sum(nil))
		}
		if first, second := run(), run(); first != second {
			t.Fatalf("two runs sent different messages: %s and %s", first, second)
		}
	})
}
