# Buckets on the relays before the seal

## Problem

The relay was the longest stage at full size ([where the time goes](where-the-time-goes.md)). Hosts had their buckets 800 ms after the header for a block
of 81,585, which is 3 to 5 times the time of their links, 105 ms after it for 5,000 transfers, and 42 to 67 ms after it across regions.

## Why

**Every host waited for the slowest producer.** A large block has one source for each shard. In four blocks of that run, the last producer validated after 1,231, 660, 707 and 695 ms,
and the first 2% of the hosts had their buckets after 1,468, 774, 950 and 1,028. The takeover came 400 ms after the seal, and the late producer then sent its part again.

**Packets cost more than the links' rate suggests.** The CPU time of the hosts' machines outside the nodes is the tunnel's. Three runs give three equations:

| Run | Tunnel, ms/s | MB/s each way | Messages/s each way | Shards of one block, computed, ms | Header to buckets, measured, ms |
|---|---|---|---|---|---|
| `lan`, 5,000 a block | 490 | 7 | 370 | 90 | 105 |
| `regional`, 3,000 a block | 1,080 | 31 | 2,700 | 74 | 67 |
| `lan`, 80,000 a block | 955 | 67 | 1,500 | 576 | 430 to 1,100 |

They solve to 215 µs for a message sent and one received, 3.7 ns for a byte each way, and a constant 385 ms/s. The message counts are the model's. With as many unknowns as runs that fit proves nothing,
but two predictions are independent of it. 3.7 ns is 2.2 Gbit/s, and 1.9 to 3.9 were measured with bulk streams. And if a machine's tunnel handles one packet at a time, its 8 hosts need the fourth column.
So messages were 70 to 80% of a small block's time, and half of a large one's.

## Design

1. A producer that has validated a block plans its push as if every host were in every committee. A relay gets a shard with a range of hosts, and after
   the seal forwards it to those of the range that are members. It keeps the shard for repairs, even if it is no member itself.
2. Before the seal that push is paced at four times `upload_mbit`, so that the producer's prevote and precommit find its interface's queue short.
3. A producer announces its push when it starts. One that has not by the seal, and by 20 ms and a round trip after a quorum, is replaced. It sends nothing if a quorum has replaced it.
4. A replacement source serves only the hosts whose usual source is missing. It used to take every host that ranked it higher.
5. A bucket has 128 transfers, a shard fits one packet, and a relay's share is larger.
6. A relay serves its recipients in a pseudorandom order that depends only on the bucket.

**Safety does not depend on any of this.** The early messages are a function of the block and of the hosts' rankings, and the seed does not exist yet. Hosts open, check and forward nothing without a verified seal.

| Case | Cost |
|---|---|
| A proposal is not decided | One paced push. Later proposals of that height go out after the seal |
| A dishonest producer pushes without a seal | Its share of 32 MB on each host for 3 s, as before, and no forwarding |
| It routes shards of a sealed block | Its forwarding quota of four shares. A share of a small block is now up to three times as large |
| The seal takes over 2 s | The producer sends its part again. Until 3 s the hosts still hold the first copy, and receive 2.0 to 2.15 times their bytes |
| Two dishonest producers claim to have replaced one | Nothing: that needs a quorum |

Small networks whose groups have under four members get their shards after the seal, unless every host is in every committee. So does a pool with leaves.

## What each change gains

