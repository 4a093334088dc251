package state

import (
	"bytes"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

var accountCount = flag.Int("accounts", 3_000_000, "number of accounts in benchmarks")

func buildLargeState() *State {
	s := must(Build(0, makeAccounts(*accountCount, protocol.TestAccountBalance)))
	runtime.GC()
	return s
}

func runWorkloads(b *testing.B, run func(b *testing.B, s *State, load *workload, count int)) {
	for _, isSkewed := range []bool{true, false} {
		b.Run(fmt.Sprintf("skewed=%v", isSkewed), func(b *testing.B) {
			s, load := buildLargeState(), newWorkload(*accountCount, isSkewed)
			for _, count := range []int{50, 100, 500, 5000, 50_000, 200_000} {
				b.Run(fmt.Sprintf("transfers=%d", count), func(b *testing.B) { run(b, s, load, count) })
			}
		})
	}
}

// sortBySenderKey orders transfers as the mempool does.
func sortBySenderKey(transfers []protocol.Transfer) []protocol.Transfer {
	keys := map[protocol.PublicKey]trie.Key{}
	for i := range transfers {
		keys[transfers[i].Sender] = transfers[i].Sender.Address().TrieKey()
	}
	slices.SortStableFunc(transfers, func(a, b protocol.Transfer) int { return trie.CompareKeys(keys[a.Sender], keys[b.Sender]) })
	return transfers
}

// BenchmarkExecuteOnUncommittedParent commits each block after the execution of its child.
func BenchmarkExecuteOnUncommittedParent(b *testing.B) {
	runWorkloads(b, func(b *testing.B, s *State, load *workload, count int) {
		parent := must(s.Execute(makeBlock(s.number+1, nil, 100))).Changes
		for b.Loop() {
			b.StopTimer()
			block := makeBlock(s.number+2, sortBySenderKey(load.makeTransfers(count)), 100)
			b.StartTimer()
			execution := must(s.NewView(parent).Execute(block))
			b.StopTimer()
			parent = must(execution.Changes, s.Commit(parent))
			b.StartTimer()
		}
		must(0, s.Commit(parent))
	})
}

// BenchmarkExecute times Execute on a fresh block per iteration, and reports the time of Commit separately.
func BenchmarkExecute(b *testing.B) {
	runWorkloads(b, func(b *testing.B, s *State, load *workload, count int) {
		var commitTime time.Duration
		var payloadSize int
		for b.Loop() {
			b.StopTimer()
			block := makeBlock(s.number+1, sortBySenderKey(load.makeTransfers(count)), 100)
			b.StartTimer()
			execution := must(s.Execute(block))
			b.StopTimer()
			start := time.Now()
			if err := s.Commit(execution.Changes); err != nil {
				b.Fatal(err)
			}
			commitTime += time.Since(start)
			for _, payload := range execution.Payloads {
				payloadSize += len(payload)
			}
			b.StartTimer()
		}
		b.ReportMetric(commitTime.Seconds()*1000/float64(b.N), "commit-ms")
		b.ReportMetric(float64(payloadSize)/float64(100*b.N), "B/payload")
	})
}

// BenchmarkExecuteSegments executes 200,000 transfers in 100 buckets as consecutive segments, each sorted by itself, as a
// leader would that executes during the interval. It reports the last segment's time, which such a block still waits for.
func BenchmarkExecuteSegments(b *testing.B) {
	const count = 200_000
	s, load := buildLargeState(), newWorkload(*accountCount, true)
	for _, segmentCount := range []int{1, 4, 20, 100} {
		b.Run(fmt.Sprintf("segments=%d", segmentCount), func(b *testing.B) {
			var totalTime, lastTime time.Duration
			var payloadSize int
			for b.Loop() {
				var changes []*ChangeSet
				view := s.NewView(nil)
				for segment := range segmentCount {
					block := makeBlock(s.number+1+uint64(segment), sortBySenderKey(load.makeTransfers(count/segmentCount)), 100/segmentCount)
					start := time.Now()
					execution := must(view.Execute(block))
					if totalTime += time.Since(start); segment == segmentCount-1 {
						lastTime += time.Since(start)
					}
					for _, payload := range execution.Payloads {
						payloadSize += len(payload)
					}
					view, changes = s.NewView(execution.Changes), append(changes, execution.Changes)
				}
				for _, change := range changes {
					must(0, s.Commit(change))
				}
			}
			b.ReportMetric(totalTime.Seconds()*1000/float64(b.N), "total-ms")
			b.ReportMetric(lastTime.Seconds()*1000/float64(b.N), "last-ms")
			b.ReportMetric(float64(payloadSize)/float64(count*b.N), "B/transfer")
		})
	}
}

// BenchmarkVerifyMultiproof times a host's trie work for one bucket: the proof's verification and the next root.
func BenchmarkVerifyMultiproof(b *testing.B) {
	runWorkloads(b, func(b *testing.B, s *State, load *workload, count int) {
		var payload protocol.Payload
		if err := protocol.Decode(must(s.Execute(makeBlock(1, load.makeTransfers(count/100), 1))).Payloads[0], &payload); err != nil {
			b.Fatal(err)
		}
		keys := protocol.GetTouchedKeys(payload.Transfers).Keys
		b.ReportAllocs()
		for b.Loop() {
			must(trie.OpenMultiproof(s.root, keys, payload.Multiproof)).ComputeRoot()
		}
		b.ReportMetric(float64(len(payload.Multiproof)), "B/proof")
	})
}

func BenchmarkReplay100Blocks(b *testing.B) {
	s, load := buildLargeState(), newWorkload(*accountCount, true)
	var blocks []Block
	var roots []protocol.Hash
	for number := range uint64(100) {
		blocks = append(blocks, makeBlock(number+1, load.makeTransfers(5000), 1))
		execution := must(s.Execute(blocks[number]))
		roots = append(roots, must(execution.StateRoot, s.Commit(execution.Changes)))
	}
	for b.Loop() {
		b.StopTimer()
		replay := buildLargeState().NewReplay()
		b.StartTimer()
		for index, block := range blocks {
			must(0, replay.AddBlock(testEpoch, block.Number, roots[index], block.Transfers))
		}
		must(0, replay.Flush())
	}
}

func BenchmarkBuild(b *testing.B) {
	for _, count := range []int{20, *accountCount} {
		unsorted, leaves := makeAccounts(count, 1), make([]trie.Leaf, count)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				copy(leaves, unsorted)
				must(Build(0, leaves))
			}
		})
	}
}

