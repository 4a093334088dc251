# A node over its disk quota hung instead of exiting

Found by reading the flush at a stop. The database exited only on `ENOSPC`. Pebble repeats a flush that fails with any other error, such as `EDQUOT`, without end.
Writers then stalled once four memory tables were full, and a stop waited for those writers.

The process now exits with status 1 when a flush fails with a system error that is not temporary, as running out of file descriptors is. The data stays in the write-ahead log. It costs nothing.
`TestFullDiskExitsProcessWithCause` has the new case.
