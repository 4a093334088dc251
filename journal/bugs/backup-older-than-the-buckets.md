# A backup that is older than the hosts' buckets cannot be restored

An independent test of the operator's tools set `bucket_retention_minutes = 1`, and restored a backup of 75 s after every producer had lost its disk. The producers stayed at "catching up". `detail` now names the missing blocks.

It is not fixed. The transfers after the backup then exist on no node, and a certificate holds only their hashes, so no restore can compute the later state. Only a further copy prevents that:

| Option | Why it is not built |
|---|---|
| Hosts keep their buckets until a backup covers them | A host cannot verify that a backup exists off the producer's machine. Without backups, its disk would fill |
| Hosts keep snapshots of the state | Hosts are sized to hold no balances. A gateway is that copy, and the runbook recommends one |

The alert `BucketchainBackupExpiring` now fires after three quarters of the hosts' retention, which each host shortens to what its size limit allows. Producers store the time of their newest backup for it.

`TestKnownBugBackupThatIsOlderThanTheBucketsCannotBeRestored` shows it.