func BenchmarkExecuteSmallBlock(b *testing.B) {
	s, block := must(Build(0, makeAccounts(20, 1000))), makeBlock(1, newWorkload(20, false).makeTransfers(8), 4)
	for b.Loop() {
		must(s.Execute(block))
	}
}

func BenchmarkSnapshot(b *testing.B) {
	s := buildLargeState()
	file := encodeState(s)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			snapshot := s.OpenSnapshot()
			must(snapshot.WriteTo(bytes.NewBuffer(file[:0])))
			snapshot.Close()
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			must(ReadSnapshot(bytes.NewReader(file)))
		}
	})
}

func BenchmarkRead1000Keys(b *testing.B) {
	s, keys, load := buildLargeState(), make([]trie.Key, 1000), newWorkload(*accountCount, false)
	addresses := make([]protocol.Address, len(keys))
	run := func(name string, read func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				for i := range keys {
					addresses[i] = makePublicKey(load.pickAccount()).Address()
					keys[i] = addresses[i].TrieKey()
				}
				b.StartTimer()
				read()
			}
		})
	}
	run("GetAccounts", func() { s.NewView(nil).GetAccounts(addresses) })
	run("GetAccount", func() {
		for _, key := range keys {
			s.GetAccount(key)
		}
	})
	run("Prove", func() {
		for _, key := range keys {
			s.Prove(key)
		}
	})
}
