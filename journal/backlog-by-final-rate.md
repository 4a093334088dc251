# Backlog by the final rate

## Problem

[Admission by delay](admission-by-delay.md) promises finality within `pipeline_depth` + 1 periods, which is 3 s by default. Under overload, `bench` reported 5 to 25 s.

Wrong guess: that all of this was time in the mempool. `bench` times a transfer from its first submission, so most of it is refusals and resends. At 60,000/s offered to a chain of 41,000/s, the clients alone hold 9 s of transfers after 20 s.
A temporary build measured each local transfer from its insertion to its removal as final. With 100,000/s offered to 4 producers of 2 cores, the median was 3.0 to 3.9 s and the p99 7 to 9 s.
The chain delivered about 47,000/s, while the backlog limit was 200,000 to 290,000. It had two causes:

- The limit was three capacities, and a capacity comes from the stages' times on one producer. Those omit failed rounds, the hand-over between leaders and the cores that stages share. The estimate is also optimistic on purpose, so that a step of the load is not refused.
- While verification lagged, blocks shrank and the limit did not.

## Options

| Option | Outcome |
|---|---|
| The limit follows the block limit | Kept. It acts at once, without a measurement |
| The time between blocks as a further stage | By argument: blocks that are on time would bound the capacity by the offered rate |
| The limit is always the final rate times the target | Rejected earlier: it refuses a step of the load for three blocks |
| **The same, only while a backlog stands** | Chosen. Blocks are still sized by the slowest stage, and admission by Little's law |
| A backlog stands if it exceeds what becomes final within the target | In the model the delay was 1.5 to 1.7 times the target. A backlog that the limit holds never exceeds it, so the limit expired every minute. Seven eighths count now |

The rate is that of four blocks. Their longest gap counts as the second longest, and the backlog must stand at both ends, so one stall sets no limit.
The two ends were not enough. Bursts of 50,000 every 4 or 5 blocks, with an idle chain between them, set the lowest limit, and the model refused 29 to 51% of them, at a mean of under 14,000/s.
So the backlog must also stand in one of every `pipeline_depth` consecutive commits. A mean weighted by the gaps still refused 48% at depth 1, because a burst counts for the whole gap before it.
A block takes at most the limit over `pipeline_depth`. With the limit over `pipeline_depth` + 1, the measured rate could never rise again.

Lagging verification comes and goes within a block, and the limit with it. That can hold the pool far below the higher limit, so that the suggested fee shows no congestion.
`fee-flood` failed once with a p99 of 4,850 ms against its 4,000, on 16 cores at a load average of 140, and passed once with 1,417. This cause was found by reading, and is not confirmed for that run.
The suggested fee now follows the lowest limit since the last block. One more run then gave 1,307, and `overload` passed.

## Figures

One run of each on 16 cores of a busy AMD EPYC machine with AVX-512: 4 producers of 2 cores, one host, 3 million accounts, 1 s blocks, and 100,000/s offered for 20 and 24 s. The second run had less competition for the cores, so its throughput is no gain of this change.
Ranges cover the four producers.

| | Before | After |
|---|---|---|
| Backlog limit after 10 s, over the final rate | 4 to 6 s | 2.6 to 3.5 s |
| From executable to removed as final, p50 | 3.0 to 3.9 s | 2.7 to 3.0 s |
| Its p99 | 7.0 to 9.1 s | 4.6 to 5.3 s |
| Its maximum | 8.8 to 10.0 s | 5.3 to 5.6 s |

With 30,000/s offered to 4 producers and a host that share 2 cores, the p99 was 6.3 to 7.4 s, and refusals began within 2 s. With the final rate as the only new bound it was 7.2 to 8.5 s, and they began after about 4 s. The known issue had 20 s.
The cost of following the block limit is that a pause of verification in the first second of a step can refuse transfers.

**The p99 still misses the target.** The limit bounds the mean, blocks vary around it, producers admit concurrently, and this time includes the mempool's own finalization.

A limit that repeated stalls have set lasts a minute. In the model, four stalls of 3 s at 15,000/s made a step to 20,000 or 60,000/s 30 s later lose more transfers than without the limit, in at least 12 of 150 configurations, 11 of them at depth 1.
Three more cases remain. The first flood after a quiet minute is admitted up to the assumed capacity, unless verification lags. The limit is never below 10,000 for each period of the target.
About 1% of the admitted transfers waited for a refused nonce of their own sender, up to 34 s, until the client resent it.
