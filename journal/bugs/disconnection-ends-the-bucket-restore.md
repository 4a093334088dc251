# A short disconnection ended a host's bucket restore for good

An independent test of the fix for [replaced disks](replaced-host-disks-lose-the-buckets.md) restarted the other mesh hosts once during each restore. The host became ready without its buckets, and a backup that was 30 s old no longer restored.

The restorer knew only its connected peers. With none, its window stayed empty, which counted as the end. It also skipped a disconnected holder of a bucket, and never repeated a request that a restart had lost.

The restore now ends only at the retention, the size limit, the host's first epoch, or after 8 unavailable blocks. A block waits for a disconnected peer that may have what it lacks, for 30 s in total for each peer, so neither a dead nor a flapping peer keeps the host unready. A request is repeated after a disconnection or a first timeout. With every peer down for that long, the host is ready but keeps its progress, and resumes when one returns.

Waiting without a limit was rejected, because one dead host would block every disk replacement. The cost is up to 30 s more until `/readyz` with a dead peer. A bucket whose only other holder is down for longer is still skipped.

`TestRestoreContinuesAfterEveryPeerRestarts` shows it, and `TestRestoreEndsAlthoughAPeerStaysDownAndNoOtherHasTheBlocks` the limit.