`go test ./internal/p2p/relay -run '^$' -bench Regimes/NAME/healthy -benchtime 1x`. **The times come from a [model](relay.md#method)**, in which a transfer now costs 8 µs and producers validate at the
times of a measured block. In the `tunnel` regimes 8 hosts share one queue with the costs above. It gives 95 and 94 ms for the old code, where half of the machines' hosts voted 114 and 73 ms after the header.
In the `links` regimes each host has its own link, of 300 or 90 Mbit/s. Times are ms from the seal to the quorums, for the median of 2 to 6 blocks and one seed. Each row adds to the one above.

| | `tunnel-lan-5000` | `tunnel-regional-20000` | `links-regional-20000` | `tunnel-lan-80000` | `links-lan-24000` |
|---|---|---|---|---|---|
| Before | 95 | 93 | 34 | 741 | 632 |
| 128 transfers a bucket | 75 | 72 | 36 | The same | The same |
| Rules 1 to 4 and 6 | 69 | 67 | 38 | 688 | 506 |
| A small block's share is 1,280 KB | 66 | 48 | 48 | The same | The same |
| A large block's share is 1.3 times the mean | The same | The same | The same | 664 | 408 |
| Shards of 56 KB, and a relay for each 12 hosts (chosen) | 66 | 49 | 50 | 688 | 490 |
| Messages to a host, before and after | 36, 15 | 35, 10 | 35, 10 | 206, 183 | 106, 110 |
| Bytes received for each one needed | 1.02, 1.04 | 1.03, 1.05 | 1.03, 1.05 | 1.13, 1.01 | 1.17, 1.02 |
| The floor: the mean machine's or host's queue | 49 | 31 | 13 | 600 | 298 |

The table in `docs/performance.md` also reflects the cheaper transfer. With it, the old code took 23, 61 and 169 ms for the three healthy rows.

**Sending early gains least**: 5 to 6 ms for small blocks. The last hop carries 22 to 180 times the bytes of the first. Fewer packets gain most.

| Other measurement | Result |
|---|---|
| The forwarding order alone, `links-lan-24000` | 605 before, 554 after |
| `tunnel-regional-5000`, 400 transfers a block | 19 before, 15 after |
| `tunnel-regional-20000` with 64, 128 and 256 transfers a bucket | 57, 48, 49 |
| The same with `upload_mbit` 300; `tunnel-lan-5000` with it | 42; 79, because its push no longer ends before the seal. The default stays |
| `tunnel-lan-80000` with shards just over one packet | 877 |
| The worst of 16 blocks of `tunnel-regional-20000`, once hosts probe their producers in random phases | 131 before, 55 after |

**The cost** is paid by slow links of their own, because fewer relays carry more: 34 to 50 ms above, 512 to 578 for 990 hosts of 20 Mbit/s, and 382 to 422 for 100 of them.
The block in which 30% of the hosts pause took 172 in place of 266 on `lan`, but 282 in place of 255 across regions.

**200,000 transfers a second do not fit 8 hosts on one such tunnel**, if the model holds: each host moves about 21 MB in 380 packets a block, which is 1.3 s. The packets are already full, so that needs fewer hosts on a machine, or fewer bytes.

## One machine

Commit 733e8f2 alternated with these changes on 32 AMD EPYC cores, which waited 150 to 530 s for their hypervisor in each two-minute run. **The runs show no gain beyond their noise.** They precede the last row of "What failed", which they revealed.

| Three runs, ms | Before | After |
|---|---|---|
| `run-local regional 50ms 5000`, receipt p50 / p99 | 298 / 667, 2,822 / 8,004, 222 / 469 | 349 / 778, 254 / 353, 298 / 486 |
| The same, header to buckets, half of the hosts | 28, 14, 11 | 13, 14, 14 |
| The same, 90% of them | 35, 23, 12 | 38, 39, 39 |
| `bucketchain-chaos run faulty-checkers --rate 10000 --accounts 300000 --seed 1`, relay p50 / p99 | 184 / 371, 168 / 335, 177 / 372 | 180 / 491, 160 / 272, 162 / 292 |

## Control messages first

A relay writes 4 to 10 MB to different sockets at once, and its next vote waited for them in the interface's queue. Sockets to producers now have `SO_PRIORITY` 6. Sockets to hosts hold 32 KB of unsent data in place of 128.
`GOMAXPROCS=1 go test ./internal/p2p/transport -run '^$' -bench RequestBehindShards -benchtime 15x` ran on a loopback interface with an MTU of 1,500, `tbf rate 300mbit` and `pfifo_fast`, in three alternating runs on a busy AMD EPYC virtual machine.

| Median answer behind 4 MB of shards, ms | Before | After |
|---|---|---|
| To a producer, with the shards on other connections | 107, 108, 108 | 0.4, 0.6, 0.4 |
| To the host that gets the shards | 27, 30, 24 | 11, 10, 11 |

`fq` and `fq_codel` were not available, and a tunnel whose queue is in user space ignores the priority. A limit of 16 KB gave 8 ms in one run. Producers keep 128 KB between them, since they exchange no shards.
The gain of pacing the early push is not measured, because the model has no ordering messages.

Frames of shards now reuse a buffer. `-bench HostRound/56000` took 22.4, 22.5 and 23.1 ms of CPU time for 146 shards each way, against 23.7, 25.9 and 25.1.

## What failed

| Attempt or guess | Outcome |
|---|---|
| Relays served hosts in index order, so hosts with high indexes would be last | Not on the machines: 660 to 708 ms in every tenth of the indexes. The order matters only where each host has a link |
| That order alone | The most loaded relays now ended after 2.5 times the median, and hosts pulled without a fault. The timeout now lasts while pushed shards keep arriving |
| A share of 1,280 KB for every block | A tiny block's forwarding quota grew fivefold, and groups of 65 had two relays. With 30% of them faulty, producers sent 4 to 9 copies in place of 2 |
| Early shards for 100 hosts with groups of two | Hosts received 1.37 times their bytes, and links of 20 Mbit/s took 585 ms |
| The same sources in every block | With 128 transfers a bucket, some producers and their hosts never sent a shard, which the `crash` scenario noticed |
| One expiry timer for all early messages of a block | A leader's empty message, 2.5 s before the push, made the hosts drop the push: 600 pulls from 150 hosts. Each message now has its own expiry |
| A manifest's `Roots` did not count toward the sender's share | Any member could make a host hold 256 MB with 1,000 messages that were charged 1 MB |
| Shortening the first block's timer at its first sample | Hosts pulled without a fault |
| A relay for each shard, also for a bucket of 128 transfers | 30 hosts got through relays what producers could afford to send directly. `100-hosts-30ms` went from 7.5 to 10.2 ms, and is back at 7.6. No run of real processes has followed |

## Not built

| Option | Reason |
|---|---|
| Forwarding a shard before it is complete | A shard is one packet, and most arrive before the seal |
| One hash of each byte in place of three | 6% of a host's profile, whose cores are 60% idle. A false shard would be found later, and `VerifyBuckets` would have to trust its caller |
| A larger read buffer, or larger TLS records | It saves two or three system calls a shard and adds a copy, or at least 8 MB on each host. Computed only |
| A second connection for control messages | The wait was in the interface's queue, which a second connection shares |
