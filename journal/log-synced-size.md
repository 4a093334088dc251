# Telling a torn write from damage in a log

Version 1 took any invalid tail without a later frame marker for a torn write. Zeroing the last 4,096 bytes of a signing
record also erases the markers, so the host fell back 8 numbers and counted as intact.

| Option | Result |
|---|---|
| Every invalid tail is damage | Rejected: a power loss across the network could cost a third of the stake its records |
| The tail must start with a frame header that covers it | Misses truncation, and calls a torn write whose first sector was lost damage. Kept only for version 1 files |
| A separate, unsynced file with the size | Not built: after a power loss it lags by the kernel's writeback delay |
| The synced size in the log's header | Chosen |

The size is written after the sync and not before it, so it never exceeds what is durable and needs no sync of its own.
After a stop or a kill it covers every frame, so one changed bit in the last frame is detected too.

It adds one dirty page to each sync. `go test ./internal/platform/storage -run xxx -bench LogAppend -benchtime 5s`, on ext4 on
the virtual disk of a shared 32-core machine, alternating, in µs an append:

| Run | 1 | 2 | 3 | 4 | 5 | 6 | Median |
|---|---|---|---|---|---|---|---|
| Without the header write | 327 | 342 | 328 | 324 | 321 | 403 | 327 |
| With it | 331 | 363 | 348 | 345 | 545 | 381 | 355 |
