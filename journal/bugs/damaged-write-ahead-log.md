# Damage to the write-ahead log dropped every later write

Found by reading, in the search for [repairs that delete intact blocks](repair-deletes-intact-blocks.md). After a crash, one changed bit in Pebble's newest log silently moved the database back to that point.
A stopped gateway would then export an old state.

## Cause

The first guess was that only the log's last 32 KB are affected, because Pebble looks for proof of a later sync from the next block on. Its test showed two wider causes:

- Each chunk states the offset up to which the log was synced, but Pebble 2.1.7 leaves out every write that filled a block. With blocks of megabytes, the offset stays far below the damage.
- A new database writes its first log, of up to 32 MB, in an older format without that offset.

## Fix

The node reads the newest log before Pebble opens it. An invalid chunk is damage if a later chunk's offset exceeds it, or if that offset rises twice after it. One rise is not enough:
that sync may have begun before the chunk was written. The node then exits and names the file, as Pebble does for the damage that it detects. A start also flushes once, which ends the first log.

| Rejected | Reason |
|---|---|
| Any valid later chunk proves damage | A power loss keeps unsynced pages in any order. `TestTornWriteAheadLogIsNotDamaged` fails with that rule |
| Correct or detect one bit from the CRC-32C | A torn chunk of 32 KB passes for one changed bit once in 16,000 times, and torn chunks are far more common than changed bits |

A start reads the newest log once more, and makes one more flush of an empty table. `TestDamagedWriteAheadLogIsRefused` shows the fix.

## Still open

Damage to the last three synced writes can equal a torn write, and so can damage to a chunk's size or log number in the last 32 KB. Only a later write can prove that an earlier one was synced,
so a second sync for each would move the limit to that write, at twice the syncs on the path of every vote. Peers supply those blocks again. `TestKnownBugDamageToTheLastSyncedWriteDropsIt` shows it.
