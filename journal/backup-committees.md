# Backup committees

## Problem

With 30% of stake silent, a committee of 200 lacks its quorum of 134 with probability 0.157, so about 16 of 100 buckets
stall in every block. Each needs the same bucket's committee of a later draw. A backup costs another relay of the payload,
so requesting too many slows everyone, and requesting late costs a whole round.

## Design

**Prediction.** At the seal, a bucket whose first committee lacks a quorum of responsive checkers gets the lowest draw that
has one, with a margin of 3 in 200 if one of the first four candidates has it. Producers with the same view of the hosts
therefore request the same committees. Draws are shuffled on demand, so few of the 64 are computed.

A host is responsive if it is connected, has sent no invalid signature, and voted in the latest block no later than two
timer intervals after hosts with a pool quorum had. "Voted before the certificate" was rejected on paper: the slowest 22%
of healthy hosts miss every certificate, backups for them make it earlier, and the absent share grows toward a third.

**Timer.** It starts when a pool quorum has voted, since no backup helps before that. Its interval is a quarter of the time
that this took, between 25 and 150 ms, so it adapts to the round trip. A short bucket gets a backup at the first tick if the
hosts that voted in this block cannot complete any awaited committee. If they can, the payload is probably still on its way,
and the bucket gets four intervals. A bucket whose backup went unanswered gets two more at once. After the last suitable
draw the planner starts again from the lowest, which repairs lost messages.

## Figures

`go test ./internal/aggregator -v -run TestEveryBlock -blocks 300` runs the real aggregator on simulated time, with 1,000
hosts of 20 checkers and 100 buckets. A host answers each request after 60 to 100 ms, and a verification job takes up to
2 ms on one of 4 workers. Bandwidth and real cryptography are not modelled. Times run from the seal to the certificate.

| 30% of hosts are | Prediction | First block | Next 300: median | Maximum | Backups requested, used |
|---|---|---|---|---|---|
| healthy | on | 90 ms | 91 ms | 94 ms | 0, 0 |
| disconnected | on | 102 ms | 104 ms | 106 ms | 15.7, 15.7 |
| disconnected | off | 224 ms | 224 ms | 227 ms | 15.6, 15.6 |
| connected but silent | on | 224 ms | 103 ms | 107 ms | 15.5, 15.5 |
| 300 ms slower | on | 224 ms | 103 ms | 107 ms | 15.5, 15.5 |
| 300 ms slower | off | 224 ms | 224 ms | 227 ms | 15.6, 15.6 |
| sending invalid signatures | on | 345 ms | 103 ms | 107 ms | 15.9, 15.9 |
| voting only where it does not matter | on | 387 ms | 388 ms | 489 ms | 21.1, 15.7 |

Prediction saves one round and one timer interval, for no extra requests. `DisablePrediction` keeps the comparison available.

The last row defeats prediction: the hosts look responsive, but withhold their votes from every bucket that they can stall
and from all backups. With one draw per retry instead of two, its maximum is 986 ms instead of 489 ms, for 18.7 requests.

The margin made no difference here (104 ms either way), because a responsive host never misses a request in this model. It
is kept for hosts that do; its gain is not measured.

On real machines (journal/relay-erasure-coding.md), with 30% of 240 hosts stopped, the median block took 264 ms with prediction and 292 ms without: a much
smaller gain than in this model, where a backup's relay takes as long as the first draw. A large bucket now gets more time before its backup.

## Blocks of 30 ms

The next seal used to cancel the timer that records absent hosts. That mattered only for blocks that finish without waiting for a backup: they
left paused hosts responsive, and so eligible as relays. The timer now outlives its block, and a timely vote on any later block outweighs it.

`devnet --producers 8 --hosts 20 --checkers 400 --buckets 20 --accounts 100000 --block-interval 30ms` with `GOMAXPROCS=2` and `bench --rate 2000 --duration 30s` shared
16 cores of a busy machine, which made about 14 blocks a second. Six hosts got SIGSTOP at second 13. One run each, so small differences are noise.

| Version | Receipt p99 of each 10 s, ms | Longest block gap, ms |
|---|---|---|
| Before | 165, 290, 223 | 230 |
| The lasting timer, with the faster transport and certificates, without hints | 150, 216, 206 | 133 |
| The same with a minimum interval of 10 ms | 155, 202, 247 | 149 |

