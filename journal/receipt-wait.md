# A receipt's wait, part by part

## Problem

Every latency target across regions is missed, and [the earlier tables](where-the-time-goes.md) cover only a block's stages.
`experiments/full-size/report.py` now also joins the traces of sampled transfers at gateways and producers, and names the input that each block started after.

It also had a fault: stages counted from a timestamp on the leader's clock, which differed from the reference clock by up to 30 ms. In one run, correcting that took 8 ms from each stage. Earlier tables from separate machines have that error.

## The parts

`regional` links, phones in the four central sites, one run each, in ms. The first three rows and the answer are means of the traces, and the others belong to the median node in the median block.
The traces with 30 hosts are the first site's. The full size is commit dc162a58 with 992 hosts, on machines whose producers lost 3 to 51% of their time to a hypervisor. The limit is propagation alone.

| Part | Limit | 10 hosts, 2,000/s, 50 ms | 30 hosts on 32 busy cores, 5,000/s, 25 ms | Full size, 5,000/s, 50 ms | The same, 20,000/s |
|---|---|---|---|---|---|
| Gateway to a producer, with its batch of 2 ms | 1.5 | 5 | 6 | 9 | 7 |
| To the leader's mempool (the shortest waits) | 7 | 8 | 8 | 11 | 14 |
| Wait for the next block | 15 | 29 | 31 | 52 | 51 |
| The leader builds | 0 | 2 | 5 | 5 | 12 |
| Proposal, execution and the body's sync | 12 | 13 | 20 | 31 | 28 |
| Prevotes, precommits and their sync | 18 | 26 | 32 | **61** | **54** |
| Combining the seal | 0 | 2 | 3 | 3 | 2 |
| Header to a host, which verifies the seal | 1.5 | 7 | 5 | 9 | 8 |
| Buckets, verification, sync and signature | 0 | 7 | 25 | 12 | 34 |
| The median vote to the certificate | 18 | 16 | 21 | 39 | 44 |
| To the gateway, which verifies it | 1.5 | 6 | 17 | 11 | 9 |
| The gateway's sync and answer | 0 | 2 | 5 | 2 | 5 |
| The median receipt minus the traces' mean: connection, request, response, the phone's verification | 6 | About 12 | About 25 | About 20 | About 45 |
| **Median receipt** | 81 | 132 to 145 | 201 | 255 to 288 | 283 to 360 |

Phones in the remote site wait 25 to 45 ms longer, and are a fifth of all. A gateway has executed the median block at least 28 ms before its certificate.

**No batch or sync is worth removing.** The batching delays total 2 to 3 ms at 50 ms blocks, and a sync takes 1 to 3.

**A block starts at its parent's seal**, in 133 of 134 blocks at 5,000/s and 106 of 139 at 20,000/s. The others wait for the grandparent's certificate. So an interval below the seal's time changes nothing, and the seal counts twice in the p99.
Opening the child earlier would move the wait to that certificate, and shorten the gap from 96 ms to 80 at best.

**The seal is the one large avoidable part.** Ordering runs while the producer sends the parent's 2 MB of shards and receives its 992 votes, through a tunnel in user space. Two producers that lost 43 and 51% also made every quorum need the six others,
and one of those sent 750 Mbit/s for the hosts that had left its neighbors.

## One failed round doubled the p99

That run's p99 was 803 ms, and 360 to 455 in the window without one height. The sixth producer usually validates a proposal 35 ms after it is due, and the second worst of 274 blocks took 97.
At that height most had it after about 140, which is the timeout that its medians give. Its round failed, and the block was sealed 330 ms late. The producers' logs were not kept, so the split of the prevotes is inferred from their stage times.

The wait for a proposal is now at least twice the median time to a seal, in place of 1.5 times. The timeouts for votes and the limit for late producers are unchanged, and no signing rule depends on a timeout.

`go test ./internal/producer -run MeasureRegional -v -regional-duration 90s`, in simulated time. "Stolen time" gives the producers that run's shares, in pauses of random length whose mean, 2 to 31 ms, is a guess.

| Least wait for a proposal, in times to a seal | 1.5 | **2** | 2.5 |
|---|---|---|---|
| Stolen time, seed 1: p99 from the leader's mempool to the commit | 377 | 250 | 234 |
| The same, nine seeds: median and range | 325; 233 to 388 | 258; 219 to 388 | |
| Gaps over 200 ms, in six of those seeds | 42 | 30 | |
| A paused leader: the longest gap | 140 | 154 | 176 |

