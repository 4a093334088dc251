# Exports and backups succeeded with an old state

Independent tests of the operator's tools and of a merchant's setup found these on real processes. Each command exited with status 0, and a
successor or a restore from its output lacked final payments.

| Case | Cause | Fix |
|---|---|---|
| `gateway export` after SIGKILL lacked 7 or 8 blocks whose receipts the gateway had served | A gateway never synced a commit. A producer synced after it served the receipts, which left the same gap for one block | The ledger syncs a block's certificate before it serves the receipts, so an export has that block or fails. A gateway also syncs after each commit, so it rarely fails |
| `producer export` of a producer that lacked exactly one block | The highest certificate was stored only if the node was behind when it arrived. One block counts as behind 500 ms later, and a halt brings no further certificate | The syncer checks on each tick |
| `producer backup` of a producer that was cut off | It served any head | It makes the check of a balance read. It still writes the files, because they may be the only copy, and then fails with their number and time |
| `producer backup` and `gateway export` waited for a paused node without end | No timeout | 30 s for the answer to begin, and 10 minutes in all |
| An export that failed on `--from` left `state.bin`, so the corrected command failed too | The table was written last | A failed export removes what it wrote |
| A restore of a backup that is older than the hosts' buckets stayed at "catching up" | Hosts send no answer for a deleted bucket | After 10 s without a commit, `detail` names the missing blocks and the remedy |

The last case still cannot finish: the transfers after that backup no longer exist on any node. A check that demands ready producers there demands
data that the retention has deleted.

A marker for an unclean shutdown was rejected. It would refuse every export after a crash, and a restart without upstreams would clear it.

## Cost

Each block's receipts wait for one more sync on a producer or gateway. While a node catches up, one sync of the highest certificate covers every lower block.

## Tests

`TestCertificateOfEveryServedBlockSurvivesAPowerLoss`, `TestServedBlockSurvivesACrash`, `TestProducerThatLacksTheLastBlockRecordsAndNamesIt`,
`TestBackupOfAnIsolatedProducerFails`, `TestRequestToAPausedNodeTimesOut` and `TestExportThatFailsOnItsTransfersLeavesNoFile`.
