# Overlapped execution

## Problem

At full size, 1 s blocks carried 88,000 transfers/s. A block of 81,585 was built in 231 ms and then validated in 283, while producers used 3.6 of 8 cores
([where-the-time-goes.md](where-the-time-goes.md)). The other producers waited for the leader's execution, and then repeated it.

## What caps a block

| Limit | Transfers a second | Evidence |
|---|---|---|
| Relay and verification | About 85,000 | 1,012 ms from the seal to the certificate for 81,585. Admission sizes a block by the slowest stage, so **this was the cap** |
| Ordering | About 131,000 | 623 ms from the timestamp to the seal for the same block |
| `max_block_transactions` of versions 1 and 2 | 131,072 with 1 s blocks | It is the range's maximum. Version 3 allows 524,288 |
| The leader's first selection | 307,200 in version 2, but 153,600 in version 3 | It was three times the worst-case capacity, which version 3 halves. It now follows `max_payload_size` alone |
| `max_payload_size` | About 800,000 | A bucket of 2,000 takes 1.0 of its 4 MB |

So 200,000/s needs version 3 or blocks of at most 650 ms, a faster relay, and a faster ordering. This entry is about the last.
Starting a block early once it is full would lift the third limit too. It was dropped, because `max_block_transactions` over the interval is the rate for which hosts provision their links.

## Options

**A. Execute during the interval.** The leader selects a segment of buckets at a time and streams it, so that only the last segment is left at the due time.
A block is sorted by sender, so that a bucket's senders share their proofs. A segment can be sorted only by itself, which costs bytes and hashes.
`go test ./internal/ledger/state -run '^$' -bench ExecuteSegments -benchtime 4x` executes 200,000 skewed transfers in 100 buckets on 3 million accounts. One run on 4 cores of a busy AMD EPYC machine:

| Segments | Payload bytes a transfer | Execution after the due time, ms | All execution, ms |
|---|---|---|---|
| 1 | 501 | 269 | 269 |
| 4 | 541 | 80 | 322 |
| 20 | 591 | 21 | 420 |
| 100, one bucket each | 628 | 8 | 824 |

By computation, four segments save about 95 ms on 8 cores. They add 8% to the bytes of the slowest stage, which is 80 ms even if it becomes 2.5 times faster, and 19% to the execution's CPU time.
Buckets could reach their relays earlier, but the larger second hop needs the seal. A high fee could no longer displace a transfer of an earlier segment. Only this execution was built and measured, not the stream.

**A'. Sweep the key space.** Bucket i takes its key range at time i/100 of the interval, which keeps the sort. By argument, a transfer then waits up to an interval for its bucket, and the rest of another for the block.

**B. Send the selection before executing it.** Chosen. The leader selects the whole block at the due time, sends the short IDs, the listed transfers and the end indexes, and all producers execute at once.
The body follows with the header and the descriptors, and no longer has short IDs. Every block with a transfer takes this one path.

## Why it is safe

No signing or validity rule changes, so the model is unchanged. Execution is a function of the parent, the transfers, the end indexes and the listed transfers, and changes no state.
A producer uses an early result only for a body from the same sender whose end indexes and lists give the same inputs, and then makes every earlier check, including that the result reproduces the header.

| Case | Outcome |
|---|---|
| The timestamp, the named certificate | Execution reads neither. They arrive with the body |
| A selection that is lost, malformed or not the body's | The producer requests the whole transfers at once. Only those can make a block invalid, as with colliding short IDs before |
| False listed transfers | They pass the stateless checks, or are payouts, whose execution is total. The result then matches no body |
| Two bodies for one selection | Both use the one execution, and ordering treats them as any equivocation |
| A new round | Its leader's selection is executed. An old one only for a body that ordering asks for |
| A void or a final block | The instance closes, with its selections |
| A flood of selections | One is stored for each producer. One is executed in each round, and only the leader's. That is one more execution than a dishonest leader could cause before |
| A selection without a body | It extends no timeout |
| Transfers that a producer lacks | It waits for its verification queue and then fetches them, while the leader still executes. Without that, one conflicting nonce in each block would turn the overlap off |

## Figures

Three alternating runs on a quiet machine of 32 AMD EPYC cores without AVX-512, of this change alone. Each run was audited. Times are medians in ms, and the first run of "Before" had 34 s of stolen CPU time.

| `PRODUCER_CORES=8 scripts/benchmark 70000 12s --producers 3 --hosts 1 --checkers 2000` | Before | After |
|---|---|---|
| Build | 150, 91, 100 | 111, 107, 105 |
| From there to the decision | 340, 122, 120 | **61, 60, 57** |
| Finality | 847, 522, 516 | 473, 467, 459 |
| Receipt p99 | 3,641, 1,999, 1,757 | 2,249, 1,780, 1,653 |

| `scripts/benchmark 5000 8s --block-interval 15ms --checkers 2000 --accounts 1000000` | Before | After |
|---|---|---|
| Finality | 25, 21, 20 | 22, 21, 20 |
| Receipt p50 | 41, 37, 36 | 38, 36, 36 |
| Receipt p99 | 67, 54, 87 | 75, 56, 85 |

Small blocks lose nothing. The build is about 10 ms longer, probably because the other producers now use the shared memory bus at the same time.

`scripts/benchmark 60000 20s` saturates all 32 cores, so it shows cost more than overlap. These alternating runs compare c6f1c7b with all changes up to the new backlog limit, among them the segment files and the relay's, so no gain is this change's alone.

| | Before | After |
|---|---|---|
| Final per second | 37,002, 48,816, 44,191 | 48,257, 53,046, 53,195 |
| Receipt p99, s | 28.5, 17.9, 16.9 | 14.6, 12.3, 11.2 |
| From the build to the decision, ms | 426, 326, 353 | 245, 206, 177 |
| Finality p50, ms | 1,585, 1,452, 1,599 | 1,327, 1,298, 1,245 |

**Not measured:** full size, and real blocks of 200,000. By extrapolation from 70,000, such a block is decided about 470 ms after its timestamp on 8 cores.

**What remains.** A body is stored under its header's hash, so its write now follows the execution that it used to overlap. That is probably most of the 60 ms; these runs still wrote each body twice.
Writing the transfers when the selection is resolved would remove it. Execution has no serial part left: in a block of 109,000 on 6 busy cores, the sequential step took 4 ms of 127.