It was worse in three of the nine seeds, and has not run at full size. **The cost:** a paused leader delays one block, and a dishonest one each block of its term, by up to a third more. Without delays the floor of 50 ms applies, so nothing changes there.

## With 30% of the hosts paused

A pool quorum then needs 96% of the running hosts, so the 137 ms from the median vote to the certificate are mostly the slowest hosts' buckets, and one hop ([lagging-sources.md](lagging-sources.md)).
With 30 hosts the median vote left after 98 ms and the last after 116, and the certificate followed 35 later, which is the remote site's hop.

The producers' work adds to that. These are profiles of 17 empty blocks with 8 producers, 693 stub hosts and one real host, on a busy machine:

| For each block | Count or CPU time, ms |
|---|---|
| Backup committees; vote messages at each producer | 43; 7,350 |
| A producer: all; verifying votes; its event loop; decoding | 380; 87; 58; 21 |
| A host: verifying the parent's certificate; signing | 12; 6.5 |

| Attempt | Outcome |
|---|---|
| Hashing a shuffle's generator in vectors. Every node shuffles once for a block, and five times under this fault | Kept: 0.20 to 0.25 ms in place of 0.39 to 0.43, with AVX-512 |
| Other producers' messages overtake the hosts' on a producer's loop | **Removed.** With 694 stubs that release their votes at the parent's certificate, the mean seal took 15.1, 15.6 and 14.9 ms, against 17.3, 15.2 and 14.7. So the loop's queue is not what slows ordering |
| One pairing for all backups of a draw, with random coefficients | Not built. It would save about 55 ms of CPU time, but only 8 of a block's 413 |

## The p99 of 3,478 with a slow producer

That run's logs are gone, but a load that starts too early reproduces it. Five runs on a busy machine began their load 15 s after the nodes, and in each, two or more gateways were still loading their snapshot.
One had normal finality, a median of 178 ms and a p99 of 1,829, and another a p99 of 5,448. Such a gateway refuses within 13 ms, but after a second `not_ready` a phone waits for `Retry-After`, 1 s, before it asks a third.
That rule bounds the requests during a stall, and was kept. A running gateway that was paused for up to 8 s was current again within 0.6 s.

## What stands in the way

| Target, p99 in ms | Measured | Obstacle, and the measurement that shows it |
|---|---|---|
| 200 at 5,000/s; 240 at 20,000/s | 302 to 326, and 369 to 380, on machines with little stolen time | The p99 is about one gap, one block and 80 to 100 ms. 200 needs a certificate within 80 ms, and an almost idle network takes 62 and has a p99 of 191. The full size takes 135 to 180, most of the excess in ordering |
| Half of CometBFT's: 112 | 283 | Propagation alone gives a median of 81, and the almost idle network 115 / 167 from that site. Five of the eleven trips cross regions. It needs a protocol with fewer |
| 1,150 with 1 s blocks | 1,280 to 1,311 | The oldest phones wait 990 ms, about 25 on the way in and out, and the slowest blocks' 270 to 297. With 100 hosts, the median block of 5,000 has its seal after 71 and its certificate after 224: a median host waits 57 for its buckets and the ninth of ten 94. Forwarding in batches of 10 ms costs a computed 9, and halves the cost of intake |
| 500 with a producer killed and 30% paused | 1,362 | Each block waits for the 96th percentile of the hosts, and depth 2 starts a block every half of that time. So blocks double in size, and their buckets take longer still. With 30 hosts the same faults gave 364 |
| 50 on one machine | 53, 129 and 50 with 10 ms blocks; 57, 52 and 52 before the faster shuffle | 16 nodes use 22 of 32 cores. A block takes 25 ms, with four pairing checks and four syncs in series, so blocks come every 13. The 129 was a delay between commit and receipt, of unknown cause. These are runs of 12 s with a million accounts |

BBR's probe of the round trip is real: on 11 of a producer's 17 links, `ss` showed a window of four packets, for 1 to 4% of the time, and on three links to producers also unsent data. A quorum can do without one link, and the effect was not measured.

Next: alternate `upload_mbit` 150 and 75 at full size, and measure on machines without a tunnel.
