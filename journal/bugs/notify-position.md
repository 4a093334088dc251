# `notify` started too late, and did not store its last block

**Found by** an independent test of the connectors.

| Trigger | Cause | Fix |
|---|---|---|
| The local clock was ahead at a first run, and payments after the call got no webhook | Block timestamps were compared with the local start time | The start is the latest block's timestamp, less the local time since the call and 1 s. An offset cancels out, and a stale block errs early |
| The last blocks of a predecessor had no payment, so the successor refused the position | An idle position was written only by a later block | A timer and the shutdown write it |
| `--after` was lost if the run ended before the genesis arrived | It was stored with the chain ID | It is stored at once, with a zero start time. The format is unchanged |
| A first run that was hours late never started | The search doubled its step into pruned blocks | An unavailable block bounds the search, and is an error only if it is the result |

**Rejected.** Starting `max_clock_drift_ms` earlier. That is a minute of old payments by default, and still fails with a larger offset.

**Cost.** A first run may post payments of the second or two before its call. If the clock is set back between a first run that reached no endpoint and the next, the elapsed time is unknown; a negative one is refused.

An independent test noted that the test of an earlier payment had become looser, so `TestFirstRunStartsWithinTwoSecondsBeforeItsCall` bounds that on virtual time.

**Tests.** `TestFirstRunIgnoresALocalClockThatIsAhead`, `TestPositionReachesTheLastBlockWithoutAPayment` and `TestAfterSurvivesARunWithoutEndpoints`.
