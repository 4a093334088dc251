# Two races at a gateway's first snapshot

**Found by** the full CI, in the tests with the race detector.

| Symptom | Cause | Fix |
|---|---|---|
| A devnet's gateway stayed at number 0 for 30 s | Inferred from the duration, since its log was gone: it asked for a snapshot before its source had committed block 1. Gateways share a source's snapshot until it has been idle for 30 s, and nobody accepts number 0 | A snapshot of number 0 is never shared |
| `gateway export --number 15` failed on a gateway that had started from number 12 | The first old snapshot was the state after the first commit, which was 16 after a batch or a crash, and it replaced the download | The first old snapshot is a copy of the stored one |

`TestChangedBitInEachRegionOfEachFileOfEachRole` also stopped its gateway without waiting for the blocks before its snapshot, and now waits.

**Tests.** `TestSnapshotOfNumberZeroIsNotOfferedAfterTheFirstBlock` and `TestFirstOldSnapshotIsTheStoredOne`.

That fix also changed the last step of `TestKnownBugPruningLeavesStoredBlocksWithoutAnEarlierSnapshot`, which now checks every step. Nobody else has checked these two changes of tests.
