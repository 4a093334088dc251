# Two leaf scenarios failed intermittently in CI

**Found by** a full CI run of release 0.2.0 on an idle 32-core machine: `censor` took 5,326 ms to a list and `invalid-bucket` 4,737 ms to the next
final block, against limits of 3,000. Repeats of the pair gave up to 19,014 ms. Alone, both passed.

**Cause.** `scripts/fault-scenarios` ran two networks of 228 processes at once, and one alone fills the machine in its bursts.

| `censor` with 200 leaves | Send to list, ms | Observed with `vmstat` |
|---|---|---|
| Alone on 32 cores | 1,011 and 1,811 | 480 CPU seconds in 31 s. 0 to 19% idle while the honored lists form |
| Beside `invalid-bucket` | 2,041 and 3,085 | 300 to 800 runnable threads for most of the run |
| Alone on 12 cores, beside other work, three runs | 7,438 to 61,552 | |

Every host signs and verifies each list's messages, so the work grows with the hosts and has no spare core to move to. The limits describe hosts that have their own machines.

**Wrong guess.** 19 s is close to the 20 s for which a wallet postpones a list on a slow chain. A build without that wait still took 6,899 to 30,564 ms
in two runs on 12 cores, so the wait is not the cause. It may add to a delay that has already passed the limit.

**Fix.** The leaf scenarios run one at a time. Their limits, loads and seeds are unchanged. That adds about 1.5 minutes to CI.
A network whose hosts all lack CPU time stays slow, as [overload.md](../overload.md) records.

## What remains: stolen CPU time

The first full run with this change still failed `censor` with leaves, and `fallback-storm`, while the hypervisor took CPU time from the machine.
Both were then run on the same machine, once it was quiet, to tell that from a regression. The later build has the fixes up to 70c8fb5, and that of the CI run those up to d43d5e9.

| Scenario | Build | Stolen time | Worst figure, ms | Limit, ms |
|---|---|---|---|---|
| `censor` with leaves | In CI | 23 to 30%, sampled just after it | 13,587 | 3,000 |
| | Later, two runs | Under 1% | 1,994 and 1,415 | 3,000 |
| | 0.2.0 | Under 1% | 1,463 | 3,000 |
| `fallback-storm` | In CI | 5 to 9% | 12,288 | 1,616 |
| | Later | Under 1% | 1,475 | 1,516 |
| | 0.2.0 | Under 1% | 1,413 | 1,491 |

Each pair used the same CPU time within 10%. Release 0.2.0 was not run under such a loss. These scenarios need their 32 cores, and `fallback-storm` has under 100 ms to spare on both builds.

`list-flood` failed once in CI at af7bd03: its hosts answered 7,026 junk requests each, against a minimum of 8,192. Just afterwards, with 10 to 15% of the CPU time stolen and no idle core, 7896ab3 reached 9,013 and 2fd91f6 10,781.
On a quiet machine both reached about 14,000 in three alternating runs. There a funded wallet's time to its list rose from a median of 2,496 ms to 2,734, for no known cause.
`list-load` and `restart-all` with 128 hosts each failed once at 37666aa with up to 28% stolen, and passed three of three runs on the quiet machine.

A full run at b44fc8b failed `pinned-host` (4,188 ms to a list, against 3,000) and `fallback-storm` (1,663 ms against 1,540). Stolen time was not sampled during it, so that cause is inferred.
The failed `pinned-host` run dropped twice as many envelopes as passing ones, which fits lists that were proposed again while the first were still forming. The next full run of the same commit passed, and nothing was changed between them.

`pinned-host` later took 6,042 ms to a list, with 8% of the CPU time stolen and other load on the machine. Alternating runs on the idle machine then gave 1,515, **27,051** and 1,457 ms for release 0.3.0,
and **3,272**, 1,221 and 1,575 ms with home producers, at most 2% stolen. So it also fails without stolen time, on both builds, and the cause is open.
