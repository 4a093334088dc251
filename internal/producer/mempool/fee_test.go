package mempool

import (
	"math"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func makePayment(sender, recipient int, nonce, amount, fee uint64) protocol.Transfer {
	transfer := makeTransfer(sender, recipient, nonce)
	transfer.Amount, transfer.Fee = amount, fee
	return transfer
}

// admitWithFee submits the next nonce of count senders, one request each, and returns how many are admitted.
func (c *chain) admitWithFee(firstSender, count int, fee uint64) (admittedCount int) {
	for sender := firstSender; sender < firstSender+count; sender++ {
		_, verifiedCount := c.admit(Priority, makeEntry(makePayment(sender, 0, c.accounts[getAddress(sender)].Nonce, 1, fee)))
		admittedCount += verifiedCount
	}
	return admittedCount
}

func TestEmptiedAccountGetsNoTransferIntoABlockAndRaisesNoFee(t *testing.T) {
	c := newChain(NewConfig(1000), 2)
	c.pool.SetBacklog(100, 0)
	c.setAccount(0, 1000, 0)
	requireError(t, c.submit(makePayment(0, 1, 0, 990, 10)), nil)
	var err error
	for nonce := range uint64(5000) {
		err = c.submit(makePayment(0, 1, nonce+1, 1, 1e18))
	}
	requireError(t, err, ErrUnfunded)
	requireCount(t, "fee units", int(c.pool.GetSuggestedFee()), 0)
	requireCount(t, "transfers in the first block", len(c.finalize(t, 1000)), 1)
	requireCount(t, "transfers in the second block", len(c.finalize(t, 1000)), 0)
}

func TestOverdraftThatACreditCoversLeavesNoFeeUnpaid(t *testing.T) {
	c := newChain(NewConfig(1000), 3)
	c.setAccount(0, 1000, 0)
	requireError(t, c.submit(makePayment(1, 0, 0, 11, 10)), nil)
	requireError(t, c.submit(makePayment(0, 2, 0, 1001, 10)), nil)
	requireError(t, c.submit(makePayment(0, 2, 1, 1, 10)), nil)
	requireCount(t, "transfers in the block", len(c.finalize(t, 1000)), 2)
	requireCount(t, "units left", int(c.accounts[getAddress(0)].Balance), 0)
}

func TestRecipientSpendsInTheBlockAfterItsReceipt(t *testing.T) {
	// The spending transfer arrives before this producer has seen the credit's block, during its commit, or after it.
	for arrival := range 3 {
		for _, hasAccount := range []bool{false, true} {
			c, credit := newChain(NewConfig(100), 1), []protocol.Transfer{makePayment(0, 1, 0, 100, 10)}
			if hasAccount {
				c.setAccount(1, 0, 0)
			}
			steps := []func(){func() { c.apply(credit); c.number++ }, func() { c.pool.Finalize(c.getHead(), credit) }}
			for _, step := range slices.Insert(steps, arrival, func() { requireError(t, c.submit(makePayment(1, 0, 0, 90, 10)), nil) }) {
				step()
			}
			requireCount(t, "transfers in the next block", len(c.finalize(t, 100)), 1)
		}
	}
}

func TestSuggestedFeeIsFinalInTheNextBlockWhileAFloodRaisesItsFee(t *testing.T) {
	const blockSize, walletCount, floodCount = 100, 20, 400
	c := newChain(NewConfig(blockSize), 20*floodCount)
	c.pool.SetBacklog(blockSize*5/2, 0)
	requireCount(t, "fee units without congestion", int(c.pool.GetSuggestedFee()), 0)
	for index, floodFee := range []uint64{0, 0, 1, 2, 100, 100, 101, 200, 300, 1e6} {
		c.admitWithFee((index+1)*floodCount, floodCount, floodFee)
		suggestedFee := c.pool.GetSuggestedFee()
		if suggestedFee <= floodFee || suggestedFee > floodFee+floodFee/8+1 {
			t.Fatalf("suggested fee is %d under a flood that pays %d", suggestedFee, floodFee)
		}
		requireCount(t, "wallets admitted at the flood's fee", c.admitWithFee(0, walletCount, floodFee), 0)
		requireCount(t, "wallets admitted at the suggested fee", c.admitWithFee(0, walletCount, suggestedFee), walletCount)
		c.finalize(t, blockSize)
		for wallet := range walletCount {
			requireCount(t, "final transfers of a wallet", int(c.accounts[getAddress(wallet)].Nonce), index+1)
		}
	}
	if stats := c.pool.GetStats(); stats.EvictedCount == 0 || stats.ExecutableCount+blockSize != c.pool.config.getMaxCount() {
		t.Fatalf("stats are %+v, expected evictions from a full pool", stats)
	}
	for range 3 {
		c.finalize(t, blockSize)
	}
	requireCount(t, "fee units after the flood", int(c.pool.GetSuggestedFee()), 0)
}

func TestSuggestedFeeDoesNotOverflow(t *testing.T) {
	c := newChain(NewConfig(100), 0)
	c.pool.SetBacklog(1, 0)
	c.setAccount(0, math.MaxUint64, 0)
	requireError(t, c.submit(makePayment(0, 1, 0, 1, math.MaxUint64-1)), nil)
	if fee := c.pool.GetSuggestedFee(); fee != math.MaxUint64 {
		t.Errorf("suggested fee is %d, expected 2^64-1", fee)
	}
}

func TestHigherFeesEvictTheEndOfALongCheapRun(t *testing.T) {
	c := newChain(NewConfig(100), 1000)
	for nonce := range uint64(200) {
		requireError(t, c.submit(makeTransfer(0, 1, nonce)), nil)
	}
	requireCount(t, "transfers admitted with a higher fee", c.admitWithFee(1, 300, 1), 300)
	if stats := c.pool.GetStats(); stats.WaitingCount > 0 || stats.ExecutableCount > 393 || stats.ExecutableCount < 393-200/16 {
		t.Errorf("stats are %+v, expected no nonce gap and a pool within a sixteenth of the run from its maximum of 393", stats)
	}
}

// Lagging verification lowers the limit for moments, which keeps the pool far below the limit of the other moments.
func TestSuggestedFeeFollowsTheLowestLimitSinceTheLastBlock(t *testing.T) {
	c := newChain(NewConfig(1000), 500)
	c.pool.SetBacklog(500, 0)
	requireCount(t, "admitted transfers", c.admitWithFee(0, 500, 5), 500)
	c.pool.SetBacklog(3000, 0)
	c.finalize(t, 10)
	requireCount(t, "fee units after a low limit", int(c.pool.GetSuggestedFee()), 6)
	c.finalize(t, 10)
	requireCount(t, "fee units one block later", int(c.pool.GetSuggestedFee()), 0)
}
