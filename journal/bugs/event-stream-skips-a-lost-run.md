# An event stream skipped the events of a run whose record was lost

An independent test of the nodes changed one bit in the last event ID of a node's latest run. After a restart, a client that resumed from an earlier run got block 14 after block 3, with no error.

The next run's IDs could start below those of the lost run, and consecutive surviving runs counted as adjacent. Each run now starts above every stored event, and stores the last ID of its predecessor. A stream that reaches a link that does not match ends with `pruned`. A run that starts after any repair has no valid link, because the repair may have removed the end of the previous run together with its record.

Rebuilding the lost record from the events was rejected: it cannot show that the first or last event is missing. The cost is one `pruned` for subscribers after segment damage that lost no event.

`storage.RepairKey` also lies within the key range of the events, so the scans now end before it.

`TestNoEventIsSkippedAfterTheLossOfASession` shows it.
