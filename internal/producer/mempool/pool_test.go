package mempool

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error %v, expected %v", err, expected)
	}
}

func countBySender(entries []*Entry, sender int) int {
	count := 0
	for _, entry := range entries {
		if entry.Sender == getAddress(sender) {
			count++
		}
	}
	return count
}

func TestEachRefusalHasItsTypedError(t *testing.T) {
	c := newChain(NewConfig(100), 2)
	requireError(t, c.submit(makeTransfer(0, 1, 0)), nil)
	requireError(t, c.submit(makeTransfer(0, 1, 0)), ErrAlreadyPending)
	requireError(t, c.submit(makeTransfer(0, 0, 0)), ErrNonceConflict)
	c.finalize(t, 100)
	requireError(t, c.submit(makeTransfer(0, 1, 0)), ErrNonceUsed)
	expiring := makeTransfer(0, 1, 1)
	expiring.Expiry = 1
	requireError(t, c.submit(expiring), ErrExpired)
	expiring.Expiry = 2
	requireError(t, c.submit(expiring), nil)
}

func TestLookUpsFindPendingTransfersOnly(t *testing.T) {
	c := newChain(NewConfig(100), 2)
	pending, other := makeEntry(makeTransfer(0, 1, 0)), makeEntry(makeTransfer(1, 0, 0))
	c.pool.Add([]*Entry{pending}, Forwarded)
	found := c.pool.GetByShortIDs([]uint64{other.ShortID, pending.ShortID})
	if found[0] != nil || found[1] != pending || c.pool.Get(pending.ID) != pending {
		t.Fatalf("found %v, expected only the pending entry", found)
	}
	c.finalize(t, 1)
	if c.pool.Get(pending.ID) != nil || c.pool.GetByShortIDs([]uint64{pending.ShortID})[0] != nil {
		t.Fatal("a final transfer is still found")
	}
}

func TestLookUpByIDDoesNotWaitForAWriter(t *testing.T) {
	c, pending := newChain(NewConfig(100), 2), makeEntry(makeTransfer(0, 1, 0))
	c.pool.Add([]*Entry{pending}, Local)
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	found := make(chan *Entry, 1)
	go func() { found <- c.pool.Get(pending.ID) }()
	select {
	case entry := <-found:
		if entry != pending {
			t.Fatalf("found %v, expected the pending entry", entry)
		}
	case <-time.After(time.Minute):
		t.Fatal("Get waits for the pool's lock")
	}
}

func TestListLocalReturnsEachSubmittedTransferOnceWithExecutableOnesFirst(t *testing.T) {
	c := newChain(NewConfig(100), 3)
	waiting, promoted, first := makeTransfer(0, 1, 5), makeTransfer(1, 0, 1), makeTransfer(1, 0, 0)
	c.pool.Add([]*Entry{makeEntry(waiting), makeEntry(promoted)}, Local)
	c.pool.Add([]*Entry{makeEntry(makeTransfer(2, 0, 0)), makeEntry(makeTransfer(2, 0, 7))}, Forwarded)
	c.pool.Add([]*Entry{makeEntry(first)}, Priority)
	expected := []protocol.Transfer{first, promoted, waiting}
	for limit := range 5 {
		if actual := c.pool.ListLocal(limit); !slices.Equal(actual, expected[:min(limit, len(expected))]) {
			t.Errorf("limit %d returned %+v, expected a prefix of %+v", limit, actual, expected)
		}
	}
}

