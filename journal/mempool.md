# Mempool

The sections up to "Figures" describe 0.1. The later ones replace its selection and its data structures.

## Problem

A producer may be offered 100,000 submissions a second, twenty times the nominal load. One sender may have 100,000
nonces ready, nonces arrive out of order through eight producers, and traces spend from accounts whose funding is still
pending. The pool must refuse early, keep its promise to what it admitted, and select a block quickly, because
selection is on the path to finality.

The alternatives below were compared by argument. Only the chosen design was built and measured.

## Admission

| Option | Verdict |
|---|---|
| Fixed limit per sender | Either one sender cannot fill a block, or a few senders fill the pool |
| Evict from the longest queue when full | Fair, but drops transfers that were answered with "pending", and every newcomer costs a signature check |
| **Dynamic threshold**: a sender may hold twice the free space | Chosen. One sender gets two of the three blocks of backlog, k senders leave 1/(2k+1) free, and nothing executable is evicted |

Count and bytes share one budget: a transfer is charged its size, but at least `MaxBytes / MaxTransferCount`.

Producers admit concurrently, so forwarded transfers may exceed the capacity by a quarter. That alone would let one
faulty producer block everybody's admission by forwarding, so local submissions keep a reserve of a sixteenth beyond it.

Transfers that cannot execute yet wait in at most a third of the pool. A sender's waiting transfers do not count against
the nonce that fills their gap. They are evicted after 60 blocks and 60 s, or, oldest first, after 3 blocks and 30 s while the
waiting area is over a quarter full. [overload.md](overload.md) has the reason, and the limit that follows the block size.

A sender without an account is not refused at once, because its funding may be a few milliseconds behind, at another
producer. It may use the first half of the waiting area, and the second half only if an executable transfer pays it. The
first version counted any pending transfer as funding; unfunded keys paying each other would have held the whole area.
The cost of this choice: a transfer from a key that is never funded is accepted as pending, then silently evicted.

## Selection

First in, first out makes a small sender wait behind a hot sender's two blocks. Pure round robin gives an admitted run of
100 nonces one slot per block while many senders overload the pool. So a quarter of a contended block goes to the oldest
transfers, which bounds the delay of any executable one to about 12 blocks (16 with the forwarding margin), and the rest is
max-min fair. Fees do not affect the order.

Executable transfers are kept in one array, in nonce order for each sender, each with its rank in its sender's queue.
Max-min fairness is then a histogram of ranks and one pass, with no heap, sort or map.

## Forwarding after a reconnection

The release check found that receipts stayed slow for about 28 s after a partition between producers had healed. A transfer was forwarded
once, so each side lacked what the other had admitted. A busy sender's nonces alternated between the sides, and each leader could include only
the run up to the first nonce of the other side.

| Option | Verdict |
|---|---|
| Rely on clients to resend | What happened before. A resend reaches the other side only half of the time, and every gap has to close |
| Resend the whole mempool | Covers a dead origin too, but the receiver gets each transfer from every producer of the other side |
| Exchange short IDs, then fetch | The fewest bytes, but two new messages for an event that is rare |
| Resend after any silence | A saturated producer is silent too, and would get more load. TCP loses nothing without a disconnection |
| **Resend what this producer admitted, on a new connection** | Chosen. Each transfer crosses once, and a duplicate costs a hash and no signature check |

If the origin is dead, its own side still receives the other side's transfers, so that side's leaders have every nonce.

Measured with the `even` episode of `partition` extended to 11 s, at 2,000/s with 200,000 accounts, old and new side by side on 32 cores:

| Seed | Before: receipt p99 of the 10 s windows, in s | Timeouts | After | Timeouts |
|---|---|---|---|---|
| 1 | 30.0, 25.3, 15.3, 5.0, 1.1 | 284 | 13.1, 4.8, 1.1, 1.1, 1.1 | 0 |
| 2 | 27.0, 20.7, 10.8, 2.6, 1.1 | 52 | 12.2, 3.7, 1.1, 1.1, 1.1 | 0 |
| 3 | 27.8, 22.2, 11.7, 2.6, 1.1 | 37 | 12.2, 3.6, 1.1, 1.1, 1.1 | 0 |

The first two windows contain the 12 s without a final block. The scenario's own 3 s partition was too short to reach the 30 s timeout.

## Figures

