# One changed bit in a third of the signing records halted finality

A documented limit, shown on real processes by an independent test of the core, which changed one bit in two of four records. Any damage discarded the whole record, and a host without one
signs only after new final blocks.

## Fix

`signing-record.log` holds two copies of the log, interleaved in blocks of 4 KiB (log version 3). A start takes each frame from a copy in which it is valid, logs the damage and rewrites the file.

| Option | Outcome |
|---|---|
| Use the readable prefix | That is an old record, which may sign twice |
| Correct one bit from the frame's CRC-32C | It does not cover a lost sector, and takes heavier damage for one bit with a probability of the frame's bits in 2^32 |
| A second file that is synced before each signature | It doubles the syncs on the path of every vote. A release that does not know the file leaves it stale, and it then acts as an old record |
| A second file without syncs, used only to replace damaged frames | After a power loss it lacks the latest frames, and backups must know to leave it out |
| Both copies in one file | Chosen |

## Safety

No signing rule changes. One sync covers both copies, so each alone is a complete log with the guarantees of version 2, and neither can be restored, removed or skipped without the other.

- The result has every frame that either copy has, so a stale block in one copy cannot shorten it. It must reach the higher of the valid synced sizes, and no marker may follow it in either copy.
- Frames count only under one marker, which is random for each file. Valid first frames with two markers count as damage.
- An earlier release refuses version 3. If the first header is damaged it counts the record as lost. It never reads an old record.

A record is still lost if a frame is damaged in both copies, or if neither has both its header and its trailer. That includes a truncated or deleted file, and may follow from one run of damage above 4 KiB.
A third of the stake without records halts finality, as it does with empty disks, and the operator's exit is `checker record create`.

`ordering.log` keeps one copy: a producer without it rejoins through a seal query, which needs no new final block.

## Cost

The file has twice the size. An append has the same one sync, and four or five writes instead of two. On a shared machine, `BenchmarkLogAppend` took 277 to 321 µs and `BenchmarkMirroredLogAppend` 317 to 321 µs, in three runs each.
To return to an earlier release, a host needs `checker record export` and `import` into a new data directory.

## Tests

`TestOneChangedBitInEverySigningRecordDoesNotHaltFinality` shows the fix. `mirroredlog_test.go` in `storage` changes bits, zeroes blocks and replaces them with older ones, also after a power loss, and crashes at every operation.
Two tests changed with the format: `TestDamagedRecordCountsAsLostAndDoesNotBlockTheStart` damages both copies, and `TestLogStaysBoundedOnAHostThatNeverVotes` applies its bound to each copy.
