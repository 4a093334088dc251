# Segment files

## Problem

Every value lived in Pebble: a body was written to its log, to a table, and sometimes again by a compaction, and a producer wrote it once more to a body file.
Pebble also held the only copy, so the node repaired Pebble's private formats online (900 lines), and a truncated manifest could delete intact tables.

## Options

| Option | Result |
|---|---|
| Files for blocks and buckets, Pebble for the rest | Not built. Certificates, lists, proofs and the alarm would still need the repair. A host's vote and a producer's commit would sync two files, and the order between them needs its own crash argument |
| One file set for each retention class | Not built. Pruning would never copy, but one write spans classes (a bucket and the inputs of its vote), so it would take several syncs |
| Pebble's value separation | Gained 9% of the writes ([block-storage.md](block-storage.md)), and keeps the log and the manifest as the only truth |
| The index in memory | Not built. A day of 1 s blocks has 9 million keys, and an archive has no bound |
| **One log under `storage.Database`, and Pebble as its index** | Chosen. Every role gets one write and one sync. The contract of the interface is unchanged, so the block store's handling of lost keys and the simulation's model of a database still apply |

## Design

`internal/platform/storage/segmentdb` appends each write as one frame to the newest file in `segments/`. A frame has a checksummed directory of its keys and deletions, and a checksum for each value.

- **The index is derived.** It maps a key to a file, an offset and a checksum, has no write-ahead log, and holds a checkpoint and the list of its segments. A start replays the directories after the checkpoint.
  An index that does not open, fails a checksum or names other files is removed and rebuilt. A truncated manifest is merely an older checkpoint.
- **The index is never ahead.** The log is synced before Pebble creates a table. So a checkpoint beyond a file's end proves damage, and no power loss causes a rebuild.
- **Torn or damaged.** A segment is sealed and synced before the next gets a frame, so only the newest can be torn. The next file exists before the seal, so a sealed newest segment proves a loss.
  At first the seal came first, and a start without the index took a missing newest segment for an interrupted rotation, without a report. Each frame names the size that was durable before it, and an empty frame follows each sync.
  Invalid bytes below such a size are damage; the others are cut off. Frames start with a random marker from the file's name, so a reader finds the next one and a memo cannot imitate it.
- **Damage loses one value**, or one write if the index has to be rebuilt from a damaged directory. It changes `storage.RepairKey`, which starts the block store's scrub and refetch.
  One changed bit would have cleared an alarm, so it is stored in two writes. A lost segment can take both, and the node then depends on its signing record or its peers' evidence.
- **Pruning deletes files.** A background scan of the index, limited to 1% of the time, counts each segment's live bytes. Adjacent segments that are seven eighths obsolete, or a quarter if the whole database is, are replaced by one with their live values and deletions, at the same position in the order.
  Counting at each write would need a lookup for each key, and a scan for each range deletion, before a vote's sync. Copying survivors to the log's end would reorder them with deletions.
- **Zeros ahead.** A sync that extends a file commits the file system's journal. So a write that extends it adds 512 KiB of zeros, or 64 KiB after a large one.

What remains undetected: damage to the last synced write when a power loss has also taken its empty frame, and a newest segment that is truncated while the index is lost or older. Both equal a power loss or an older backup.
A start verifies the newest segment. Damage in older ones is found when a value is read or copied.

## Body files

A producer syncs each undecided body a second time, to a body file ([lost-decided-body.md](bugs/lost-decided-body.md)). That copy was removed once the repair of an index kept the segments, and then restored.
Without it, finality halted if every producer with a decided block that no host had lost or damaged that block in `segments/`, and kept `ordering.log`. Release 0.3.0 survives that, and the repair of a pruned producer's `state.snapshot` still discards the segments.
The tests, the simulation's script and the model had been changed to lose only the index, so they hid the weaker guarantee. They lose the whole block store again.

The copy costs one concurrent write and sync for each block. Its options are in that entry: the cheaper ones halt, risk a second seal, or only move the sync.
With 4 producers and 1 host on shared cores, `bucketchain bench --rate 5000 --duration 12s`, and 1 s blocks whose one bucket held about 3,100 transfers, in two alternating runs (db291f55 against e5d9a250):

| | Without body files | With them |
|---|---|---|
| A producer's `write_bytes` for a transfer | 205; 205 | 371; 373 |
| The ordering stage's p50, ms | 10.0; 6.9 | 11.6; 7.2 |

So the guarantee costs 167 bytes a transfer, which computes to 33 MB/s at 200,000 transfers a second. The difference in latency is within the noise. Larger blocks were not measured.

## Migration

