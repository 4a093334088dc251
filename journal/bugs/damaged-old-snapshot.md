# One damaged snapshot failed an export

Found by reading. `gateway export` read the snapshots from the newest to the oldest, and failed at the first damaged one, also if that was newer than `--number` or an older one was intact.

It now verifies each snapshot's certificate and state, skips one that fails, and replays more blocks from the next older one. If none is left, the error names the damaged files.
That costs one certificate check for each newer snapshot. `TestExportSkipsADamagedSnapshot` shows it.
