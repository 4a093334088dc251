# The repair of one changed bit deleted or hid intact blocks

## How it showed

Independent tests of gateways, a code review and a test of old leads each changed one bit in a data directory:

| Changed bit | Effect | Cause |
|---|---|---|
| The footer of a new table | An archive lost 20 of 20 receipts, all of which were in another, intact table | `Get` fails for every key within a damaged table's bounds. The repair dropped those keys, and then replaced the range on every level |
| The data block with the block store's metadata | The archive deleted 129 of 176 bodies | Missing metadata counted as a new store, so the snapshot's rebase took every body for abandoned |
| A block without an index file | History pages omitted earlier blocks and claimed to be complete | The block became a gap and its refetch a run. Lookups take every block below a run for indexed |
| The data of a fraud proof | A panic at every start | The record's metadata survived its data |
| An index file, in a halt | `not_ready` until the next final block | Only a commit started the maintenance |
| The version of a log | An exit at every start | No checksum covers that byte, so damage looked like a later release |

The search for the same mistake found more, by reading:

- Pebble takes any invalid chunk of its manifest for a torn write, opens the older version and deletes the newer tables.
- It does the same near the end of the write-ahead log, which held up to 32 MB of a stopped node's blocks.
- The repair read a table only up to its first damaged block and back to its last, and lost those in between.
- A damaged block after the state snapshot moves the head back. If a snapshot then skipped the later blocks, their bodies were deleted.
- A lost key for the latest certificate's number hid every certificate.

## Fix

- Where `Get` fails, the repair takes the newest value that any table still has. It reads a damaged table block by block, by the checksums, without its footer or index,
  and keeps the file as `NUMBER.sst.corrupt`. A key may thus revert to an earlier value. Only the block store's metadata cannot tolerate that, so it is deleted.
- Missing metadata is rebuilt from the final records. An empty `archive` file repeats the one setting that they do not show. Assuming an archive was rejected: a pruning producer would fill its disk.
- A rebase deletes no body that a final record names, and a gap is filled from the database before any peer is asked.
- The scrub rewrites a recent block from memory. The maintenance also runs every 500 ms without a commit.
- A record without data is removed at the start or at its first read, so gossip supplies it again.
- The node refuses a manifest whose invalid chunk no crash can explain, before Pebble opens it. A clean stop flushes the write-ahead log.
- A later log version must cover its version byte with the header's checksum. Without that, an unknown version is damage.

An independent retest found that the flush at a stop made Pebble panic on a failing disk. Recovering from it failed, because the panic unlocks a mutex twice. The node now tests a write first (`TestCloseOnAFailingDiskReturnsTheCause`), and waits at most 10 s for the flush.

Rewriting only the damaged file in place was rejected: Pebble's caches are keyed by the file number, so it needs a reopen under running readers.

## Cost and limits

A stop writes one table, which the next start wrote before. A start reads every stored fraud proof, evidence and list once.
Damage to the write-ahead log after a crash has [its own entry](damaged-write-ahead-log.md).
The blocks after a damaged one that follows the snapshot get `not_ready` until a peer supplies that block or a snapshot.

## Tests

`TestChangedBitInEachRegionOfEachFileOfEachRole` changes a seeded bit in four regions of every file of a producer, a host and a gateway, and starts each alone.
`internal/platform/storage/damage_test.go`, `blockstore/recovery_test.go` and `records/damage_test.go` have one test for each cause.
`TestOverlappingDamagedTablesAreRepairedTogether` expected a key of a table with a damaged footer to be lost, and now expects its value.
