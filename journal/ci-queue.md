# One queue for CI

`.ci/run` took 39.5 minutes in four stages: 14 for the tests, 4.5 for the promises and 21.5 for the scenarios. Each stage waited for its
slowest step, and scenarios that use 3 cores each left half of the machine idle. In the test stage, the simulation and the model competed at
normal priority with tests that have timeouts. A failed stage also hid the later ones, and its cause was far from the end of the log.

`scripts/run-steps` now schedules all steps by their cores, in three classes. Steps without a real clock run under `SCHED_IDLE` beside
the tests, promises and tolerant scenarios. Scenarios with tight limits run afterwards, as before.

| Option | Verdict |
|---|---|
| `nice` for the CPU-bound steps | A waking thread still may wait for the running one's slice. `SCHED_IDLE` counts such a core as idle |
| Idle steps beside the tight scenarios too | Not tried. They would slow the other thread of each physical core, and those scenarios have little margin |
| GNU parallel or `make -j` | Neither weights jobs |
| `GOGC=400` for the simulation | No gain: 5.2 s of CPU against 4.9 for 24 seeds |

## The first trial

One run of the two busy classes on 32 AMD EPYC cores, with an empty build cache, ended after 800 s. The first five steps took 62 s.

| Step | Wall time, s | CPU time, s |
|---|---|---|
| `go test -race` | 343 | 3,593 |
| `go test ./...` | 453 | 1,494 |
| `npm test` | 220 | 621 |
| The deep model, idle | 537 | 1,565 |
| Each of five `release-promises` | 115 to 195 | 575 to 1,153 |
| A scenario of 18 processes | 17 to 58 | 46 to 169 |
| A scenario of 78 processes | 28 to 46 | 138 to 223 |

The weights follow these figures. The simulation under the race detector had not ended: it has long single-threaded tests, and shared the idle
time with the planted bugs' compilers. Those now start last.

One scenario failed, `crash`. The guess was that an idle process held a lock of the file system. It was wrong: beside 16 idle writers on 4 busy cores, the
slowest `fsync` took 16 ms. The end of the trial's log was not kept. A repetition showed [a lost log line](test-stability.md#stalls) in the last episode, which fits its duration.
