# A slow producer and its own users

## Problem

Producers already skipped the turns of a late one. On separate machines with 20 ms blocks, that gave a receipt p99 of 98 ms with a paused or stuttering
producer and 120 ms with a delayed one (`pipeline.md`). But those runs sent batches, and the generator avoids a producer that lags. A phone pays once,
at a random producer. A first scenario failed narrowly on a contended machine, with 299 and 279 ms against 274.

## The scenario

| Choice | Why |
|---|---|
| The median of five windows' p99 | The receipts of one block share its delay, so a run has as many independent samples as blocks. One stall of the machine sets a single p99 |
| Windows of 3.5 s | A penalty lasts at most 3 s, so a fault that returns with its expiry is in every window |
| 400 ms blocks | The margin of 25% is then 115 ms: above the machine's noise, and below the 200 ms that the fault costs if nothing avoids it |
| The p99.75 of all phones | A quarter start at the slow producer, so this bounds their p99 without tagging them |
| 7 s before the first window | Detection takes 6 s. The p99 of those 7 s is reported and has no bound |

## Results

Receipt p99 in ms, with 4 producers, 4 hosts and 500 phones a second, on 32 cores at a load average near 100. The limit is 555 to 592.

| Change | Runs | Dead | Delayed | Its own users | Stuttering | Its own users |
|---|---|---|---|---|---|---|
| None | 1 | 449 | 646 | 727 | 603 | 608 |
| Late heartbeats count, and a producer that is too slow refuses transfers | 2 | 445 | 644, 650 | 728, 730 | 467, 470 | 486, 489 |
| A late height is penalized for at least four block intervals | 5 | 462 to 474 | 453 to 478 | 461 to 491 | 474 to 484 | 497 to 505 |

So the earlier failures were not only noise.

- **Late heartbeats.** Between long blocks, a producer that runs for 50 ms of every 250 often reaches each height in time. It kept its turns and missed
  them. A gap between its heartbeats shows the stall at once. A gap counts only while a quorum's are on time, so a short partition penalizes nobody.
- **Refusal.** Skipping a producer does nothing for its own users, whose transfers still cross its link. `not_ready` costs them one round trip. The risk
  is that all producers refuse on an overloaded network, so a report that names more producers than can be faulty is ignored.
  The cost: a wallet whose only endpoint is such a producer cannot pay there, where it was only slow before.
- **The penalty.** The guess that refusal would fix the delayed case was wrong, although its simulated test passed. A late height cost 400 ms and
  came every 400 ms, so the producer was never skipped for 6 s in a row. The test now has a second interval.
- The 6 s were counted in ticks, of which a stuttering producer gets a third. They are now monotonic time.
- **Sampling.** One CI run failed the delayed case with 622 against 547. Checkpoints were taken once a timeout, so a delay between one and two timeouts was
  seen only at some phases, and a block interval of four timeouts can keep one phase for many blocks. A checkpoint now starts when the quorum advances. A unit test
  shows the defect. That it caused this failure is inferred.

## Not reached

| Blocks | Case | Own users | Limit | Cause |
|---|---|---|---|---|
| 100 ms | Stuttering | 197 | 192 | A phone waits 50 ms for an acknowledgement, and a stopped process cannot refuse |
| 1 s | Delayed | 1,445 | 1,354 | The timeout is at least a quarter of the interval, so 200 ms is not late. All phones together had 1,316 |

A lower bound than a quarter would fix the second, but it also shortens the wait for every leader of a default chain. It was not tried.

## The scenario's figures

`slow-producer` runs 4 producers and 4 hosts with 400 ms blocks. Each of 500 phones a second starts at a random producer. From 7 s after the fault, the
receipt p99 must be within 25% of that with a dead producer, also for the phones that start at the slow one. Their p99 is bounded by
the p99.75 of all phones. Within 10 s of each repair, the producer must lead a block and admit transfers again.

One stall of the machine delays a whole block, and so sets the p99 of a short run. Each figure is therefore the median of five windows of 3.5 s,
with 1,750 receipts each. Receipt p99 in ms, from seven runs at once on 32 shared AMD EPYC cores:

| `--block-interval` | Runs | Dead | Delayed | Delayed, own users | Stopped | Stopped, own users |
|---|---|---|---|---|---|---|
| 400ms | 5 | 462 to 474 | 453 to 478 | 461 to 491 | 474 to 484 | 497 to 505 |
| 100ms | 1 | 154 | 155 | 161 | 185 | 197 (fails) |
| 1s | 1 | 1,083 | 1,316 | 1,445 (fails) | 1,124 | 1,144 |

In the first 7 s of the delay, the p99 is about 200 ms higher. With 100 ms blocks, a phone's 50 ms wait for a stopped producer exceeds the margin.
With 1 s blocks, a producer is late only after 250 ms, so the delayed one keeps its turns and its users.
