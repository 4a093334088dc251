# Block storage

## Problem

At 50,000 transfers a second a producer stores 8.2 MB of transfers a second, and 150,000 index entries with random keys:
one for the ID and two for the accounts' histories. The block must be durable before the producer votes, and receipts
must be served as soon as the certificate exists. The store has to do that on a fraction of a core, prune with bounded
disk use, and share one disk with 7 other producers on a devnet.

## Design

The packed pages and epochs below were later replaced: see [transaction-index.md](transaction-index.md).

- **Transfers are written once.** The durable copy that a vote needs is the final copy: its key is the height and the
  header hash. Finality adds a record with the certificate and one result byte per transfer, and deletes the other
  bodies of that height. Results are not in the body, so a validator syncs the body while it executes it.
- **One value per bucket.** An old receipt reads 500 transfers, not 50,000.
- **Receipts come from memory.** `Publish` makes a block readable before anything is written or the state is updated.
  A bucket's result tree is built by the first receipt that needs it.
- **Packed index pages.** Entries have 14 bytes: 8 of the key, the block and the index. They are collected for 100,000
  transfers or 256 blocks, then written as at most 4,096 values per index, one for each range of keys. A reader checks
  the transaction that an entry points to, so a shared key prefix costs a read and never gives a wrong answer.
  Entries that a crash loses are recomputed from the blocks.
- **Epochs of 1,024 blocks** lead the index keys. Compaction touches only the current epoch, and pruning is four range
  deletions in place of three point deletions per transfer.
- **The state is one snapshot file** plus the blocks after it. It is rewritten after a quarter as many transfers as
  there are accounts (up to half as many again, by producer index, so that producers do not write at once). The file
  is synced every 4 MB, so that no vote's sync waits behind 144 MB. Pruning never passes the snapshot.

## Measurements

`go test ./internal/blockstore -run xxx -bench Commit -benchtime 200x`: 200 blocks of 50,000 transfers between random
accounts, on Pebble. One run each, on a shared 32-core AMD EPYC virtual machine. CPU includes Pebble's background work,
less the 40 ms that making a block costs.

| Index | CPU per block | Disk writes per transfer | Body write and sync | Old receipt |
|---|---|---|---|---|
| One key per entry | 971 ms | 846 bytes | 33 ms | not measured |
| Packed pages (chosen) | 285 ms | 623 bytes | 33 ms | 1.3 ms |
| Packed pages, with Pebble's value separation above 2 KB | 218 ms | 566 bytes | 25 ms | 1.3 ms |

The data is 207 bytes per transfer, and Pebble writes everything at least twice (log, then table), so its floor is 414.

Value separation gained 9% of the writes in this run. It is not enabled: it is experimental in Pebble 2.1, and blob files
are reclaimed later than the tables that pruning deletes, which loosens the disk bound.

Not built: append-only segment files for bodies, which would reach about 300 bytes per transfer. They need random reads
and deletion in the file system interface, and a second crash-consistency argument beside the database's.

## Cost per block at short intervals

`go test ./internal/ledger/query -bench History/none -transfers N -block-size B -votes V`, one run each on shared cores. Times are means per block.

| Transfers per block | `PutBody` with its sync | `WriteFinal` | `PutCertificate` | `Maintain` | CPU, with Pebble's background work |
|---|---|---|---|---|---|
| 100, with 100 votes | 1.1 ms | 0.04 ms | 0.04 ms | 0.3 ms | 2.8 ms |
| 1,500, with 100 votes | 2.0 ms | 0.10 ms | 0.06 ms | 2.1 ms | 8.2 ms |
| 5,000, without votes, up to 100 million | 3.8 ms | 0.21 ms | 0.09 ms | 10.7 ms | 17.9 ms |

So 75,000 transfers a second in 50 blocks take 0.4 cores. `PutVotes` takes 0.2 ms for 100 votes and 1.4 ms for 1,000, off the critical path, and
was left alone. The floor of the writes is now about 335 bytes per transfer for Pebble's log and table, plus 48 for each of an index entry's 5 writes: 575.
The measured 576 is at that floor; only bodies outside Pebble would lower it.

| Change | Gain by itself |
|---|---|
| Tables never span the key ranges of bodies, final records, certificates or votes, and have 16 MB | At 25 million transfers: 548 bytes written per transfer instead of 690, and 15.9 ms of CPU per block instead of 20.2 |
| `GetBody` scans its buckets instead of one `Get` each | Reading and indexing 5,000 blocks of 100 transfers: 2.1 to 2.5 s instead of 4.3 to 5.5 s. A restart's replay makes the same reads |
| A snapshot at most every 10 µs per account | Computed, not measured: with 3 million accounts at 75,000/s, 5 MB/s instead of 14. A restart then replays up to 2.25 million transfers instead of 750,000 |

## Old receipts and history pages

