package mempool

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
	"pgregory.net/rapid"
)

// countExecutable is the naive model: the length of each sender's run of unexpired nonces.
func countExecutable(c *chain, pending []*Entry) map[protocol.Address]int {
	counts := map[protocol.Address]int{}
	for address, nonce := range c.nonces {
		for slices.ContainsFunc(pending, func(entry *Entry) bool {
			return entry.Sender == address && entry.Transfer.Nonce == nonce+uint64(counts[address])
		}) {
			counts[address]++
		}
	}
	return counts
}

func checkAgainstModel(t *rapid.T, c *chain, pending []*Entry) {
	executableCount, chargedBytes := 0, 0
	for _, count := range countExecutable(c, pending) {
		executableCount += count
	}
	senders := map[protocol.Address]bool{}
	for _, entry := range pending {
		if entry.Transfer.Nonce < c.nonces[entry.Sender] || entry.Transfer.Expiry <= c.number {
			t.Fatalf("transfer %+v is still pending after block %d", entry.Transfer, c.number)
		}
		chargedBytes += c.pool.getCost(entry)
		senders[entry.Sender] = true
	}
	actual := c.pool.GetStats()
	expected := Stats{executableCount, len(pending) - executableCount, len(senders), chargedBytes, actual.EvictedCount, actual.ExpiredCount}
	if actual != expected || len(c.pool.byShortID) != len(pending) || len(c.pool.recipientCounts) > executableCount {
		t.Fatalf("stats %+v, expected %+v", actual, expected)
	}
	if config := c.pool.config; 16*len(pending) > 21*config.MaxTransferCount || 16*chargedBytes > 21*config.MaxBytes {
		t.Fatalf("%d transfers of %d bytes exceed %+v", len(pending), chargedBytes, config)
	}
}

// checkFairness requires that, beyond the oldest quarter, no sender gets two more slots than one with transfers left.
func checkFairness(t *rapid.T, available map[protocol.Address]int, selected []*Entry, limit int) {
	counts, oldestCounts, availableCount := map[protocol.Address]int{}, map[protocol.Address]int{}, 0
	for i, entry := range selected {
		if counts[entry.Sender]++; i < (limit+3)/4 {
			oldestCounts[entry.Sender]++
		}
	}
	for unsatisfied, count := range available {
		availableCount += count
		for other := range counts {
			if counts[unsatisfied] < count && counts[other] > max(counts[unsatisfied]+1, oldestCounts[other]) {
				t.Fatalf("one sender got %d slots and another %d of its %d", counts[other], counts[unsatisfied], count)
			}
		}
	}
	if len(selected) != min(limit, availableCount) {
		t.Fatalf("selected %d of %d with limit %d", len(selected), availableCount, limit)
	}
}

func TestPoolMatchesTheNaiveModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newChain(Config{MaxTransferCount: 24, MaxBytes: 24 * 300, MaxWaitingBlocks: 5}, 3)
		var pending []*Entry
		drawTransfer := rapid.Custom(func(t *rapid.T) protocol.Transfer {
			sender := rapid.IntRange(0, 5).Draw(t, "sender")
			nonce := max(0, int(c.nonces[getAddress(sender)])+rapid.IntRange(-1, 6).Draw(t, "nonceOffset"))
			transfer := makeTransfer(sender, rapid.IntRange(0, 5).Draw(t, "recipient"), uint64(nonce))
			transfer.Expiry = c.number + rapid.SampledFrom([]uint64{100, 100, 3, 1, 0}).Draw(t, "lifetime")
			transfer.Memo = strings.Repeat("m", rapid.SampledFrom([]int{0, 0, 256}).Draw(t, "memoLength"))
			return transfer
		})
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				origin := rapid.SampledFrom([]Origin{Local, Forwarded, Priority}).Draw(t, "origin")
				for _, transfer := range rapid.SliceOfN(drawTransfer, 5, 30).Draw(t, "transfers") {
					entry := makeEntry(transfer)
					predicted, err := c.pool.Check([]*Entry{entry}, origin)[0], c.pool.Add([]*Entry{entry}, origin)[0]
					if !errors.Is(err, predicted) && !errors.Is(err, errors.Unwrap(predicted)) {
						t.Fatalf("Check returned %v and Add %v", predicted, err)
					}
					if err == nil {
						pending = append(pending, entry)
					}
				}
			},
			"finalize": func(t *rapid.T) {
				prefix := rapid.SliceOfN(drawTransfer, 0, 6).Draw(t, "prefix")
				limit := rapid.IntRange(0, 12).Draw(t, "limit")
				available, before := countExecutable(c, pending), c.clone()
				afterPrefix := c.clone()
				afterPrefix.apply(prefix)
				for address := range available {
					available[address] = max(0, available[address]-int(afterPrefix.nonces[address]-c.nonces[address]))
				}
				selected := c.pool.Select(limit, prefix)
				checkFairness(t, available, selected, limit)
				c.execute(t, prefix, selected)
				executableCounts := countExecutable(before, pending)
				pending = slices.DeleteFunc(pending, func(entry *Entry) bool {
					nonce := entry.Transfer.Nonce
					isRemoved := c.pool.Get(entry.ID) != entry
					if isRemoved && nonce >= c.nonces[entry.Sender] && entry.Transfer.Expiry > c.number &&
						nonce < before.nonces[entry.Sender]+uint64(executableCounts[entry.Sender]) {
						t.Fatalf("executable transfer %+v was evicted", entry.Transfer)
					}
					return isRemoved
				})
			},
			"reload": func(*rapid.T) { c.pool.Reload(c.getHead()); pending = dropRemoved(c, pending) },
			"":       func(t *rapid.T) { checkAgainstModel(t, c, pending) },
		})
	})
}

func dropRemoved(c *chain, pending []*Entry) []*Entry {
	return slices.DeleteFunc(pending, func(entry *Entry) bool { return c.pool.Get(entry.ID) != entry })
}
