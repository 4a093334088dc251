# Block storage

## Problem

At 50,000 transfers a second a producer stores 8.2 MB of transfers a second, and 150,000 index entries with random keys:
one for the ID and two for the accounts' histories. The block must be durable before the producer votes, and receipts
must be served as soon as the certificate exists. The store has to do that on a fraction of a core, prune with bounded
disk use, and share one disk with 7 other producers on a devnet.

## Design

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

## Limits

- A lookup of an unknown ID scans one page in every epoch: 85 scans at the default retention of 86,400 blocks. Pending
  and recent transfers never reach the disk.
- Pruning keeps up to a sixteenth more than the retention, the blocks after the snapshot, and the rest of the oldest
  index epoch.
- A lookup in a range that a snapshot skipped finds nothing until that range is backfilled.
- `archive = true` turns pruning off. It is off by default because 5,000 transfers a second are 90 GB a day.