The targets are 30,000 receipts and 1,000 pages of 20 a second, on 8 cores with 100 million transfers. `BenchmarkHistory` gave 5,400 to 7,000 and 300 to 320,
with a page cache of less than half the store. The store's code did not change here, and the target for receipts is still missed.

### The benchmark did not measure a gateway

It had a producer's 4 lookup workers and 2 bulk workers, where a gateway has 16 and 4. Its live heap was a few MB, so it collected garbage far more often than a node,
whose heap grows by at least 40 MiB. It kept 1,000 of the 1,666 tables open, and a node keeps up to 16,384. One run each, on shared cores:

| Benchmark, 1 million transfers | Receipts/s | CPU per receipt, µs | Pages/s |
|---|---|---|---|
| As it was | 7,600 | 327 | 970 |
| With `GOGC=2000` | 15,700 | 193 | 1,700 |
| With a gateway's workers and 40 MiB of ballast | 23,800 | 178 | 2,320 |

Reopening tables took 7% of a receipt's CPU time at 100 million. The benchmark now has all three limits of a gateway. None of this makes a node faster.

### Profile and roofline

A receipt at 100 million, in a run that took 393 µs of CPU time for each. A page repeats the first four rows 21 times.

| Step | µs |
|---|---|
| Three Pebble reads of 30 KB in all: final record, descriptors and bucket | 127 |
| Descriptor tree, 398 SHA-256 blocks | 51 |
| The bucket's IDs and result tree, 298 SHA-256 blocks | 31 |
| Decoding the two records | 19 |
| Index, 7 runs | 45 |
| Garbage collection | 28 |
| The benchmark's client | 25 |
| The rest: HTTP, JSON, decoding the bucket and scheduling | 67 |

So hashing the bucket again, which [gateways.md](gateways.md) blamed, is 8%. This format's floor is about 150 µs: 60 for a request that finds nothing, 40 for the SHA-256 blocks
and an estimated 50 for the system calls that read the data. That is 53,000 receipts a second, and the target allows 267 µs.

The mutex profile showed what the CPU profile did not: 92% of the lock waits were for insertions into Pebble's block cache. Pebble makes 4 shards per core only if each
gets 4 MiB, and otherwise 4 shards in all. The cache of 64 MiB therefore has 4 shards on 8 cores, and one of 128 MiB has 32.

### Options

`go test ./internal/ledger/query -run '^$' -bench 'History/(rec|page-of)' -benchtime 1500ms -transfers 100000000`, alternately on one store, on 8 cores of an AMD EPYC virtual machine.
The table has every run of six rounds in which other processes took at most half a core. With 4 cores taken, the unchanged code gave 8,800 to 13,100 receipts and 370 to 650 pages.

| Option | Runs | Receipts/s | Pages/s | CPU per page, ms |
|---|---|---|---|---|
| Unchanged | 5 | 14,200 to 14,600 | 480 to 550 | 6.4 to 7.0 |
| Stored roots of descriptor groups (rejected) | 4 | 14,100 to 16,500 | 530 to 610 | 5.4 to 6.0 |
| Block cache of 128 MiB | 4 | 17,300 to 18,900 | 780 to 840 | 5.3 to 5.7 |
| That cache and 8 bulk workers | 4 | 16,300 to 19,100 | 1,250 to 1,370 | 5.2 to 5.7 |

- **Group roots.** The final record held the root of each 8 descriptors, 416 bytes a block, so a path took 27 hashes instead of 199. `WriteFinal` took 200 to 216 µs instead of
  142 to 153. At 1 million transfers, where descriptors are often cached, pages took up to 15% more CPU time. A tenth more pages does not pay for a slower commit.
- **The cache and the bulk workers** together meet the target for pages. Both are applied, and four runs of 3 s then gave 1,236, 1,399, 1,245 and 1,405 pages. The cache costs 64 MiB, and needs 16 MiB per core to keep its shards.
  The effect of 8 bulk workers on notifications was not measured. With the cache of 64 MiB they gained nothing: 540 pages in one run, with group roots and on shared cores.
- **Not built: stored result trees.** They save at most the 31 µs above, and need a fourth read or a final record several times as large.
- **Not built: decoding only the needed descriptors**, about 3%, and **not proving a page's 21st entry**, 5% of a page.
- **Not built: a cache of every block's record and descriptors.** It takes 19 KB a block, 380 MB here and ten times that with blocks of 500 transfers.

30,000 receipts need the three Pebble reads replaced, probably by segment files with one read for a bucket and its descriptor's path.

## Descriptor proofs in the buckets

The last guess above was too large: dropping one of the three reads gives most of the gain. These runs used 8 cores of a 32-core Intel Xeon virtual machine
(2.6 GHz, SHA-NI, 125 GB), shared by the server and its clients. Other jobs kept the remaining cores at a load of 15 to over 100, and one binary varied by a factor of 1.8.

