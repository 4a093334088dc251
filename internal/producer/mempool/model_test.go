package mempool

import (
	"errors"
	"flag"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/protocol"
)

func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}

// listExecutable is the naive model: each sender's pending transfers that the next block can execute.
func listExecutable(c *chain, pending []*Entry) map[protocol.Address][]*Entry {
	runs := map[protocol.Address][]*Entry{}
	for address, account := range c.accounts {
		nonce, balance := account.Nonce, int(account.Balance)
		for ; account.Exists; nonce++ {
			index := slices.IndexFunc(pending, func(entry *Entry) bool {
				transfer := &entry.Transfer
				return entry.Sender == address && transfer.Nonce == nonce && transfer.Expiry > c.number && int(transfer.Fee) <= max(balance, 0)
			})
			if index < 0 {
				break
			}
			runs[address] = append(runs[address], pending[index])
			balance -= int(pending[index].Transfer.Amount + pending[index].Transfer.Fee)
		}
	}
	return runs
}

func getLowestFee(entries []*Entry) uint64 {
	fee := uint64(math.MaxUint64)
	for _, entry := range entries {
		fee = min(fee, entry.Transfer.Fee)
	}
	return fee
}

// poolModel holds what the pool should hold, in order of arrival.
type poolModel struct {
	*chain
	pending []*Entry
}

func (m *poolModel) checkInvariants(t *rapid.T) {
	var histogram feeHistogram
	for _, entries := range listExecutable(m.chain, m.pending) {
		for i := range entries {
			histogram.addCount(getFeeLevel(getLowestFee(entries[:i+1])), 1)
		}
	}
	senders := map[protocol.Address]bool{}
	for _, entry := range m.pending {
		if entry.Transfer.Nonce < m.accounts[entry.Sender].Nonce || entry.Transfer.Expiry <= m.number {
			t.Fatalf("transfer %+v is still pending after block %d", entry.Transfer, m.number)
		}
		senders[entry.Sender] = true
	}
	actual, executableCount := m.pool.GetStats(), histogram.countAhead(0)
	expected := Stats{executableCount, len(m.pending) - executableCount, len(senders), actual.EvictedCount, actual.ExpiredCount}
	if actual != expected || m.pool.byShortID.count != len(m.pending) || m.countRecipients() != executableCount || !slices.Equal(histogram, m.pool.executableCounts) {
		t.Fatalf("stats %+v and fees %v, expected %+v and %v", actual, m.pool.executableCounts, expected, histogram)
	}
	if 16*len(m.pending) > 21*m.pool.config.MaxTransferCount {
		t.Fatalf("%d transfers exceed %+v", len(m.pending), m.pool.config)
	}
}

func (m *poolModel) drawTransfer(t *rapid.T) protocol.Transfer {
	sender := rapid.IntRange(0, 7).Draw(t, "sender")
	nonce := int(m.accounts[getAddress(sender)].Nonce) + rapid.SampledFrom([]int{0, 0, 0, 0, 1, 2, -1}).Draw(t, "nonceOffset")
	if rapid.IntRange(0, 4).Draw(t, "nonceBase") < 4 {
		nonce += len(listExecutable(m.chain, m.pending)[getAddress(sender)])
	}
	transfer := makeTransfer(sender, rapid.IntRange(0, 7).Draw(t, "recipient"), uint64(max(0, nonce)))
	transfer.Expiry = m.number + rapid.SampledFrom([]uint64{100, 100, 100, 3, 2, 1, 0}).Draw(t, "lifetime")
	transfer.Amount, transfer.Fee = rapid.SampledFrom([]uint64{1, 1, 1, 150, 1000}).Draw(t, "amount"), rapid.Uint64Range(0, 20).Draw(t, "fee")
	return transfer
}

// dropRemoved updates pending, and calls checkEviction for each removed transfer that was executable in the final state.
func (m *poolModel) dropRemoved(checkEviction func(fee uint64)) {
	for _, entries := range listExecutable(m.chain, m.pending) {
		for i, entry := range entries {
			if m.pool.Get(entry.ID) != entry {
				checkEviction(getLowestFee(entries[:i+1]))
			}
		}
	}
	m.pending = slices.DeleteFunc(m.pending, func(entry *Entry) bool { return m.pool.Get(entry.ID) != entry })
}

func (m *poolModel) addTransfers(t *rapid.T) {
	origin := rapid.SampledFrom([]Origin{Local, Forwarded, Priority}).Draw(t, "origin")
	for range rapid.IntRange(5, 40).Draw(t, "count") {
		entry := makeEntry(m.drawTransfer(t))
		predicted, err := m.checkEntry(entry, origin), m.pool.Add([]*Entry{entry}, origin)[0]
		if !errors.Is(err, predicted) && (err == nil || !errors.Is(err, errors.Unwrap(predicted))) {
			t.Fatalf("Check returned %v and Add %v", predicted, err)
		}
		if err == nil {
			m.pending = append(m.pending, entry)
		}
		m.dropRemoved(func(fee uint64) {
			if fee >= entry.Transfer.Fee || len(m.pending) <= m.pool.config.getMaxCount() {
				t.Fatalf("fee %d evicted fee %d from %d transfers", entry.Transfer.Fee, fee, len(m.pending))
			}
		})
	}
}

