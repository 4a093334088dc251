# Replacing each host's disk in turn made the newest backup useless

An independent test of recovery replaced the hosts' disks one at a time, waited for `/readyz` each time, and then lost every producer's disk. The backup was seconds old, yet no host had the later blocks, because a host stored only what it had verified since its start.

A mesh host that starts with an empty database now fetches the certificates and its own buckets of `bucket_retention_minutes` from other mesh hosts, newest first. It verifies them as a rebuilding producer does, pauses while it sees no new block, resumes after a restart, and is not ready until it has finished. It ends early after 8 consecutive blocks that no peer supplies, or at its size limit.

The messages exist already. A host now also answers other mesh hosts, one request at a time and at most 16 MiB a second for all of them, and sends an empty answer so that an empty bucket costs no timeout.

| Rejected | Why |
|---|---|
| Only a metric and advice | The default procedure would still lose final payments |
| Whole blocks from producers | 50 times the bytes at 100 buckets, on the links that finality needs |
| Leaves restore too | They reach only their uplinks, and each bucket then has hundreds of copies |

The cost is the wait for `/readyz`: at least 80 s with three peers at one block a second, and longer in proportion with a shorter interval. The host votes meanwhile.

`TestReplacingEveryDiskInTurnLosesNoBucket`, `TestRestoreSurvivesAPartitionARestartAndAFalseBucket` and `TestRestoreEndsIfNoPeerHasTheBlocks` show it.

A leaf and an only mesh host restore nothing (`TestKnownBugLeafWithANewDiskRestoresNoBlock`).