`go test ./internal/mempool -run xxx -bench . -benchtime 20x`, one core of a shared AMD EPYC virtual machine, Zipf senders
over 200,000 accounts, nonces in a Go map.

| Operation | Time |
|---|---|
| Select 50,000 of 50,000 | 0.14 ms |
| Select 50,000 of 140,000 | 0.86 ms |
| The same two, when 1,024 listed transfers use pending nonces | 3.9 ms and 9.2 ms |
| Hash a submission and refuse it | 2.8 µs |
| Add, per transfer | 1.9 µs |
| Finalize, per transfer | 2.3 µs (115 ms for 50,000) |

`Finalize` is dominated by look-ups in four large maps, and holds the lock meanwhile. It runs between blocks, so it was
first left as it is. That was wrong at 50,000/s: see [overload.md](overload.md).

## Fees and funds

With `min_fee` 10, an emptied account got 5,000 transfers into blocks for nothing, because the pool looked only at nonces.

| Option | Verdict |
|---|---|
| Refuse a transfer whose fee the balance does not cover | A recipient with a receipt from one producer would be refused by another that commits a few milliseconds later |
| Simulate the sender's transfers without credits, so that an overdraft burns only its fee | Unsound. A credit earlier in the block lets the overdraft take everything, and the later fees go unpaid (`TestOverdraftThatACreditCoversLeavesNoFeeUnpaid`) |
| **Subtract amount and fee down to 0, and let the rest wait** | Chosen. It is a lower bound whatever the credits. Its cost: a run of overdrafts with a positive fee fails at one a block |

Admission counts only the executable transfers that pay at least as much, so a higher fee always fits, and memory is bounded by evicting the
cheapest. Comparing exact fees would let a flood be verified again for 1 unit more, so admission compares 4 bits. A price that rises with the
pool's size needs no eviction, but a ladder of 17 fee levels fills such a pool. A transfer ranks by the lowest fee before it: otherwise a cheap
transfer with a near expiry would carry a run of high fees that are never paid. The quarter of a block for the oldest transfers stays, because a
pending transfer cannot be replaced with a higher fee.

Wallets take the going fee from a header of the last response. A request for it would add a round trip to every payment. So the first payment
of an idle wallet can carry an outdated fee, and then competes with the flood on equal terms.

## Selection on an uncommitted parent

`Select` reads every executable sender from the parent's state, and so depends on neither the parent's commit nor its `Finalize`. Treating the
parent's transfers as a prefix would save the reads, but misses its credits and needs the list of unfinalized ancestors.

Sorting a block by the sender's trie key lets the senders of a bucket share their upper paths. By itself, on 3 million accounts and 8 cores:

| Transfers | Payload before, bytes | Payload after | Execute before, ms | Execute after |
|---|---|---|---|---|
| 500 | 6,578 | 5,855 | 5.1 | 4.9 |
| 5,000 | 53,712 | 43,847 | 12.3 | 11.5 |
| 50,000 | 395,021 | 316,165 | 67.2 | 57.8 |

Transfers that need a credit from their own block come last, in order of arrival, so sorting makes none fail that would have succeeded.

## Cost per transfer

`GOMAXPROCS=8 go test ./internal/producer/mempool -run xxx -bench BenchmarkBlock -benchtime 15x`, on a real state of 3 million accounts, while the
machine's other half was busy. One run each. Times are wall µs per transfer for blocks of 50,000.

| Version | Admit | Select | Finalize |
|---|---|---|---|
| 0.1, whose `Finalize` uses up to 8 cores under the exclusive lock | 3.9 | 0.005 | 1.1 |
| Queues by sender in Go maps, `Finalize` on one core | 4.8 | 0.45 | 4.3 |
| Prefetched hash tables, a counting filter of recipients, an inline first entry and one account read | 2.7 | 0.45 | 2.3 |

It was a wrong guess that the account reads would dominate the second version: a third of it was the first cache miss of each map access, which
a Go map cannot overlap. The four changes of the last row were not measured apart. The trie reads are now about half of the time.

`Select` became slower: 0.7 ms for a block of 500, and 1.1 µs per selected transfer with 125,000 pending. In return `Finalize` can leave the path to the
next block, and holds the lock for 128 senders at a time. With 140,000 other senders pending, finalizing 100 transfers fell from 5.0 to 0.57 ms
(`BenchmarkFinalizeSmallBlock`). The rest is a scan of one 40-byte summary per sender for expiries. A heap would remove it, at several cache misses per transfer.
