package mempool

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const benchmarkBlockSize, benchmarkAccountCount = 50_000, 200_000

// makeSkewedEntries returns consecutive nonces of senders that follow a Zipf distribution.
func makeSkewedEntries(count int) []*Entry {
	random := rand.New(rand.NewPCG(1, 2))
	senders := rand.NewZipf(random, 1.01, 1, benchmarkAccountCount-1)
	nonces := map[uint64]uint64{}
	entries := make([]*Entry, count)
	for i := range entries {
		sender := senders.Uint64()
		entries[i] = makeEntry(makeTransfer(int(sender), random.IntN(benchmarkAccountCount), nonces[sender]))
		nonces[sender]++
	}
	return entries
}

// BenchmarkBlock reports each step's time per transfer on a state of 3 million accounts. pendingCount transfers from
// senders with a Zipf exponent of 0.8 are pending when a block is selected.
func BenchmarkBlock(b *testing.B) {
	leaves := make([]trie.Leaf, 3_000_000)
	parallel.RunEach(len(leaves), hashChunkSize, func(i int) {
		leaves[i] = trie.Leaf{Key: getAddress(i).TrieKey(), Account: trie.Account{Balance: 1 << 40}}
	})
	for _, size := range []struct{ limit, pendingCount int }{{500, 500}, {7500, 7500}, {50_000, 50_000}, {50_000, 125_000}, {200_000, 200_000}, {200_000, 400_000}} {
		b.Run(fmt.Sprintf("limit=%d/pending=%d", size.limit, size.pendingCount), func(b *testing.B) {
			accounts, _ := state.Build(0, leaves)
			view, random, nonces := accounts.NewView(nil), rand.New(rand.NewPCG(1, 2)), make([]uint64, len(leaves))
			pool, durations := New(NewConfig(max(60_000, size.limit)), view, Head{}), map[string]time.Duration{}
			measureStep := func(name string, run func()) {
				start := time.Now()
				run()
				durations[name] += time.Since(start)
			}
			admitTransfers := func(count int) {
				transfers := make([]protocol.Transfer, count)
				for i := range transfers {
					sender := int(float64(len(leaves)) * math.Pow(0.05+0.95*random.Float64(), 5))
					transfers[i] = makeTransfer(sender, random.IntN(len(leaves)), nonces[sender])
					nonces[sender]++
				}
				// Transfers arrive through several producers, so a sender's nonces are out of order.
				random.Shuffle(len(transfers), func(i, j int) { transfers[i], transfers[j] = transfers[j], transfers[i] })
				for chunk := range slices.Chunk(transfers, 250) {
					var batch []*Entry
					measureStep("hash", func() { batch = NewEntries(protocol.Hash{1}, chunk) })
					measureStep("admit", func() {
						pool.Admit(batch, Forwarded, func(transfers []*protocol.Transfer) []error { return make([]error, len(transfers)) })
					})
				}
			}
			for number := uint64(1); b.Loop(); number++ {
				for pool.GetStats().ExecutableCount < size.pendingCount {
					admitTransfers(min(size.pendingCount, 5000))
				}
				var selected []*Entry
				measureStep("select", func() { selected = pool.Select(view, number, size.limit) })
				block := state.Block{Number: number, IDs: make([]protocol.Hash, size.limit), EndIndexes: state.CutBuckets(size.limit, 100), Epoch: protocol.NewChain(protocol.Spec{}, nil, nil).GetGenesisEpoch()}
				for _, entry := range selected {
					block.Transfers = append(block.Transfers, entry.Transfer)
				}
				if execution, err := accounts.Execute(block); err != nil || accounts.Commit(execution.Changes) != nil {
					b.Fatalf("block %d was not committed: %v", number, err)
				}
				// A producer admits transfers between a commit and the end of its Finalize.
				admitTransfers(size.limit / 8)
				measureStep("finalize", func() { pool.Finalize(Head{Number: number}, block.Transfers) })
			}
			for name, duration := range durations {
				b.ReportMetric(float64(duration.Nanoseconds())/float64(b.N*size.limit), name+"-ns/transfer")
			}
		})
	}
}

func BenchmarkRefusal(b *testing.B) {
	c := newChain(NewConfig(benchmarkBlockSize), benchmarkAccountCount)
	entries := makeSkewedEntries(6 * benchmarkBlockSize)
	c.pool.Add(entries, Local)
	refused := entries[5*benchmarkBlockSize:]
	for i := 0; b.Loop(); i++ {
		if c.checkEntry(makeEntry(refused[i%len(refused)].Transfer), Local) == nil {
			b.Fatal("the full pool accepts a transfer")
		}
	}
}

// BenchmarkFinalizeSmallBlock finalizes 100 transfers while 140,000 other senders stay pending.
func BenchmarkFinalizeSmallBlock(b *testing.B) {
	c := newChain(NewConfig(benchmarkBlockSize), benchmarkAccountCount)
	c.admitSenders(Forwarded, 100, 140_000)
	transfers := make([]protocol.Transfer, 100)
	for b.Loop() {
		b.StopTimer()
		for sender := range transfers {
			transfers[sender] = makeTransfer(sender, 0, c.number)
			c.pool.Add([]*Entry{makeEntry(transfers[sender])}, Forwarded)
		}
		c.apply(transfers)
		c.number++
		b.StartTimer()
		c.pool.Finalize(c.getHead(), transfers)
	}
}