func TestHotSenderFillsABlockAndStarvesNobody(t *testing.T) {
	const blockSize = 1000
	c := newChain(NewConfig(blockSize), 500)
	var err error
	for nonce := range uint64(5000) {
		err = c.submit(makeTransfer(0, 1, nonce))
	}
	requireError(t, err, ErrSenderLimit)
	requireError(t, c.submit(makeTransfer(0, 1, 100_000)), NonceGapError{ExpectedNonce: 2000})
	if count := len(c.selectNext(blockSize)); count != blockSize {
		t.Fatalf("the hot sender fills %d of %d", count, blockSize)
	}
	for sender := 1; sender < 500; sender++ {
		requireError(t, c.submit(makeTransfer(sender, 0, 0)), nil)
	}
	if count := countBySender(c.finalize(t, blockSize), 0); count != blockSize-499 {
		t.Fatalf("the hot sender got %d slots, expected all that the 499 others leave", count)
	}
}

func TestAdmittedRunIsFinalPromptlyUnderOverloadByManySenders(t *testing.T) {
	const blockSize = 100
	c := newChain(NewConfig(blockSize), 10_000)
	for nonce := range uint64(blockSize) {
		requireError(t, c.submit(makeTransfer(0, 1, nonce)), nil)
	}
	sender := 1
	for range 4 {
		for c.submit(makeTransfer(sender, 0, 0)) == nil {
			sender++
		}
		requireError(t, c.submit(makeTransfer(sender, 0, 0)), ErrFull)
		c.finalize(t, blockSize)
	}
	if nonce := c.accounts[getAddress(0)].Nonce; nonce != blockSize {
		t.Fatalf("%d of %d transfers are final after 4 blocks", nonce, blockSize)
	}
}

func TestBusySenderDoesNotYieldToLaterSenders(t *testing.T) {
	const blockSize, runLength = 160, 10
	c := newChain(NewConfig(blockSize), 1000)
	c.admitSenders(Local, 1, blockSize-runLength)
	for nonce := range uint64(runLength) {
		requireError(t, c.submit(makeTransfer(0, 1, nonce)), nil)
	}
	c.admitSenders(Local, 500, blockSize)
	requireCount(t, "transfers of the busy sender", countBySender(c.finalize(t, blockSize), 0), runLength)
}

func TestEveryKindOfNonceGapCloses(t *testing.T) {
	for name, closeGap := range map[string]func(*chain){
		"late submission":          func(c *chain) { requireError(t, c.submit(makeTransfer(0, 1, 0)), nil) },
		"another producer's block": func(c *chain) { c.execute(t, []protocol.Transfer{makeTransfer(0, 1, 0)}, nil) },
		"snapshot": func(c *chain) {
			c.setAccount(0, 1000, 1)
			c.number = 10
			c.pool.Reload(c.getHead())
		},
		"replacement of an expired transfer": func(c *chain) {
			expiring := makeTransfer(0, 0, 0)
			expiring.Expiry = 1
			requireError(t, c.submit(expiring), nil)
			c.finalize(t, 0)
			requireError(t, c.submit(makeTransfer(0, 1, 0)), nil)
		},
	} {
		c := newChain(NewConfig(100), 2)
		// The sender's waiting transfers reach their limit, which must not block the missing nonce.
		nonce := uint64(1)
		for c.submit(makeTransfer(0, 1, nonce)) == nil {
			nonce++
		}
		closeGap(c)
		c.finalize(t, 100)
		if actual := c.accounts[getAddress(0)].Nonce; actual != nonce || nonce < 50 {
			t.Errorf("%s: account nonce %d, expected %d", name, actual, nonce)
		}
	}
}

func TestChainOfNewAccountsExecutesWhenSubmittedInReverse(t *testing.T) {
	c := newChain(NewConfig(100), 1)
	for sender := 3; sender >= 0; sender-- {
		requireError(t, c.submit(makeTransfer(sender, sender+1, 0)), nil)
	}
	requireCount(t, "transfers in a block of 3", len(c.selectNext(3)), 3)
	requireCount(t, "transfers in the first block", len(c.finalize(t, 100)), 4)
	requireCount(t, "units of the last recipient", int(c.accounts[getAddress(4)].Balance), 1)
}

