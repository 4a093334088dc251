# Damage to a third of the signing records halts finality (open)

A documented limit, shown on real processes by an independent test of the core, which changed one bit in two of four records. Any damage discards the whole record, and a host without one
signs only after new final blocks. `TestKnownBugOneChangedBitInAThirdOfSigningRecordsHaltsFinality` shows it. The operator's exit is `checker record create`.

| Option | Outcome |
|---|---|
| Use the readable prefix | That is an old record, which may sign twice |
| Correct one bit from the frame's CRC-32C | It does not cover a lost sector, and takes heavier damage for one bit with a probability of the frame's bits in 2^32 |
| A second file that is synced before each signature | Safe, but it doubles the syncs on the path of every vote. A release that does not know the file leaves it stale, and it then acts as an old record |
| A second file without syncs, used only to replace damaged frames | The best design |

In that design the first file's header and intact frames decide how long the log is. A frame of the copy is used only if it has the file's random marker, the damaged frame's offset and a valid checksum.
So a stale copy cannot shorten the record, and the result is the original or counts as lost. Damage to the header and the last frame together stays a loss.

It is not built. It adds a write to every vote and a stored file, and has not had the simulation's seeds or a measurement with leaves.
