# The critical path, and two blocks in flight

## Problem

At ec6c716 a verified receipt took 280 ms at p99 on 109 machines at the best interval, against about 200 ms for CometBFT doing the same
job, and the chain held 45,000/s but not 60,000/s. One block had five syncs in sequence, and no step of a height overlapped the next height.

Unless stated, figures are single runs of 10 to 20 s at 5,000/s: 8 producers and a generator of 8 cores, 100 one-core hosts of 20 checkers,
a tunnelled network with a round trip of 2 to 3 ms. Each table is one set of virtual machines, and sets differ by up to a factor of 2 in
single processors, so compare within a table. Times are p50 / p99 in ms.

## Latency, step by step

| Set 1, 20 ms blocks | Receipt | Finality | Seal stage |
|---|---|---|---|
| ec6c716 | 166 / 280 | 89 / 156 | 8.4 |
| The next instance starts during the commit; a round 0 precommit carries its seal share | 155 / 232 | 86 / 122 | 3.6 |
| Also whole buckets from the producers, in place of shards | 113 / 194 | 51 / 153 | |
| Also depth 2 | 95 / 413 | 55 / 228 | |

Depth 2 made the tail worse here. The slow blocks were syncs and garbage collections that hit a quorum of hosts at once, since all hosts
allocate and write alike. On these disks, appending and syncing took 2.1 ms, and overwriting reserved space with `fdatasync` 0.46 ms.

| Set 2: also reserved log space, decompression hints in votes, random offsets for collections | Receipt | Finality |
|---|---|---|
| Depth 1, 10 ms | 78 / 117 | 42 / 62 |
| Depth 2, 10 ms | 75 / 142 | |
| Depth 2, 20 ms | 72 / 140 | |
| CometBFT: inclusion; verified result | 79 / 150; 129 / 209 | |

The three changes of set 2 were measured only together.

| Set 3: also the new relay (`relay.md`), random memtable sizes, no mempool lock on the event loop | Receipt | Finality |
|---|---|---|
| Depth 1, 10 ms | 63 / 92 | 33 / 49 |
| Depth 2, 10 ms | 64 / 106 | 38 / 68 |
| Depth 2, 20 ms | 60 / 97; 58 / 91 | 34 / 64 |
| Depth 2, 100 ms, `upload_mbit=10` | 116 / 171 | 49 / 66 |
| Depth 2, 1 s | 650 / 1,141 | 115 / 142 |

**Depth 2 gains no latency at this size.** A host signs a child only with its parent's certificate, so the vote stage (19 ms of 34) stays
serial, and an interval below it only queues blocks. Depth 2 is the default for its throughput, and for long round trips, where
ordering (130 ms at an 80 ms round trip) overlaps voting (100 ms).

## Slow and failed producers

A proposal is late after four times the median of the last 15, and a producer whose own heartbeats show it behind is skipped for a while.
With one producer paused the longest gap between blocks fell to 56 ms, but the worst 10 s still had a p99 of 373 ms. That was the generator's
fixed 600 ms failover. With delays that follow measured answers it is 98 ms.

| 20 ms blocks, one producer | Receipt |
|---|---|
| Healthy | 60 / 93 |
| Paused for 6 s | 61 / 98 |
| Stopped for 200 ms of every 250 | 61 / 98 |
| Limited to 10 Mbit/s | 59 / 87 |
| Delayed by 200 ms (another set) | 71 / 120 |

With 30% of 100 hosts paused the worst 10 s had 280 ms. Committees of 20 then need every remaining host, and about 40 buckets need a backup
in every block, mostly empty ones. A host signs 10 more votes, and a producer verifies 40 more groups, which adds 50 ms. Verifying the groups in
one multi-pairing would save perhaps 20 ms. It was not built.

## Throughput

| Change | Offered | Result |
|---|---|---|
| Set 2, depth 2, whole buckets | 75,000/s | About 67,000/s |
| Set 3, 20 ms | 75,000/s | About 60,000/s, then refusals and nonce gaps |
| The backlog limit counts both blocks in flight; a host verifies a parent first, and votes for its finished buckets while it is busy (together, 100 ms) | 60,000/s | 521 / 2,281 |
| The same, on machines with two slow producers | 75,000/s | 23,000/s with a receipt |
| `Finalize` takes the pool's lock once for 1,024 senders, not 128 | 60,000/s | 399 / 713; on another set 649 / 1,266 |
| Three generators in place of one | 75,000/s | 963 / 2,245 |
| 2 submission and 6 intake workers in place of 4 and 8 (same machines, but run second) | 75,000/s | 857 / 1,245 |

Go has no priorities. While signature jobs of 10 to 15 ms fill every core, each acquisition of a contended lock waits for the scheduler. A
block's 470 acquisitions made slow producers commit 1 to 2 s late, which filled their pools and made them refuse transfers.

Wrong guesses: backups did not multiply the hosts' work (32 backup votes in 800 blocks), and `Select` was not the bottleneck (1.0 to 1.5 µs a
transfer). One generator was: above 60,000/s its send lag reached 190 ms, so it took healthy producers for faulty and resent their requests.

