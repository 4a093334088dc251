# A slow backup omitted the lists that the next blocks need

An independent test of the operator's tools backed up 2,000,000 accounts with 100 ms blocks. The command exited with 0, and `next-inputs.json` had no list although the certificate named some.
After the producers and the hosts lost their disks, the restored chain never resumed. Backups and exports read those inputs after they had written the state, and a node deletes a list a few blocks after its last use.

Both now read the inputs as soon as they know the number. It costs nothing. `TestBackupRequestsItsInputsBeforeItReadsTheState` and `TestExportReadsItsInputsBeforeTheState` show it.

No node has the certified lists of an older `gateway export --number`. That export warns, and its file states `missing_list_count`. It does not fail, because a successor or an accountant needs no list,
and a restore after such a loss should use the last final state. `TestKnownBugExportOfAnOlderNumberLacksItsLists` shows it.

Keeping the lists for longer cannot end that halt. A gateway deletes a list only once the block that resolves it is final, and skips one only while later blocks are final.
So such an export always precedes a final block. If a host or producer still has that block, a restore fetches it and needs no list. If none has, the lists would only let the producers
build a second block of that number, which reverts final payments. The remedy is to export the last final state.
