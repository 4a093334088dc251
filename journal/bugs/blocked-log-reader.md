# A blocked log reader stopped a host's votes

A node logged with a blocking write to standard error, also on its event loop. With a full pipe, the first warning of a stall stopped the loop for good, while `/healthz` answered 200.

| Option | Result |
|---|---|
| `O_NONBLOCK` on the descriptor | The flag is shared with every process that has the pipe, tears lines, and does nothing for a file on a hung disk |
| A queue that is only flushed at the end of `Run` | Pebble's fatal error logs and calls `os.Exit`, so the line with the cause would be lost |
| A queue of 1 MiB, flushed after each error line and at the end (chosen) | A flush waits until 1 s after the backlog began, so a blocked reader costs 1 s once and not for each line |

A full queue drops the newest lines, since the first ones of a fault name its cause. `bucketchain_log_dropped_lines_total` counts them, and failed writes. A SIGKILL or a panic can lose the queued lines, normally none.
`audit --follow` keeps its blocking log: its findings must not be dropped, nothing waits for it, and it catches up afterwards.