Pebble's files move to `database/legacy/`. Their keys are copied in order, a quarter of a segment at a time, and each batch is synced before Pebble excises its range. Every step can be repeated, and nothing else is written until that directory is renamed.
A range ends at a key that was already read. When it ended after the last copied key, a damaged block there made Pebble drop the rest of that table without an error: 13 of 17 keys in the test.
Meanwhile `segments/migration-incomplete` exists. Without it, an operator who moved `database/` away after a failed start, as the runbook of 0.3.0 says, got a part of the keys and no report.
The data directory's version 3 stops earlier releases. Their `--predecessor-data` ignores that file and would have read an empty database, so `database/` also has a marker of a Pebble format that does not exist.

The salvage of damaged tables survives as `pebbledb`, which only the migration and `--predecessor-data` use. Without it, one damaged footer would cost an archive every key in that table's range during its upgrade.

## Measurements

`go test ./internal/ledger/query -run '^$' -bench History -block-size B -transfers N` on 8 cores of an idle AMD EPYC virtual machine, c6f1c7b against bd945b4, with the range of three alternating runs.
Neither side has the body file. The two smaller blocks have 100 votes each.

| | Pebble | Segments |
|---|---|---|
| Blocks of 100: `PutBody` with its sync, ms | 0.69 to 0.74 | 0.55 to 0.60 |
| Blocks of 100: bytes written for a transfer | 1,235 to 1,247 | **1,568 to 1,573** |
| Blocks of 5,000: `PutBody`, ms | 2.5 to 2.7 | 2.2 to 3.3 |
| Blocks of 5,000: CPU µs and bytes for a transfer | 2.6 to 3.0; 566 | 1.7 to 2.1; 332 |
| Blocks of 50,000: `PutBody`, ms | 13.5 to 15.4 | 13.1 to 16.6 |
| Blocks of 50,000: CPU µs and bytes for a transfer | 1.9 to 2.7; 577 | 1.4 to 1.7; 333 |
| With 10 million transfers: a process that opens and closes the store, s | 0.22 to 0.41, and 0.10 to 0.12 the second time | 0.08, and 0.10 to 0.11 without its index |
| Receipts a second, from buckets of 500 | 13,200 to 15,100 | 14,400 to 15,300 |
| Unknown IDs a second | 104,000 to 114,000 | 101,000 to 108,000 |
| History pages a second | 890 to 1,000 | 930 to 1,040 |

Small blocks write more, because the zeros and the 16 KiB units count. Lookups did not change beyond the noise. At 200,000 transfers a second, storage computes to a third of a core.
Over four fifths of that is the transaction index, as are about 150 of the 333 bytes. Hashing its senders in batches, with a cheaper filter, later took `Maintain` from 71 and 76 ms a block to 65 and 67, in two runs on shared cores.

One run each on shared cores:

| | Pebble | Segments |
|---|---|---|
| `-bench SyncedWrite` in `segmentdb`, 3 KiB: p50 and p99, µs | 378; 961 | 174; 929 |
| 30 KiB | 523; 2,673 | 238; 1,882 |
| 150 KiB | 912; 4,579 | 828; 4,211 |
| 1 MiB | 3,482; 15,932 | 2,143; 7,025 |
| A devnet with 1.2 million transfers in 1 s blocks, `write_bytes` for a transfer: producer, without body files on the right | 761 | 375 |
| A host that verifies every bucket | 565 | 183 |
| A gateway | 643 | 408 |

A devnet of 0.3.0 with 750,000 receipts was killed, and its producer was killed five more times during the migration. Its data peaked at 296 MB, from 283, and the audit then found every receipt.

## Staggering

Equal stores reached each merge of the transaction index at the same block. Each producer now has its own merge factor between 3.5 and 4.5, so at most 2 of 8 start a large merge together in the test's 1,000 runs.
An entry is rewritten 3.5 to 4.0 times there, against 3.0 just before the factor 4 reaches its next large merge. Delaying a merge was not built: the runs behind it would pile up or be rewritten once more.
Snapshots already had a different period on each producer, and were left alone. The effect on latency was not measured.

## Wrong guesses

- **Rewriting every segment that is a quarter obsolete.** The oldest segment expires in steps, and was copied at each. A host with `bucket_store_mib = 50` and 100 ms blocks wrote 390 bytes a transfer. The whole database must now be as sparse.

- **One write of 512 KiB of zeros.** Blocks of 100 transfers then counted 2,951 written bytes a transfer, against Pebble's 999. The likely cause is that Linux caches a large write in large units and accounts a whole unit for each later sync, so the zeros are now written in pieces of 16 KiB.
- **Keeping the segments in `database/`.** The runbook of 0.3.0 has operators move that directory away. With the segments beside it, that step loses nothing.
