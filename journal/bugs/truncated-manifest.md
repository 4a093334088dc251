# A truncated manifest made a node delete its newest tables

Found by reading, after the checks for [a changed bit](repair-deletes-intact-blocks.md) in the manifest. A manifest that has lost its last records, or has zeros in their place, is a valid older one.
Pebble opened it and deleted every table that it did not name: in the test, 90 of 100 keys were gone without a warning. It refuses such a manifest only if a later compaction has deleted a table that it names.

## Fix

After each sync of the manifest, the database creates the empty file `synced-manifest-size.NUMBER.SIZE` and removes the previous one. A start refuses a manifest whose valid records end before that size, and deletes nothing.
The file is created after the sync, so it never claims too much, and it is not synced itself. That costs one creation and one removal for each flush or compaction, in the background.

| Rejected | Reason |
|---|---|
| Require the write-ahead log that the manifest names | After a replay, Pebble's manifest names a log that never exists. The repair of a damaged log removes one too |
| Refuse a table that the manifest does not name | A crash in a flush or compaction leaves those. Telling them apart needs the manifest's sequence numbers, whose decoder is internal to Pebble |

`TestTruncatedManifestDeletesNoTable` tries every length, and `TestSizeFileRefusesNoManifestAfterAPowerLoss` shows that a crash causes no refusal.

## Still open

A database has no size file until its first start with this release, or after a copy that skips empty files. `TestKnownBugTruncatedManifestWithoutASizeFileLosesTables` shows that.