On simulated time, with 1,000 hosts that answer in 12 to 20 ms, the block in which 30% stop takes 70 ms and later ones 23 to 29. A minimum interval of 10 ms
makes that 55 ms. It showed no gain above, and jitter would more often start needless backups, so the minimum stays at 25 ms.

## Backups at ten blocks a second

With 30% of 992 hosts paused and 100 ms blocks, the receipt p99 stayed near 700 ms for the whole pause, not only in its first block. A host
voted 10 ms after the parent's certificate, and the next certificate came 130 ms later.

These runs had 696 of the 992 hosts, eight on each 4-core machine, and 5,000/s for 16 s. One run each, on two sets of machines.

| Set | Version | Receipt p50 / p99 | Finality p50 |
|---|---|---|---|
| 1 | Before | 430 / 585 | 314 |
| 1 | A host sends the votes that it started together in one packet | 437 / 650 | 309 |
| 1 | Also a predicted backup wherever the first committee has fewer than 3 spare members | 377 / 528 | 273 |
| 1 | The same with 6, and backups with 6 to spare | 480 / 676 | 347 |
| 2 | A host keeps every producer's early backup request; 20 cached draws in place of 8 | 359 / 542 | 252 |
| 2 | Also the margin of 3 | 383 / 577 | 269 |
| 2 | Also one packet, without the margin (kept) | 324 / 477 | 226 |

My first guess, 3,900 packets a block at each producer, was not the main cause. A host replayed an early backup request only when the
same producer sent it the header, and since the header comes from three producers, the other five requests waited for a 100 ms tick and a
pull. That stalled every committee on which the producers' predictions differed. The margin had only hidden it.

What remains is about 110 ms a block, against 60 for an empty one. About a dozen committees have at most two spare members, so a block waits for nearly the slowest host.
A producer also spends 60 ms of CPU time a block on backups, partly because a quorum of 134 needs two batches of 128. A larger batch was not tried.

## A margin for the first committee

With a producer killed and 30% of 992 hosts paused across five regions, the receipt p99 was 1,309 ms. About 14 first committees then have at most two spare members, one stalled member costs a tick and a second round, and the
child's votes wait for that certificate. The earlier trial above rejected a margin on one run of a network with a round trip of 3 ms, where a second round is cheap.

`go test ./internal/consensus/aggregator -v -run Thin -blocks 200` adds what the first simulation lacked: 1% of the running hosts stall for 300 ms in each block.

| Margin of the first committee | Margin of a backup | Blocks with a second round, of 200 | Backups requested, used |
|---|---|---|---|
| None | 3, best of four | 175 | 24, 21 |
| None | 7, best of four | 169 | 24, 21 |
| 3 | 3, best of four | 42 | 36, 23 |
| **3** | **7, best of four** | **35** | **37, 24** |
| 6 | 3, best of four | 15 | 55, 26 |
| 6 | 7, best of four | 4 | 55, 30 |

The first margin is nearly the whole gain. A margin of 6 wins here only because this simulation has no bandwidth: on real machines it was slower, in set 1 above.

Three smaller changes came with it. Each has a test, and none was measured alone on machines.

- The tick is a quarter of the time since the later of the seal and the parent's certificate. A committee's timeout still counts from the seal, since otherwise a retry would precede the answer.
- The expected hosts are those that were timely within the fewest recent blocks that give a pool quorum. Before, a few late hosts on top of 30% absent ones turned the prediction off.
- A backup's votes are one batch. Twice as many backups, each split over idle workers, had raised a 30 ms block to 32. Raising only the batch limit gave 31, and one batch 28.

**At full size it did not show the gain.** In the one run ([where-the-time-goes.md](where-the-time-goes.md)), with one producer also losing 58% of its CPU time, the certificate came 150 ms after the median vote.
I took that for a second round, which was wrong: a pool quorum needed 96% of the running hosts ([lagging-sources.md](lagging-sources.md)). A later run had a receipt p99 of 1,257 ms, against 1,309 before.
The margin stays because of the simulation, but it costs hosts about half again as many backups, and deserves an alternating run at full size.