### Profile and roofline

CPU time of a receipt at 100 million transfers, in µs, from one profile each. The second was a slow run. The floors are estimates: 5 GB/s for a copy
of cold memory, 1 µs for a system call, 55 ns for a SHA-256 block, and the measured cost of a request that finds nothing.

| Step | Before | After | Floor | What bounds it |
|---|---|---|---|---|
| Index | 33 | 31 | 15 | 8 reads of 4 KB with their checksums |
| Pebble | 128 | 84 | 15 | Two values of 9 KB and an index block. Only a quarter of Pebble's time is the reads: the rest is mostly its caches and iterators |
| Decoding | 33 | 19 | 4 | Copying 18 KB |
| Descriptor tree | 39 | 0 | 0 | |
| IDs and result tree | 32 | 30 | 16 | 298 SHA-256 blocks |
| Encoding and JSON | 18 | 16 | 5 | Base64 of 3.6 KB |
| HTTP, garbage collection and scheduling | 113 | 96 | 30 | `net/http` and the kernel |
| The benchmark's client | 24 | 19 | 15 | |
| Total | 420 | 295 | 100 | The target allows 267 |

No step dominates, but the descriptors cost a read, most of the decoding, a tree and over a third of the 95 KB that a receipt allocated, to yield 336 bytes.

### Changes

The new layout, which is version 2 because the earlier layout 2 was never released, stores those bytes before the bucket's transfers, and the buckets' end indexes in the final record. Only a bucket of at least 16 transfers has the proof.
An honest leader cuts no smaller bucket from a block of 16 or more, unless `max_payload_size` forces it to. Other buckets, and those of earlier layouts, read the descriptors as before.

`-bench History/receipt -transfers 100000000 -directory DIR`, 14 alternating rounds of 3 s or 100,000 requests. Each row adds one change to the row above.
The disk had room for one store, so the first row is the old code with a patch that skips the stored proof. Without the patch, on its own store, it gave 10,700, 15,600 and 16,700.

| Change | Receipts/s, median | Range |
|---|---|---|
| Three reads | 19,800 | 16,300 to 21,600 |
| The descriptor proof in the bucket | 26,100 | 22,500 to 31,900 |
| `Database.View` decodes Pebble's buffer without a copy | 28,900 | 23,600 to 35,900 |
| One receipt is encoded without the certificate cache, which took 8 µs and 5% of the lock waits. The gain is within the noise | 29,200 | 25,600 to 35,800 |

With 11 more rounds of the first and last rows, all 25 have medians of 18,000 (13,500 to 22,000) and 28,900 (20,900 to 37,800). **Nine of the 25 reach the target, and the median misses it.**
In those 11, pages of 20 rose from 1,230 to 1,670 a second to 2,220 to 2,720.

### Cost

`-bench History/none -block-size B`, medians of three alternating runs, or of five with 5,000 transfers. The benchmark always cuts 100 buckets.

| Transfers per block | `PutBody` before, ms | After, ms | Note |
|---|---|---|---|
| 100 | 0.81 | 0.76 | No bucket has a proof. With one in each, a transfer wrote 1,725 bytes instead of 793, which is why there is a minimum |
| 5,000 | 2.9 | 3.7 | Joining the proof and the list copies the transfers. An `AppendBinary` of `TransferList` avoids that: 3.4 |
| 50,000 | 25.1 | 23.2 | 26.0 before Pebble's batch was allocated at its final size, which gains nothing at 5,000 |

Encoding an honestly cut block of 75 transfers takes 87 µs instead of 40. At 100 million, a transfer writes 605 bytes instead of 591.

### Tried and not kept

Prototypes, in nine alternating rounds in which the unchanged code had a median of 30,200 (25,900 to 36,000). The profile gives each of the first three 2 to 4%, which these runs cannot resolve.

| Option | Receipts/s, median |
|---|---|
| Vectorized SHA-256 for the result tree's branches | 29,400 |
| Searching the largest runs first, and stopping at the first entry | 29,300 |
| One socket write for a response, where the 4 KB buffer of `net/http` makes two | 28,700 |
| A block cache of 512 MiB | 31,900 |
| `GOGC=400`. An operator with spare memory can set `gc_percent` | 34,100 |

- **No new format.** The last two changes alone gave 12,800 and 15,200 on a store of layout 2, beside 10,700 for the old code.
- **Wrong guess: the benchmark's order matters.** Six of seven runs after `unknown-id` gave only 20,900 to 26,300. On a refilled store, the same order gave 27,200 to 38,000. The cause of the slow runs is not known.

## Limits

- Pruning keeps up to a sixteenth more than the retention, and the blocks after the snapshot.
- A lookup in a range that a snapshot skipped finds nothing until that range is backfilled.
- `archive = true` turns pruning off. It is off by default because 5,000 transfers a second are 90 GB a day.
