# The documented archive of a data directory held only a link

An independent test of the operator's tools ran the runbook's `tar` command in the systemd layout, where `data` is a symbolic link. It exited with
status 0 and stored only the link, so an archive's history was lost with its disk. The command now follows the link, and the extraction keeps it.
The test of the runbook's shell blocks runs both commands, on a plain directory, and `TestTarRestoreOfTheOperatorDocsKeepsALinkedDataDirectory` on a link.
