# The runbook's tar restore deleted the data before it had read the backup

Found by an independent test of the operator's tools. The disk filled during `tar -c`, the next line emptied the intact data directory, and `tar -x` then failed. The only full history was gone.
The line also failed halfway on a mount point with root's `lost+found`, and on a new disk where the service's user cannot create the link's target.

A failed backup is now deleted, and the restore reads the whole file before it deletes anything. Both skip `lost+found`, and the page says to create the target as root.
That costs a second read of the backup. `TestTarRestoreOfTheOperatorDocsDeletesNothingWithoutACompleteBackup` runs the page's lines after a full disk and with a truncated copy.