At 75,000/s the median host's core is 60% busy, and the slowest 85%, of which a third is the kernel and the tunnel. A host verifies 18% of all
signatures at 22 to 30 µs each, so this stage ends near 90,000/s. Producers are 55 to 80% busy, half of it in signatures.

## Long round trips

At 80 ms the median receipt is 460 ms: 81 to submit and answer, 70 of waiting for a block, 136 to order and 102 to vote. When the load steps
from nothing, the first 12 blocks take up to 750 ms in place of 245, while TCP's windows grow. That puts the p99 of a cold 15 s run at 1,100 to 1,300 ms.

## 992 hosts on 124 machines

Eight hosts shared each 4-core machine, which exposes the producers' costs at half the price of separate machines.

| 100 ms blocks | Receipt | Finality |
|---|---|---|
| Batches | 159 / 248 | 81 / 121 |
| 30% of the hosts paused for 5 s | 403 / 695 | 276 / 482 |
| `--phones`, which asked for a list after 600 ms | 737 / 1,536 | 327 / 747 |

In the last run one slow producer's users asked for lists. The lists slowed every block, more phones passed 600 ms, and the chain stayed slow.
Batches never show this. Wallets now wait at least 1.5 s at any interval, and count the blocks in flight before they call a transfer passed by.

A second visit, at a6e9400, has its figures in `docs/performance.md`. Also from it:

- At 1 s, `upload_mbit` 150, 75 and 40 gave a receipt p99 of 1,251, 1,241 and 1,245. The default stayed.
- With phones at 1 s the `receipt` stage took 102 / 486: two gateways answer 5,000 waiting connections at once.
- The windows after the leader was killed had 255, 271 and 257, and those with 30% paused 712 and 686.
- `list-load` missed its 320 for other wallets (696). Its audit was cut off by the script's timeout. Lists were changed afterwards, and measured only on one machine.

## Against ec6c716 on one quiet machine

32 cores, 8 producers and 8 hosts, three alternating runs of 30 s, at 3aa67cc and 6b42018.

| Measurement | ec6c716 | Pipelined |
|---|---|---|
| 5,000/s, 20 ms: receipt p99 | 118, 120, 121 | 64, 63, 58 |
| Finality p99 | 57, 57, 59 | 37, 36, 34 |
| CPU seconds of the run | 660, 623, 622 | 740, 726, 703 |
| 50,000/s offered, 100 ms: final per second | 21,229, 23,758, 24,514 | 31,360, 36,187, 34,479 |
| Without a receipt, of 1,500,000 | 239,752, 86,430, 59,481 | 22,599, 0, 1,676 |

With 1 s blocks, the baseline e379e44 had a receipt p99 of 1,233, 1,174 and 1,192 and a finality p99 of 319, 225 and 245. 06d664b had 1,151, 1,155 and 1,147, and 160, 147 and 162.

An earlier comparison at 106e379, on a machine short of CPU time, gave a p99 of 164, 140 and 136 against 368, 259 and 193, but only 4,500 to 7,100 of 50,000/s
against 6,400 to 14,400. That led to the changes in `overload.md`.

## Using idle cores on small blocks

With 20 ms blocks, a host verified its 100 transfers as one batch on one core, and a client verified the seal and then the votes. Idle workers now share a block's last buckets,
and the two signatures are verified in parallel. A one-core host or phone gains nothing. Four alternating runs of 20 s on one quiet machine, in ms:

| Measurement | ff914cd | Both changes |
|---|---|---|
| 15 ms blocks: receipt p50 | 40, 39, 38, 38 | 36, 36, 36, 35 |
| Receipt p99 | 70, 61, 59, 58 | 54, 57, 51, 53 |
| 20 ms blocks: receipt p50 | 44, 41, 41, 41 | 37, 37, 38, 37 |
| Receipt p99 | 66, 57, 59, 81 | 62, 56, 64, 59 |
| A host's cores at 15 ms | 0.76 to 0.79 | 0.81 to 0.83 |

They ran only together. That commit also verified in parallel on nodes, where a forged certificate then cost two pairing checks, and
`TestFloodingHostCostsAtMostOneVerification` failed. Nodes have the seal cached, so now only clients do. By the stages, the host's median verification fell by 1 to 2 ms, and the rest of the gain is the client's. The ordering stage's tail is the shared disk:
its p99 was 7 ms on tmpfs, and 11 to 21 on the disk.

## The runs that produced nothing

- On 109 machines for 30 s, alternating: ec6c716 at 50 ms had 146 / 245 and 154 / 229. CometBFT had 70 / 122 and 89 / 300 to inclusion, and
  112 / 183 and 147 / 372 to the result. The new code's runs failed because its network files had not been copied, and the machines then sat idle for 94 core-hours.
- The visit to 1,000 machines was interrupted while the mesh was forming. The machines stayed allocated until the budget ended, 447 core-hours in all, with no measurement.
  At the last look, seconds after the start, hosts were recovering and one producer's API did not answer within 2 s. Whether that network would have started is unknown.

## Not tried

- Sending short IDs before the leader executes, which would overlap 35 to 50 ms of a 550 ms block at 75,000/s.
- Letting each signature be verified by three producers only. It needs attestations in the protocol.
- Sending each vote to fewer than all producers.
