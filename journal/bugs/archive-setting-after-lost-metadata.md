# Lost metadata changed whether a node is an archive

Found by reading the rebuild of the block store's metadata. Tests showed both directions.

- A store above its retention counted as an archive even without the file `archive`. A store is above it while pruning waits for a snapshot, or after the retention is lowered. Such a producer never pruned again.
- A store without any block ignored that file, and then removed it. So the documented repair, which moves `database/` away, made a pruning node of an archive whose configuration lacks `archive`.

Each start now writes one of the empty files `archive` and `pruning`, and that file decides whenever the metadata is missing. The size decides only in a directory with neither, as release 0.2.0 leaves it.
It costs one directory sync at a start. `TestLostMetadataMakesNoArchiveOfAStoreAboveItsRetention` and `TestArchiveWithoutItsDatabaseStaysAnArchive` show it.
