# Producers stayed locked on a block that nobody had

Found by an independent test that followed "Damaged files" in `docs/operations.md`. Three of four producers decided a block that no host received, and then lost `database/`
and kept `ordering.log`. The log held the block's hash, and only the database its body. They resumed the decision, spread it to the fourth, and waited for a header that only the body supplies.

## Fix

Each proposed body is also synced to a file `ordering.log.body-N`, before the producer prevotes or precommits it. At a start, the producer puts the bodies of undecided heights
back into a database that lacks them. A file is overwritten once its height's outcome is synced. The code is `internal/producer/proposal/bodylog.go`.

**Safety.** No voting rule changes. A restored body is validated like any other, and a torn, damaged or foreign file is ignored.

**Liveness.** Every lock and decision has a prevote quorum, and each of its honest members has the body in two places. This also finishes a sealed block whose buckets reached no host,
if a producer has kept its body files. A stall whose body no peer supplies now says so in `detail`.

## Rejected

- **Counting a log without its bodies as lost.** It costs no write. But an absent producer may hold the seal, so a [double seal](double-seal-from-lost-logs.md) would need no lost log.
  An intact producer that learned the decision without the body would also spread the lock again, and a seal that reached the hosts would still halt.
- **Syncing only the file.** The database is synced again before a block's receipts are served, so that sync would have taken over the body's cost.
- **Writing the file only in a stall.** The model's mutation `body file written later` halts.
- **A `storage.FileLog`, or `ordering.log` itself.** It fills new space with zeros before it appends, so a large body would take two writes and three syncs.

## Logs without body files

A review suspected that an upgrade during a stall writes no body file for a block on which the producer is already locked. The first test seemed to disprove that, because a start validates and stores the bodies of the open height again.
But at pipeline depth 2 the next height stays closed without peers, and its decided block had no file. A start now writes the file of each undecided body that only the database has, which also replaces a damaged file.
`TestStartWritesTheMissingBodyFileOfADecidedBlock` shows it with `-pipeline-depth 2`.

The halt remains if every producer with the block keeps `ordering.log` and loses both `database/` and its body files, or loses `database/` before that first start. The first rejected option above is the only way out, and it is unsafe.
`TestKnownBugOrderingLogsWithoutAnyCopyOfTheirBlockHaltFinality` shows it.

## Lists that only the producers' databases have (open)

An independent test of upgrades stalled release 0.2.0 with lists in use, upgraded it, and removed every producer's `database/`. The producers restored the body, and the height stayed sealed without votes, in 3 of 6 attempts with protocol version 1 and in none of 10 with version 2.

A host needs the certified lists of the named certificate before it verifies a bucket. Hosts of 0.2.0 drop them from the signing record at that vote, and store them nowhere else. A body has their proposals without the quorums.
`TestKnownBugListsOfAStalledUpgradeAreLostWithTheProducersDatabases` shows the same halt after it deletes the hosts' stored inputs. `TestListOfAStalledBlockSurvivesOnHostsOrProducers` is its control: either copy suffices.
So the halt needs the loss before the first final block after the upgrade. Repairing one producer at a time avoids it.

A fix needs the quorums in the body file, which changes a stored format, or a message with which hosts accept bare proposals by their hashes.
The confirmed lists that hosts keep for clients do not suffice, because a list set may hold a list that was never confirmed.

## Cost

Each producer writes and syncs each body once more, concurrently with the database's sync and the execution. The files take the space of at most about six blocks.
The ordering stage did not change beyond the noise, with 4 producers and 4 hosts on 5 cores of a busy machine (`bucketchain bench --duration 8s`, median in ms, three alternating runs):

| Load | Before | After |
|---|---|---|
| 100 ms blocks, 500 transfers/s | 4.4, 15.6, 15.5 | 5.1, 15.3, 16.5 |
| 1 s blocks, 5,000 transfers/s | 43.5, 29.0, 54.5 | 40.7, 43.2, 50.2 |

With the other fixes since fe50cce, on an idle 32-core machine at 5,000 transfers/s, the receipt p99 in ms of three alternating 30 s runs was:

| Load | fe50cce | 37666aa |
|---|---|---|
| 15 ms blocks, batches | 67, 69, 67 | 76, 69, 76 |
| 100 ms blocks, phones | 158, 158, 157 | 162, 156, 155 |

Full blocks were not measured. One of 100,000 transfers adds about 16 MB of writes.

## Tests

`lost_database_test.go` in `internal/producer`, `TestBodyStorageRule` in the model, with two mutations, and the simulation's script `databases_lost_after_precommit`, with a planted bug.
The expected-failure test removed every file but `ordering.log`. Its replacement keeps the body files too, as the documented repair does.

With this change and the [timestamp rules](future-timestamp-halt.md), no fresh seed failed. The script ran with 240 seeds.

| Network | Seeds |
|---|---|
| Depth 2 | 2,000,000 to 2,003,499 |
| Version 1 | 2,010,000 to 2,013,499 |
| Depth 1 | 2,020,000 to 2,022,699 |
| Depth 2 with leaves | 2,030,000 to 2,030,299 |

After the later changes to the timestamp rules, the same ranges plus 100,000, and then plus 200,000, had no failure either.
