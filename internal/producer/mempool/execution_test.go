package mempool

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// randomAccountCount is the count of accounts in drawAnyTransfer. The last two start without an account.
const randomAccountCount = 7

func (c *chain) drawAnyTransfer(random *rand.Rand) protocol.Transfer {
	pickValue := func(values ...uint64) uint64 { return values[random.IntN(len(values))] }
	sender := random.IntN(randomAccountCount)
	transfer := makeTransfer(sender, random.IntN(randomAccountCount), c.accounts[getAddress(sender)].Nonce+pickValue(0, 0, 0, 1, 1, 2, 3, 50))
	transfer.Amount, transfer.Fee = pickValue(1, 1, 20, 90, 500), pickValue(0, 1, 1, 10, 40, 100, 500)
	transfer.Expiry = pickValue(math.MaxUint64, math.MaxUint64, math.MaxUint64, c.number+1, c.number+2)
	switch random.IntN(10) {
	case 0, 1, 2, 3:
		transfer.SetSponsor(makeTransfer((sender+1+random.IntN(randomAccountCount-1))%randomAccountCount, 0, 0).Sender)
	case 4:
		transfer.SetDeposit(protocol.Deposit{})
	}
	return transfer
}

// executeBlock applies listed and the selection after it under the rules of epoch. Each selected transfer must use its
// nonce and pay its whole fee.
func (c *chain) executeBlock(t *testing.T, pool *Pool, epoch *protocol.Epoch, limit int, listed []protocol.Transfer) []protocol.Transfer {
	c.number++
	transfers := slices.Clone(listed)
	for _, entry := range pool.Select(ExecuteListed(c, epoch, c.number, listed), c.number, limit) {
		transfers = append(transfers, entry.Transfer)
	}
	plan, addresses := epoch.NewExecutionPlan(transfers), map[trie.Key]protocol.Address{}
	for account := range randomAccountCount {
		addresses[getAddress(account).TrieKey()] = getAddress(account)
	}
	slots := make([]trie.Slot, len(plan.Keys))
	for index, key := range plan.Keys {
		slots[index] = c.accounts[addresses[key]]
	}
	results, paidFees := plan.Execute(slots, c.number)
	for index, key := range plan.Keys {
		if address, isKnown := addresses[key]; isKnown {
			c.accounts[address] = slots[index]
		}
	}
	for index := len(listed); index < len(transfers); index++ {
		if result := results[index]; result == protocol.ResultSkipped || result == protocol.ResultFailed && paidFees[index] != transfers[index].Fee {
			t.Fatalf("selected transfer %d of block %d is %v without its whole fee: %+v", index, c.number, result, transfers[index])
		}
	}
	return transfers
}

func requireExecutableTransfersSelected(t *testing.T, c *chain) {
	selected := c.selectNext(math.MaxInt32)
	for _, summary := range c.pool.summaries {
		for _, entry := range summary.queue.entries {
			if entry.isExecutable && !slices.Contains(selected, entry.Entry) {
				t.Fatalf("block %d has room, but does not select the executable transfer %+v", c.number+1, entry.Transfer)
			}
		}
	}
}

func TestEverySelectionExecutesAndEveryExecutableTransferIsSelected(t *testing.T) {
	epoch, sponsoredCount := newVersion3Network().Chain.GetEpoch(1), 0
	var seed uint64
	defer func() { t.Logf("last seed: %d", seed) }()
	for seed = range 1500 {
		random, c := rand.New(rand.NewPCG(seed, 0)), newChain(Config{MaxTransferCount: 24 << (seed % 3), PipelineDepth: seed % 2}, 0)
		c.intervalMS = 20_000
		for account := range randomAccountCount - 2 {
			c.setAccount(account, 100*random.Uint64N(4), 0)
		}
		for range 8 {
			for range random.IntN(12) {
				entries := make([]*Entry, 1+random.IntN(3))
				for index := range entries {
					entries[index] = makeEntry(c.drawAnyTransfer(random))
				}
				c.pool.Add(entries, Origin(random.IntN(int(originCount))))
				requireExecutableTransfersSelected(t, c)
			}
			listed := make([]protocol.Transfer, random.IntN(4))
			for index := range listed {
				listed[index] = c.drawAnyTransfer(random)
			}
			transfers := c.executeBlock(t, c.pool, epoch, []int{2, 100, 100}[random.IntN(3)], listed)
			// A child is selected before Finalize, as while its parent is in flight, and is discarded.
			c.clone().executeBlock(t, c.pool, epoch, 100, []protocol.Transfer{c.drawAnyTransfer(random)})
			c.pool.Finalize(c.getHead(), transfers)
			requireExecutableTransfersSelected(t, c)
			sponsoredCount += len(appendSponsors(nil, transfers[len(listed):]))
		}
	}
	if sponsoredCount < 1500 {
		t.Errorf("%d sponsored transfers are selected, expected at least one for each seed", sponsoredCount)
	}
}

func TestCreditFundsNoTransferThatSpendsASponsorsFees(t *testing.T) {
	const sponsor = 1
	c, own, credit := newChain(NewConfig(100), 4), makeTransfer(sponsor, 0, 0), makeTransfer(2, sponsor, 0)
	c.setAccount(sponsor, 100, 0)
	own.Amount, own.Fee, credit.Amount = 50, 150, 100
	for _, transfer := range []protocol.Transfer{own, credit, makeSponsoredTransfer(3, sponsor, 0, 100)} {
		requireError(t, c.submit(transfer), nil)
	}
	requireCount(t, "selected transfers", len(c.executeBlock(t, c.pool, newVersion3Network().Chain.GetEpoch(1), 100, nil)), 2)
}

func TestTransfersThatOnlyBlocksInFlightCanExecuteRaiseNoFee(t *testing.T) {
	const senderCount, fee = 90, 1000
	for expiry, expected := range map[uint64]uint64{2: 1, 3: 1024} {
		c := newChain(Config{MaxTransferCount: 96, PipelineDepth: 2}, senderCount)
		for sender := range senderCount {
			transfer := makeTransfer(sender, 0, 0)
			transfer.Fee, transfer.Expiry = fee, expiry
			requireError(t, c.submit(transfer), nil)
		}
		if actual := c.pool.GetSuggestedFee(); actual != expected {
			t.Errorf("suggested fee is %d with expiry %d, expected %d", actual, expiry, expected)
		}
	}
}

func TestPoolFollowsANewConfig(t *testing.T) {
	c := newChain(Config{MaxTransferCount: 96}, 2000)
	c.admitSenders(Local, 0, 1000)
	c.pool.SetConfig(Config{MaxTransferCount: 3000})
	c.admitSenders(Local, 0, 1000)
	requireCount(t, "recipients after the rise", c.countRecipients(), 1000)
	c.pool.SetConfig(Config{MaxTransferCount: 96})
	requireError(t, c.submit(makeTransfer(1000, 0, 0)), ErrFull)
	requireCount(t, "selected transfers after the fall", len(c.finalize(t, 2000)), 1000)
	requireCount(t, "remaining recipients", c.countRecipients(), 0)
}
