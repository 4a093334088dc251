package mempool

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

// admit returns the results of Admit and the count of transfers that it had verified.
func (c *chain) admit(origin Origin, entries ...*Entry) (errs []error, verifiedCount int) {
	errs = c.pool.Admit(entries, origin, func(transfers []*protocol.Transfer) []error {
		verifiedCount = len(transfers)
		return make([]error, len(transfers))
	})
	return errs, verifiedCount
}

// admitSenders submits the first nonce of count senders in one batch, and returns how many are admitted.
func (c *chain) admitSenders(origin Origin, firstSender, count int) int {
	entries := make([]*Entry, count)
	for i := range entries {
		entries[i] = makeEntry(makeTransfer(firstSender+i, 0, 0))
	}
	_, verifiedCount := c.admit(origin, entries...)
	return verifiedCount
}

func requireCount(t *testing.T, name string, count, expected int) {
	t.Helper()
	if count != expected {
		t.Fatalf("count of %s is %d, expected %d", name, count, expected)
	}
}

func TestLocalAdmissionFollowsTheBacklogLimit(t *testing.T) {
	c := newChain(NewConfig(1000), 5000)
	c.pool.SetBacklog(200, 50)
	requireCount(t, "local transfers", c.admitSenders(Local, 0, 1000), 150)
	c.pool.SetBacklog(200, 0)
	c.finalize(t, 100)
	requireCount(t, "local transfers after a block", c.admitSenders(Local, 1000, 1000), 150)
	requireCount(t, "forwarded transfers", c.admitSenders(Forwarded, 2000, 1000), 1000)
}

func TestEachLocalOriginHasItsOwnReserve(t *testing.T) {
	for _, origins := range [][2]Origin{{Local, Priority}, {Priority, Local}} {
		c := newChain(NewConfig(1000), 5000)
		c.pool.SetBacklog(320, 0)
		requireCount(t, "transfers of the first origin", c.admitSenders(origins[0], 0, 1000), 320)
		requireCount(t, "transfers of the second origin", c.admitSenders(origins[1], 1000, 1000), 320/reserveDivisor)
	}
}

func TestTransferThatClosesAGapIsExemptFromTheBacklogLimit(t *testing.T) {
	c := newChain(NewConfig(1000), 1000)
	c.pool.SetBacklog(200, 0)
	requireError(t, c.submit(makeTransfer(0, 1, 1)), nil)
	requireError(t, c.submit(makeTransfer(1, 0, 2)), nil)
	c.admitSenders(Local, 2, 500)
	errs, _ := c.admit(Local, makeEntry(makeTransfer(1, 0, 0)), makeEntry(makeTransfer(0, 1, 0)))
	requireError(t, errs[0], ErrFull)
	requireError(t, errs[1], nil)
}

func TestOneRequestClosesEveryGapOfASender(t *testing.T) {
	c := newChain(NewConfig(100), 1000)
	var missing []*Entry
	for nonce := uint64(0); nonce < 40; nonce += 2 {
		requireError(t, c.submit(makeTransfer(0, 1, nonce+1)), nil)
		missing = append(missing, makeEntry(makeTransfer(0, 1, nonce)))
	}
	for sender := 1; c.submit(makeTransfer(sender, 0, 7)) == nil; {
		sender++
	}
	c.admit(Local, missing...)
	requireCount(t, "executable transfers", c.pool.GetStats().ExecutableCount, 40)
}

func TestOverloadAdmitsOnlyTheNextNoncesAndNamesTheExpectedOne(t *testing.T) {
	c := newChain(NewConfig(1000), 1000)
	c.pool.SetBacklog(200, 0)
	c.admitSenders(Local, 2, 500)
	c.finalize(t, 100)
	newEntry := func(nonce, fee uint64) *Entry { return makeEntry(makePayment(0, 1, nonce, 1, fee)) }
	errs, verifiedCount := c.admit(Local, newEntry(0, 0), newEntry(1, 0), newEntry(3, 0), makeEntry(makeTransfer(5000, 0, 0)))
	requireCount(t, "verified transfers", verifiedCount, 2)
	requireError(t, errs[2], NonceGapError{ExpectedNonce: 2})
	requireError(t, errs[3], ErrUnfunded)
	// Another producer has admitted the missing nonce, and a higher fee is ahead of the overload.
	_, verifiedCount = c.admit(Forwarded, newEntry(3, 0))
	requireCount(t, "forwarded transfers", verifiedCount, 1)
	_, verifiedCount = c.admit(Local, makeEntry(makePayment(1, 0, 1, 1, 1)))
	requireCount(t, "transfers with a higher fee", verifiedCount, 1)
	c.finalize(t, 200)
	errs, _ = c.admit(Local, newEntry(5, 0), newEntry(3+maxNonceGap, 0))
	requireError(t, errs[0], nil)
	requireError(t, errs[1], NonceGapError{ExpectedNonce: 2})
}

