# The repair of a damaged snapshot discarded an archive's history

Found by an independent test of the operator's tools. After one changed bit in `state.snapshot` a node exits, and the runbook said to move that file and `database/` away together.
The only archive, a producer or a gateway, then became ready with no more than its peers' retention. Old receipts were gone, although no block had been damaged.

The snapshot is derived data. Without it a producer replays its blocks from the genesis, and a gateway downloads a state and keeps its blocks.
The runbook now moves only that file, an archive's error says so, and the row for `database/` states what an archive loses.
Ignoring a damaged snapshot automatically was rejected: the next snapshot would overwrite a file that is only unreadable for now, or has a later format.

`TestArchiveKeepsItsHistoryWhenOnlyItsDamagedSnapshotIsMovedAway` shows it.
