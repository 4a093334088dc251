# A failing disk made a node panic

An independent test of the operator's tools shut a producer's file system down under load. Twice in about 50 runs the producer panicked with status 2, where the runbook promises status 1. No data was lost.

Pebble reports a failed log write as fatal only to a commit that waits for its sync. A later commit panics, and so does the switch to the next log. Recovering is no fix, because that second panic unlocks an unlocked mutex.
The database's file system now exits with status 1 at the first failed write, sync or creation of a write-ahead log, and at a failed directory sync. It costs nothing.
`TestFullDiskExitsProcessWithCause` shows it.

That fix exempted the time in which the database opens or closes, on the wrong guess that Pebble then returns every error. A later independent test got a panic in 61 of 342 failures during a start, from the directory sync after a new manifest.
A failed directory sync now exits at any time (`TestFailedDirectorySyncDuringOpenExitsProcessWithCause`).

That still left 12 panics in 719 failures, as the test of that fix showed. Open flushes the old log, which can start a compaction, and then creates the new log and the options file. If one of those fails, it closes the file cache under that compaction.
Only Close is now exempt, and the options file counts like a log (`TestFailedWriteAfterTheFlushOfOpenExitsProcessWithCause`).
