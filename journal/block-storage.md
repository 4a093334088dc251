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

## Limits

- Pruning keeps up to a sixteenth more than the retention, and the blocks after the snapshot.
- A lookup in a range that a snapshot skipped finds nothing until that range is backfilled.
- `archive = true` turns pruning off. It is off by default because 5,000 transfers a second are 90 GB a day.
