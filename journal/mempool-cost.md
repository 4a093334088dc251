# The mempool's cost

## Problem

At full size the mempool took 17% of a producer's CPU time. Its admission and finalization hold one lock, 200,000/s allows 5 µs a transfer, and selection precedes every block.
The profile of `BenchmarkBlock` was flat cache misses, although [the mempool](mempool.md) and [the trie](state-trie.md) already read their memory ahead in short loops.

## Changes

| Change | Why |
|---|---|
| A prefetch instruction in place of such reads | A read must complete before it retires, so the reorder buffer and each mispredicted branch bound the misses in flight. Go has no intrinsic, so this is a call into assembly |
| Prefetch in stages, 64 keys at a time: slot, queue, entry, the entry's slots | Only the first level was read ahead, for 1,024 keys |
| An entry's four hashes in vectors | They were scalar |
| Selection sorts senders first, and then copies, reads and ranks each key range on its own core | The copy and the sort were serial. Sorted keys also share their trie paths |
| A histogram in place of bisection for the cutoff; backward shifts in the index | Fewer passes, and no reinsertion of a cluster |
| Admission passes entries and pointers | An admitted transfer was copied two or three more times. Not measured alone |

## Figures

A busy AMD EPYC virtual machine with AVX-512, 3 million accounts, and alternating runs. The mempool's changes were not measured apart.

| The prefetch in the trie alone, one core | Before | After |
|---|---|---|
| `BenchmarkRead1000Keys/GetAccounts`, ns a key | 968, 1,001, 943 | 625, 648, 672 |
| `BenchmarkExecuteOnUncommittedParent`, 50,000 skewed transfers, ms | 293, 298 | 221, 241 |

| With the mempool's changes: `BenchmarkBlock/limit=200000/pending=400000`, 4 cores, ns a transfer | Before | After |
|---|---|---|
| Hashes | 1,084, 1,026 | 566, 689 |
| Admission | 3,230, 3,217 | 2,088, 2,904 |
| Selection | 913, 994 | 548, 518 |
| Finalization | 2,023, 2,499 | 1,254, 1,609 |

## Not done

- **One allocation for a batch of entries.** One pending transfer would retain its whole request, which a sender could use to multiply the pool's memory.
- **A lock for each range of senders.** In a profile at 60,000/s, the work under the lock was about 2.9 µs a transfer. That allows 200,000/s, but not twice as much.
- **Huge pages for the heap.** The machine's `transparent_hugepage` was `madvise`, so only the trie had them. A temporary build advised 6 GB of heap at its start. Admission took 2,011 and 2,061 ns against 2,451 and 2,704,
  and a producer at 60,000/s used 1.33 cores against 1.51, in one noisy run. That depends on the runtime's allocator, and its memory was not measured. The kernel's setting `always` should give the same.
