package mempool

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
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

func BenchmarkSelect(b *testing.B) {
	for _, pendingCount := range []int{50_000, 140_000} {
		c := newChain(NewConfig(benchmarkBlockSize), benchmarkAccountCount)
		entries := makeSkewedEntries(pendingCount)
		c.pool.Add(entries, Forwarded)
		for _, prefixLength := range []int{0, 1024} {
			var prefix []protocol.Transfer
			for _, entry := range entries[:prefixLength] {
				prefix = append(prefix, entry.Transfer)
			}
			b.Run(fmt.Sprintf("pending=%d/prefix=%d", pendingCount, prefixLength), func(b *testing.B) {
				for b.Loop() {
					c.pool.Select(c, 1, benchmarkBlockSize-prefixLength, prefix)
				}
			})
		}
	}
}

func BenchmarkBlock(b *testing.B) {
	entries := makeSkewedEntries(benchmarkBlockSize)
	transfers := make([]protocol.Transfer, len(entries))
	for i, entry := range entries {
		transfers[i] = entry.Transfer
	}
	for _, phase := range []string{"Add", "Finalize"} {
		b.Run(phase, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c := newChain(NewConfig(benchmarkBlockSize), benchmarkAccountCount)
				if phase == "Add" {
					b.StartTimer()
					c.pool.Add(entries, Local)
					continue
				}
				c.pool.Add(entries, Local)
				c.apply(transfers)
				b.StartTimer()
				c.pool.Finalize(Head{Number: 1}, transfers)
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
		if c.pool.Check([]*Entry{makeEntry(refused[i%len(refused)].Transfer)}, Local)[0] == nil {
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
