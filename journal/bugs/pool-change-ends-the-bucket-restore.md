# After a change of the pool, a host restored only the last two epochs

An independent test of the fix for [replaced disks](replaced-host-disks-lose-the-buckets.md) let one host join a chain with 4 s epochs, and then replaced each disk in turn. A backup that was 20 s old no longer restored.

A host with an empty disk downloads only the last two bond tables. It could not tell its buckets in an earlier epoch, and ended the restore there.

It now fetches every bucket of such a block, from one mesh host after another, until it has all the header's transfers. A fixed share for each host was rejected: all old holders of a bucket could be replaced before its first new holder.

The cost is whole blocks in place of the host's share, within the store's size limit. The default epoch is longer than the default retention, so it does not arise by default.

The same procedure on real processes shows the fix. The Go suite has no test of it yet.
