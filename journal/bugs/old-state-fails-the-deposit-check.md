# A state from before the latest epochs was not restored

An independent test of recovery restored a gateway's export of an older number, and a backup into a directory in which a wiped producer had already run. Both failed with "it lacks the queued deposits", and so did the download of such a state.

Only an epoch's state gives its count of collected deposits, and nodes keep three. Without one, the check used a lower bound as if it were the count. It now uses the first epoch from the state's own on that has a state. That suffices, because only the latest bond table's deposits are still proposed. The stored counts are no longer needed.

Writing the counts into `epochs.json` was rejected: nothing proves them, and existing backups lack them. `TestBackupAndOldExportRestoreAChangedChain` shows both cases.