// listDependents is the naive model of the transfers that the credits of the covered ones among chosen add to a block.
func listDependents(parent *chain, pending []*Entry, chosen []*Entry) (added []*Entry) {
	accounts := maps.Clone(parent.accounts)
	for {
		index := slices.IndexFunc(pending, func(entry *Entry) bool {
			account, transfer := accounts[entry.Sender], &entry.Transfer
			return transfer.Nonce == account.Nonce && transfer.Expiry > parent.number && transfer.Amount+transfer.Fee <= account.Balance
		})
		if index < 0 {
			return added
		}
		entry := pending[index]
		sender := accounts[entry.Sender]
		sender.Nonce, sender.Balance = sender.Nonce+1, sender.Balance-entry.Transfer.Amount-entry.Transfer.Fee
		accounts[entry.Sender] = sender
		recipient := accounts[entry.Transfer.Recipient]
		recipient.Balance += entry.Transfer.Amount
		if accounts[entry.Transfer.Recipient] = recipient; !slices.Contains(chosen, entry) {
			added = append(added, entry)
		}
	}
}

// checkSelection compares selected with a greedy choice from available, one transfer at a time.
func (m *poolModel) checkSelection(t *rapid.T, available map[protocol.Address][]*Entry, selected []*Entry, limit int) (chosen []*Entry) {
	counts := map[protocol.Address]int{}
	for index := 0; ; index++ {
		var best *Entry
		var bestKey []int
		for sender, entries := range available {
			if rank := counts[sender]; rank < len(entries) {
				age := 0
				for _, entry := range entries[:rank+1] {
					age = max(age, slices.Index(m.pending, entry))
				}
				key := []int{-int(getLowestFee(entries[:rank+1])), rank, age}
				if index < limit/4 {
					key = key[2:]
				}
				if best == nil || slices.Compare(key, bestKey) < 0 {
					best, bestKey = entries[rank], key
				}
			}
		}
		if best == nil || index == limit {
			return chosen
		}
		chosen = append(chosen, best)
		if counts[best.Sender]++; !slices.Contains(selected, best) {
			t.Fatalf("transfer %+v is not selected, expected it as choice %d of %d", best.Transfer, index, limit)
		}
	}
}

// buildBlocks selects a chain of blocks that are not final, finalizes some of them and discards the others.
func (m *poolModel) buildBlocks(t *rapid.T) {
	parent, finalRuns := m.clone(), listExecutable(m.chain, m.pending)
	// A sender whose first transfer only lacks an earlier nonce is left out.
	eligible := slices.DeleteFunc(slices.Clone(m.pending), func(entry *Entry) bool {
		account, first := m.accounts[entry.Sender], entry
		for _, other := range m.pending {
			if other.Sender == entry.Sender && other.Transfer.Nonce < first.Transfer.Nonce {
				first = other
			}
		}
		return finalRuns[entry.Sender] == nil && account.Exists && first.Transfer.Fee <= account.Balance
	})
	blocks := make([][]protocol.Transfer, rapid.IntRange(1, 3).Draw(t, "depth"))
	for index := range blocks {
		listed, limit := rapid.SliceOfN(rapid.Custom(m.drawTransfer), 0, 3).Draw(t, "listed"), rapid.IntRange(0, 12).Draw(t, "limit")
		parent.apply(listed)
		selected := m.pool.Select(parent, parent.number+1, limit)
		chosen := m.checkSelection(t, listExecutable(parent, eligible), selected, limit)
		if expected := min(limit, len(chosen)+len(listDependents(parent, eligible, chosen))); len(selected) != expected {
			t.Fatalf("selected %d transfers, expected %d", len(selected), expected)
		}
		blocks[index] = listed
		for _, entry := range selected {
			blocks[index] = append(blocks[index], entry.Transfer)
		}
		if count := parent.apply(blocks[index][len(listed):]); count > 0 {
			t.Fatalf("%d selected transfers are skipped or do not pay their fee", count)
		}
		parent.number++
	}
	for _, block := range blocks[:rapid.IntRange(0, len(blocks)).Draw(t, "finalCount")] {
		m.execute(t, block, nil)
		m.dropRemoved(func(uint64) { t.Fatal("Finalize evicted an executable transfer") })
	}
}

func TestPoolMatchesTheNaiveModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &poolModel{chain: newChain(Config{MaxTransferCount: 16}, 0)}
		m.intervalMS = 10_000
		for account := range 6 {
			m.setAccount(account, 200, 0)
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": m.addTransfers, "build": m.buildBlocks, "": m.checkInvariants,
			"reload": func(t *rapid.T) {
				m.apply(rapid.SliceOfN(rapid.Custom(m.drawTransfer), 0, 3).Draw(t, "block"))
				m.number++
				m.pool.Reload(m.getHead())
				m.dropRemoved(func(uint64) { t.Fatal("Reload evicted an executable transfer") })
			},
		})
	})
}