func TestGapsThatOutlastAnOverloadStrandFewTransfers(t *testing.T) {
	c := newChain(NewConfig(10*minGapAreaSize), 2*minGapAreaSize)
	c.pool.SetBacklog(4*minGapAreaSize, 0)
	var err error
	for sender := range 2 * minGapAreaSize {
		err = c.submit(makeTransfer(sender, 0, 1))
	}
	requireError(t, err, NonceGapError{ExpectedNonce: 0})
	requireCount(t, "waiting transfers", c.pool.GetStats().WaitingCount, minGapAreaSize)
}

func TestRunInOneBatchNeedsNoWaitingArea(t *testing.T) {
	c := newChain(NewConfig(100), 1000)
	for sender := 1; c.submit(makeTransfer(sender, 0, 7)) == nil; {
		sender++
	}
	var run []*Entry
	for nonce := range uint64(50) {
		run = append(run, makeEntry(makeTransfer(0, 1, nonce)))
	}
	_, count := c.admit(Local, run[:10]...)
	requireCount(t, "transfers of the first batch", count, 10)
	_, count = c.admit(Local, run...)
	requireCount(t, "new transfers of the second batch", count, 40)
}

func TestGapsOfOtherSendersDoNotMakeASenderUnknown(t *testing.T) {
	c := newChain(NewConfig(100), 1000)
	for sender := range 90 {
		requireError(t, c.submit(makeTransfer(sender, 0, 7)), nil)
	}
	requireError(t, c.submit(makeTransfer(5000, 0, 0)), nil)
}

func TestEvictionWaitsForBothTimeAndBlocks(t *testing.T) {
	for intervalMS, expectedBlockCount := range map[uint64]int{100: 10 * evictionGraceSeconds, 60_000: evictionGraceBlocks} {
		c := newChain(NewConfig(100), 1000)
		c.intervalMS = intervalMS
		for sender := range 100 {
			requireError(t, c.submit(makeTransfer(sender, 0, 7)), nil)
		}
		for c.pool.GetStats().EvictedCount == 0 {
			c.finalize(t, 100)
		}
		requireCount(t, "blocks until the first eviction", int(c.number), expectedBlockCount)
	}
}

// TestGoodputStaysAtThePeakUnderOverload offers twice the block size a second from skewed senders, who ignore refusals
// when they choose a nonce. Each batch is resent after 1 to 4 seconds until it is final.
func TestGoodputStaysAtThePeakUnderOverload(t *testing.T) {
	const blockSize, batchSize, secondCount, accountCount = 500, 10, 20, 50_000
	c, random := newChain(NewConfig(2*blockSize), accountCount), rand.New(rand.NewPCG(1, 2))
	c.pool.SetBacklog(2*blockSize, 0)
	nonces, dueBatches, verifiedCount := map[int]uint64{}, map[int][][]*Entry{}, 0
	for second := range secondCount {
		for range 2 * blockSize / batchSize {
			batch := make([]*Entry, batchSize)
			for i := range batch {
				sender := int(accountCount * math.Pow(random.Float64(), 3))
				batch[i] = makeEntry(makeTransfer(sender, 0, nonces[sender]))
				nonces[sender]++
			}
			dueBatches[second] = append(dueBatches[second], batch)
		}
		batches := dueBatches[second]
		random.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
		for _, batch := range batches {
			errs, count := c.admit(Local, batch...)
			verifiedCount += count
			if slices.ContainsFunc(errs, func(err error) bool { return !errors.Is(err, ErrNonceUsed) }) {
				retrySecond := second + 1 + random.IntN(4)
				dueBatches[retrySecond] = append(dueBatches[retrySecond], batch)
			}
		}
		requireCount(t, "transfers in a block", len(c.finalize(t, blockSize)), blockSize)
		if count := c.pool.GetStats().ExecutableCount; count > 2*blockSize {
			t.Fatalf("%d executable transfers remain after block %d, expected at most two blocks", count, c.number)
		}
	}
	stats := c.pool.GetStats()
	requireCount(t, "verifications", verifiedCount, secondCount*blockSize+stats.ExecutableCount+stats.WaitingCount)
}

func TestLargeBlockLeavesOnlyTheOtherTransfersInEveryMap(t *testing.T) {
	const blockSize, senderCount = 4*chunkSize + 1, 5 * chunkSize
	c := newChain(NewConfig(senderCount), senderCount)
	for sender := range senderCount {
		requireError(t, c.submit(makeTransfer(sender, senderCount+sender, 0)), nil)
	}
	// The block funds this sender.
	requireError(t, c.submit(makeTransfer(senderCount, 0, 0)), nil)
	requireCount(t, "transfers in the block", len(c.finalize(t, blockSize)), blockSize)
	pool, expected := c.pool, senderCount-blockSize+1
	for name, count := range map[string]int{
		"executable": pool.GetStats().ExecutableCount, "byID": pool.byID.count, "byShortID": pool.byShortID.count,
		"senders": pool.senders.count, "recipientCounts": c.countRecipients(),
	} {
		requireCount(t, name, count, expected)
	}
}
