# The runbook's tar restore replaced the link to the data directory

Found by an independent test of the operator's tools. Under systemd, `data` beside `config.toml` is a link to the unit's state directory. The runbook's `rm -r data && tar -xzf` removed the link and created a directory,
which the service never used. The archive became ready without its history, and `producer export --config` later exited with 0 on the stale copy.

The wrong guess of the earlier correction was that `--keep-directory-symlink` sufficed. It keeps only a link that exists and has a target.

The runbook now creates the link's target, empties it, and extracts into it. The test of the runbook runs that line on a plain directory.
`TestTarRestoreOfTheOperatorDocsKeepsALinkedDataDirectory` runs it on a link, with and without a target, and fails with the earlier line.
