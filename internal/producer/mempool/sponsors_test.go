package mempool

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/protocol"
)

func makeSponsoredTransfer(sender, sponsor int, nonce, fee uint64) protocol.Transfer {
	transfer := makeTransfer(sender, 0, nonce)
	transfer.Fee = fee
	transfer.SetSponsor(makeTransfer(sponsor, 0, 0).Sender)
	return transfer
}

func TestSponsorsBalanceMustCoverAllOfItsPendingFees(t *testing.T) {
	const sponsor, absentSponsor = 9, 99
	c := newChain(NewConfig(100), 4)
	c.setAccount(sponsor, 101, 0)
	c.setAccount(1, 1, 0)
	for _, step := range []struct {
		name     string
		transfer protocol.Transfer
		expected error
	}{
		{"absent sponsor", makeSponsoredTransfer(0, absentSponsor, 0, 1), ErrUnfundedSponsor},
		{"sponsor's own transfer", makeTransfer(sponsor, 0, 0), nil},
		{"sender that could not pay the fee", makeSponsoredTransfer(1, sponsor, 0, 60), nil},
		{"resubmission", makeSponsoredTransfer(1, sponsor, 0, 60), ErrAlreadyPending},
		{"fee above the remainder", makeSponsoredTransfer(2, sponsor, 0, 41), ErrUnfundedSponsor},
		{"fee equal to the remainder", makeSponsoredTransfer(2, sponsor, 0, 40), nil},
	} {
		if err := c.submit(step.transfer); !errors.Is(err, step.expected) {
			t.Errorf("%s: error is %v, expected %v", step.name, err, step.expected)
		}
	}
	if count := len(c.selectNext(10)); count != 3 {
		t.Errorf("%d transfers are selected, expected 3", count)
	}
}

func TestDrainedSponsorsTransfersAreNotSelectedAndThenEvicted(t *testing.T) {
	const sponsor = 9
	c, drain := newChain(NewConfig(100), 4), makeTransfer(sponsor, 0, 0)
	c.setAccount(sponsor, 100, 0)
	drain.Amount = 70
	affordable := makeSponsoredTransfer(1, sponsor, 0, 30)
	for _, transfer := range []protocol.Transfer{affordable, makeSponsoredTransfer(2, sponsor, 0, 70), makeTransfer(2, 0, 1), drain} {
		if err := c.submit(transfer); err != nil {
			t.Fatal(err)
		}
	}
	if selected := c.selectNext(10); len(selected) != 2 || selected[0].Transfer != drain || selected[1].Transfer != affordable {
		t.Errorf("%d transfers are selected, expected the sponsor's own and the one with fee 30", len(selected))
	}
	c.execute(t, []protocol.Transfer{drain}, nil)
	if stats := c.pool.GetStats(); stats.ExecutableCount != 1 || stats.WaitingCount != 1 || stats.EvictedCount != 1 || c.pool.Get(makeEntry(affordable).ID) == nil {
		t.Errorf("statistics are %+v, expected only the transfer with fee 70 to be evicted", stats)
	}
}

func TestSponsorshipIsNotEvictedWhileTheStateIsAheadOfFinalize(t *testing.T) {
	const sponsor = 9
	c := newChain(NewConfig(100), 4)
	c.setAccount(sponsor, 100, 0)
	for sender, fee := range []uint64{40, 60} {
		if err := c.submit(makeSponsoredTransfer(sender, sponsor, 0, fee)); err != nil {
			t.Fatal(err)
		}
	}
	c.setAccount(0, 1, 1)
	c.setAccount(sponsor, 60, 0)
	c.execute(t, nil, nil)
	if stats := c.pool.GetStats(); stats.ExecutableCount != 1 || stats.EvictedCount != 0 {
		t.Errorf("statistics are %+v, expected one executable transfer and no eviction", stats)
	}
}

func TestEverySelectedSponsoredTransferPaysItsWholeFee(t *testing.T) {
	const accountCount = 4
	network, sponsoredCount := newVersion3Network(), 0
	accounts, err := state.Build(0, network.GenesisBlock.Accounts.ListLeaves())
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(60) {
		random, pool := rand.New(rand.NewPCG(seed, 0)), New(NewConfig(100), accounts.NewView(nil), Head{})
		var nonces [accountCount]uint64
		var listed []protocol.Transfer
		for index := range 12 {
			sender, value := random.Uint64N(accountCount), 1+random.Uint64N(protocol.TestAccountBalance/2)
			other := (sender + 1 + random.Uint64N(accountCount-1)) % accountCount
			transfer := network.NewTransfer(sender, other, value, nonces[sender])
			if random.IntN(2) == 0 {
				transfer = network.NewSponsoredTransfer(sender, other, 1, nonces[sender], other, value)
			}
			if index < int(seed%3) {
				listed = append(listed, transfer)
			} else if pool.Add([]*Entry{NewEntry(network.Chain.ID, transfer)}, Local)[0] != nil {
				continue
			}
			nonces[sender]++
		}
		transfers := slices.Clone(listed)
		for _, entry := range pool.Select(ExecuteListed(accounts.NewView(nil), network.Chain.GetEpoch(1), 1, listed), 1, 100) {
			transfers = append(transfers, entry.Transfer)
		}
		block := network.BuildBlock(network.GenesisBlock, transfers...)
		for index := len(listed); index < len(transfers); index++ {
			result, isSponsored := block.Results[index], transfers[index].Kind() == protocol.KindSponsored
			if result == protocol.ResultSkipped || isSponsored && result == protocol.ResultFailed && block.PaidFees[index] != transfers[index].Fee {
				t.Errorf("seed %d: transfer %d is %v without its whole fee", seed, index, result)
			}
			if isSponsored {
				sponsoredCount++
			}
		}
	}
	if sponsoredCount < 60 {
		t.Errorf("%d sponsored transfers are selected, expected at least 60", sponsoredCount)
	}
}

func TestSponsorThatDrainsItselfLosesItsFeeLevelAtOnce(t *testing.T) {
	const sponsor, fee = 9, 1 << 30
	c, drain := newChain(NewConfig(100), 4), makeTransfer(sponsor, 0, 0)
	c.setAccount(sponsor, fee, 0)
	drain.Amount = fee
	for _, transfer := range []protocol.Transfer{makeSponsoredTransfer(1, sponsor, 0, fee), drain} {
		if err := c.submit(transfer); err != nil {
			t.Fatal(err)
		}
	}
	if selectedCount, aheadCount := len(c.selectNext(10)), c.pool.executableCounts.countAhead(fee); selectedCount != 1 || aheadCount != 0 {
		t.Errorf("%d transfers are selected and %d count as backlog for the sponsored fee, expected 1 and 0", selectedCount, aheadCount)
	}
}

// The controller holds each suggested fee for 5 s.
func TestKnownBugBacklogThatItsOwnerInvalidatesRaisesTheSuggestedFee(t *testing.T) {
	const senderCount, sponsor, fee = 90, 99, 1000
	c, drain := newChain(Config{MaxTransferCount: 96}, senderCount), makeTransfer(sponsor, 0, 0)
	c.setAccount(sponsor, senderCount*fee, 0)
	drain.Amount = senderCount * fee
	for sender := range senderCount {
		requireError(t, c.submit(makeSponsoredTransfer(sender, sponsor, 0, fee)), nil)
	}
	suggestedFee := c.pool.GetSuggestedFee()
	var violation error
	if c.submit(drain) == nil && len(c.selectNext(100)) == 1 && suggestedFee > fee {
		violation = errors.New("transfers that pay nothing have raised the suggested fee")
	}
	knownbug.ExpectFailure(t, violation)
}
