# A pruning gateway cannot export its oldest stored numbers

Open. An independent test of the operator's tools found that `gateway export --number` failed with "block is not stored" for 5 of 7 stored numbers of a `--from-snapshot` gateway with a retention of 60 blocks.
`paid_fee` can be empty in that range too. An export replays the blocks after a snapshot, a gateway keeps one snapshot for every 6 hours, and pruning deletes the blocks after the oldest one.
With the default retention, that affects up to the oldest 6 of 24 hours. The last final state and an archive are not affected.

Pruning only up to a snapshot would exceed the retention by up to 6 hours of blocks, so the interval of the snapshots would have to follow both retention limits. That has not been built.
`TestKnownBugPruningLeavesStoredBlocksWithoutAnEarlierSnapshot` shows it.
