# Producers stay locked on a block that nobody has (open)

Found by an independent test that followed "Damaged files" in `docs/operations.md`. Three of four producers decided a block that no host received, and then lost `database/`
and kept `ordering.log`. The log holds the block's hash, and the database held its body. They resume the decision, spread it to the fourth, and wait for a header that only the body supplies.
Every node reports `has no sealed header`. `TestKnownBugKeptOrderingLogsLockProducersOnALostBody` shows it, and resumes if the logs are lost too.

Removing `ordering.log` on all producers ends the halt, at the risk of [a double seal](double-seal-from-lost-logs.md).

## Design

Store the bodies of undecided heights in a file that is kept with the log, and sync each before the first log entry that names it. A kept log then always has its body,
and a lost or damaged file makes the log count as lost, which is an existing path. No voting rule changes, so the safety argument is the present one.
The cost is a second synced write of each block, on the path of ordering.

Rejected: dropping a lock once a quorum of producers lacks the body and a pool quorum knows no seal. An absent producer may hold both, so this would make the double seal
reachable without a lost log.

It is not built because it changes what a producer recovers from and adds a stored format, and has not had the simulation's seeds.