func TestSenderThatAnUncommittedParentFundsIsSelected(t *testing.T) {
	c := newChain(NewConfig(100), 1)
	requireError(t, c.submit(makeTransfer(1, 2, 0)), nil)
	parent := c.clone()
	parent.apply([]protocol.Transfer{makeTransfer(0, 1, 0)})
	requireCount(t, "transfers on the parent", len(c.pool.Select(parent, 2, 100)), 1)
}

func TestJunkLeavesRoomForOthersAndIsEvicted(t *testing.T) {
	c := newChain(NewConfig(100), 1000)
	var err error
	for sender := 2000; sender < 3000; sender++ {
		err = c.submit(makeTransfer(sender, sender+1, 0))
	}
	requireError(t, err, ErrUnknownSender)
	requireError(t, c.submit(makeTransfer(0, 5000, 0)), nil)
	requireError(t, c.submit(makeTransfer(5000, 0, 0)), nil)
	for sender := 1; sender < 1000; sender++ {
		err = c.submit(makeTransfer(sender, 0, 7))
	}
	requireError(t, err, ErrFull)
	for sender := 1; sender < 199; sender++ {
		requireError(t, c.submit(makeTransfer(sender, 0, 0)), nil)
	}
	for range 30 { // docs/http-api.md promises eviction after 30 s, and a block takes 1 s.
		c.finalize(t, 100)
	}
	requireError(t, c.submit(makeTransfer(6000, 0, 0)), nil)
	for range maxWaitingBlocks {
		c.finalize(t, 100)
	}
	if stats := c.pool.GetStats(); stats != (Stats{EvictedCount: 100}) {
		t.Fatalf("stats %+v, expected an empty pool after 100 evictions", stats)
	}
}

func TestForwardingProducerCannotBlockLocalAdmission(t *testing.T) {
	c := newChain(NewConfig(100), 1000)
	for sender := 1; sender < 1000; sender++ {
		c.pool.Add([]*Entry{makeEntry(makeTransfer(sender, 0, 0))}, Forwarded)
	}
	if count := c.pool.GetStats().ExecutableCount; count != 375 {
		t.Fatalf("%d forwarded transfers admitted, expected 375", count)
	}
	requireError(t, c.submit(makeTransfer(0, 1, 0)), nil)
}

func TestConcurrentSubmissionsAreEachFinalOnce(t *testing.T) {
	const senderCount, nonceCount = 8, 500
	c := newChain(NewConfig(2*senderCount*nonceCount), senderCount)
	var submitters sync.WaitGroup
	for i := range 2 * senderCount {
		submitters.Go(func() {
			for nonce := range uint64(nonceCount) {
				c.admit(Local, makeEntry(makeTransfer(i/2, 0, nonce^uint64(i%2))))
			}
		})
	}
	finalCount := 0
	for range 20 {
		finalCount += len(c.finalize(t, 100))
	}
	submitters.Wait()
	if finalCount += len(c.finalize(t, senderCount*nonceCount)); finalCount != senderCount*nonceCount {
		t.Fatalf("%d final transfers, expected %d", finalCount, senderCount*nonceCount)
	}
}

func TestHigherMinFeeEvictsAndRefusesLowerFees(t *testing.T) {
	c := newChain(NewConfig(100), 2)
	for nonce, fee := range []uint64{5, 4, 5} {
		transfer := makeTransfer(0, 1, uint64(nonce))
		transfer.Fee = fee
		requireError(t, c.submit(transfer), nil)
	}
	c.pool.SetMinFee(5)
	replacement := makeTransfer(0, 1, 1)
	replacement.Fee = 4
	requireError(t, c.submit(replacement), ErrLowFee)
	requireCount(t, "transfers before the evicted one", len(c.finalize(t, 100)), 1)
	replacement.Fee = 5
	requireError(t, c.submit(replacement), nil)
	requireCount(t, "transfers after the replacement", len(c.finalize(t, 100)), 2)
}
