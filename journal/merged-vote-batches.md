# Merged vote batches

## Problem

A producer pairs once for every 128 votes ([vote-aggregation.md](vote-aggregation.md)). A prototype with one pairing for a whole block took 3 ms of CPU time
in place of 8.8 for 1,000 votes, and 40 in place of 193 for 20,000.

## Options

`go test ./internal/consensus/aggregator -run '^$' -bench Certificate -benchtime 7x` on 4 cores of a busy Zen 5 virtual machine, three alternating runs, in ms.
The delay runs from the last needed vote to the certificate.

| Votes | Figure | Batches of 128 | Batches of 1,024 | **Merging queued batches** |
|---|---|---|---|---|
| 1,000 over 20 ms | Delay | 2.2, 2.7, 2.2 | 5.4, 5.5, 5.1 | 2.2, 2.0, 2.1 |
| | CPU | 25, 23, 23 | 14, 14, 15 | 24, 22, 23 |
| 1,000, 22% invalid for the first time | Delay | 274, 296, 276 | 882, 878, 859 | 257, 259, 266 |
| 20,000 at once | Delay | 70, 77, 79 | 26, 30, 28 | 30, 27, 27 |
| | CPU | 300, 293, 301 | 139, 141, 137 | 128, 135, 127 |

**Wrong guess:** that one pairing for 1,000 votes is a plain gain. It saves 9 ms of CPU time on cores that are waiting for votes, and adds 3 ms to every block's
latency. It also leaves a bisection to one worker.

## Design

A worker takes its share of the queued early batches of one group as one job. Batches queue only while all workers are busy, so the merge happens exactly
when CPU time is the limit, and **gains nothing at 1,000 votes**. If the merged sum is invalid, its parts return to the queue and are bisected as before, which
costs one more pairing. A certificate is still a sum of whole verified batches.

## Not built

Summing early batches without a pairing, and pairing once at the quorum, would save the 9 ms without the delay. It would find an invalid vote only after the
last needed one. 9 ms is under 1% of a producer's CPU time for a block of 200,000 transfers.
