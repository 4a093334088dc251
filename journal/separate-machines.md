# Runs on 100, 300 and 1,000 machines

The current figures are in docs/performance.md. This entry has the order of the runs, the wrong guesses and the invalid runs.

## What each size showed

| Hosts | Commit | Observation |
|---|---|---|
| 90 | e379e44 | Finality p50 588 ms. A host of 222 checkers is in 89 committees, so this size measures one core's verification, not the relay |
| 90, one 80 s run | e379e44 | 30% cut off: windows of 2,908, 3,224 and 2,429 ms. 10% slowed: about 1,510. 80 ms round trip: about 1,850. The audit passed |
| 290, scaled down | e379e44 | 20 checkers a host, 29 buckets, 1,450/s, 7 producers: finality 246 / 278 ms, host 0.089 cores, 90 MB, 8.4 Mbit/s |
| 290 | e379e44 | Finality 479 / 529 ms, and 403 / 432 ms in a later 13 s run. Half of a host's CPU is Ed25519, and 10% each is SHA-256 and the rest of the relay |
| 990 | 2c33a38 | Finality 455 / 552 ms in the first 15 s, then 411 / 563 ms over 45 s |

**Wrong guess.** From the scaled-down run I expected 330 to 400 ms with 990 hosts, since a host's own work is nearly the same. The
relay ended at 295 ms in place of 144. With 290 hosts a relay's 145 recipients are half of the network, so shards for one peer often
share a message and a link is used in every block. With 990 hosts almost every shard is its own message on its own connection, and the
tunnel process costs 70% as much CPU as the host itself. The next experiment is 6 of 8 shards, which halves the messages
(journal/relay-erasure-coding.md), and then batching through a fixed overlay. Neither was run: the time ran out.

The full mesh of 1,000 nodes formed within 30 s of the last start, and the first block was final before it was complete.

## 50,000/s

It was never rehearsed on 100 machines, which was a mistake: the first attempt was on 1,000. Blocks settled near 16,000 transfers, because
the leader's limit shrinks a block until it is final within one interval, and heights do not overlap. The mempool admits 180,000 transfers
whatever that limit is, so admitted transfers waited over 10 s and many timed out. Admission should follow the current block limit.

## `censor`

It failed on 290 hosts: one wallet had its list after 3,194 ms, against a limit of 3,000. journal/inclusion-lists.md has the fix.

The rerun on 990 hosts was invalid. I started the same genesis again with `init` and empty disks, while the previous run's processes were
still alive on machines that the rolling start had not reached. The producers reported "catching up from number 0" and no node had block 1.
The likely cause is that they learned the old chain's certificates before its last copy was erased; the logs were not kept. Nothing became
final, which is the right outcome for that state. A rerun needs a new genesis, or every process stopped first.

On a new cluster of 290 hosts, with 4-core producers and commit 1d2d1ac, it passed: lists within 1,677 ms while producers ignored them and
2,211 ms while they honored them. It has no valid run on 990 hosts.

## The audit at full size

Comparing votes takes one pairing check per host and height: about 100 s for 777 blocks of 990 hosts on 8 cores. Two attempts were cut
off by my own timeouts of 110 and 70 s before the third was left to finish.

## The second run on 1,000 machines

Commit 2353e78, after comparisons on 240 hosts and a rehearsal of the script on 90 (journal/relay-erasure-coding.md). It was not confirmed on 300 first.

| Condition | 2c33a38: finality p50 / p99, receipt p99 | 2353e78 |
|---|---|---|
| 5,000/s | 411 / 563, 1,548 | 268 / 324, 1,384 |
| 80 ms round trip | 617 / 682, 1,825 | 523 / 598, 1,780 |
| 10% slowed | 387 / 488, 1,458 | 279 / 325, 1,376 |
| Leader killed | 391 / 506, 1,452 (between blocks) | 274 / 340, 1,415 (8 ms after its block was due; that block started 140 ms late) |
| 30% cut off, after the cut | windows of 1,683 and 1,700 | 1,530, 1,501, 1,528 |
| 50,000/s offered | blocks of 16,000; 15,500 receipts/s | blocks of 32,000; 22,338 receipts/s over the run and its timeout |

These are different machines on different days, so they are no alternating comparison; the 240-host runs are. At first 69 machines lacked
some links, falling to 34. Before the load, hosts sent 67 pulls each while the mesh formed, and 5 more in the 60 s run.

**A mistake in the script.** The load for the cut waited 60 s for the transfers that the overload had left behind nonce gaps, which the
rehearsal's lower rate had not produced. The cut therefore hit empty blocks, whose finality was 282, 305, 638, 542, 724, 782, 1,136, 731 and
309 ms as the partition spread. The load started 20 s later. After 32 s of it the script removed the hosts, as scheduled, so that run's last
three windows, its 37.9 s gap and its refusals show a network without a quorum. The first audit also started while that load still wrote
its history, and was repeated.

50,000/s was rehearsed on 240 hosts with half the buckets: 15,000/s took 493 / 609 ms, and 25,000/s did not fit. To reach 50,000/s, a block would have
to be built and ordered while its parent is voted on. The header names the parent's certificate, so that is a protocol change.

## The second run on 300 machines

Commit e2113c4, rehearsed on 90 hosts, with 8-core producers and a new genesis and ports for each of four phases. 5,000/s took 321 / 420 ms, against
479 / 529 at the baseline. The stop of 30% missed its target, which led to the replacement of silent relays (journal/relay-erasure-coding.md). The three scenarios with
dishonest producers passed. Their earlier runs on 290 hosts had the proof on half of the hosts within 424 ms and the next block within 1,067
(`invalid-bucket`), finality 696 ms after the release (`withhold-data`), and lists within 2,211 ms (`censor`).

## Packet loss

The first 50-machine check had a receipt p99 of 10 to 29 s in a period with 2% loss. On 240 hosts, 2% loss alone gave 1,221 ms, and 1,522 with
one producer's disk also capped at 20 operations/s. Neither is the cause.

## Figures of version 0.1

The performance page at ec6c716, for comparison with later runs.

### 1,000 machines

Commit 2353e78 with default settings, on AMD EPYC virtual machines: 8 producers and 2 load generators of 8 cores, and 990 hosts of
one core. The network is tunnelled in user space on the machines' own cores, with a 2 ms round trip and a 60,000-byte MTU. Processors
differ by up to a factor of 2, and 3 to 7% of the machines could not reach some of their peers. `net.ipv4.tcp_slow_start_after_idle`
is 0. Each row is one run of 25 to 60 s.

```text
bucketchain genesis test --dir network --producer-addresses 'producer{0..7}' --host-addresses 'host{0..989}' \
  --checkers 20000 --buckets 100 --accounts 3000000 --api-host 0.0.0.0
bucketchain bench --genesis network/genesis.json --endpoints URL,... --rate 5000 --duration 60s --history FILE --json
```

| Condition | Finality p50 / p99 | Receipt p99 | Worst 10 s | Longest gap | Target | Met |
|---|---|---|---|---|---|---|
| 5,000/s | 268 / 324 | 1,384 | 1,397 | 1,131 | Finality p99 400, receipt p99 1,400 | Yes |
| 80 ms round trip | 523 / 598 | 1,780 | 1,808 | 1,093 | Finality p99 750, receipt p99 1,800 | Yes |
| 10% of hosts slowed by 300 ms | 279 / 325 | 1,376 | 1,403 | 1,137 | Worst 10 s 2,000 | Yes |
| Leader killed as it starts a block | 274 / 340 | 1,415 | 1,448 | 1,203 | Gap 2,000, worst 10 s 2,500 | Yes |
| 30% of hosts cut off, from 20 s after the cut | 431 / 559 | | 1,530 | | One block a second, worst 10 s 2,000 | Not at the cut, below |
| 30,000/s | 741 / 838 | 2,087 | 2,179 | 1,472 | | |
| 50,000/s offered: 32,000/s in blocks | 812 / 1,366 | timeout | timeout | 2,050 | Sustained, receipt p99 2,000 | **No** |
| Ten buckets of 2 to 4 MB, 5 s blocks | 1,860 / 2,719 | | | | Finality p99 1,000 | **No** |

The two receipt targets are met by about 1%, which is less than the variation between runs. Up to 30,000/s every transfer got a
verified receipt while a quorum of hosts ran. `audit` of all 638 blocks and both generators' histories, against the producers and 24
hosts, found no violation.


#### Roofline and misses

| Stage at 5,000/s | Median | Roofline, computed | What bounds it |
|---|---|---|---|
| Build | 13 | 6 | 50 ms of execution and hashing on 8 cores |
| Ordering | 30 | 22 | One validation, three hops and three syncs |
| Seal | 10 | 6 | One hop, six shares and one pairing check |
| Relay, verification and votes | 215 | 80 | A host's CPU time for one block, on its one core |
| Total | 268 | 114 | |

The path is 2.4 times its roofline. The roofline omits the tunnel and the kernel, which on a sampled host of a smaller network used
nearly twice the CPU time of the host process. A host sends and receives about 146 shard messages per block.

- **30% cut off.** The cut fell between two loads, so the window that contains it was not measured at this size. The chain kept one
  empty block a second, and the slowest took 1,136. Under load that commit would exceed the target. Smaller networks have later figures.
- **50,000/s.** Heights do not overlap, and a block of 32,000 transfers takes 260 ms to seal and 550 ms on the hosts, which verify
  5,800 signatures each on one core. Leaders keep the interval by limiting blocks to that size. Of 1,250,000 transfers, 167,746 were
  refused and 201,571 had no receipt within 15 s.
- **Large buckets.** The producers ran `bucketchain-chaos node --behavior uneven-buckets` at 11,800/s, since ten such buckets need 59,000
  transfers. Sealing took 320, and a large bucket alone has about 5,300 signatures; a host has 1.8 such buckets on average, and some have four or more.
  It was the machines' first load, and one producer had lost links. Producers sent hosts about 2.7 times the payload, against a target of 3
  (mesh bytes sent less those received). With 240 hosts, 24 buckets and an earlier commit, blocks of 45 MB with every bucket near 2 MB took 3,461 / 4,207.

#### The block in which 30% of the hosts stop

At 5,000/s, with 69 checkers a host, so that a host verifies about 50 buckets and not 18. `SIGSTOP` reaches the hosts within about 120 ms.
Each window holds one stop. The runs on 128 hosts alternated, with 4-core producers and three stops of 2.5 s each. All were audited.

| Hosts | Commit | Receipt p99 of the 10 s windows | Slowest block | Before the stops: finality p50 / p99 |
|---|---|---|---|---|
| 291 | e2113c4 | 2,724 | 1,768 | below |
| 128 | e2113c4 | 1,577, 2,220, 2,114; 2,208, 2,339, 2,298 | 1,275; 1,400 | 281 / 559; 320 / 414 |
| 128 | 8e29a97 | 1,550, 1,606, **2,003**; 1,665, 1,538, 1,604 | 1,056; 709 | 290 / 333; 291 / 426 |

Producers still choose the stopped hosts as relays of that block. At e2113c4 only the hosts' pull timers repair this, which on 291 hosts took
1,400 of the 1,768. From 8e29a97 on, producers replace relays that do not acknowledge, and five of six windows are within the target of 2,000.
Without a fault they resend 0.6 to 1.3% of the shards. A producer needs 8 relays for this, so 8 producers need 64 hosts.

#### Restarting every node

No host signs after a whole-network restart until it has links to two thirds of the stake. Above 64 nodes, a starting node dials one host
every 8 ms. These are three restarts each at commit 83f2b0f on the 32-core machine, with no load. Each kills the nodes of
`bucketchain devnet --producers 8 --hosts N --checkers 8N --buckets 4 --accounts 10000` with SIGKILL, starts them 2 s later and polls the producers' status.
The release check has restarts under load and on separate machines.

| Hosts | Start of the processes to the next final block |
|---|---|
| 64 | 490 to 630 |
| 292 | 4,230 to 4,630, with the cores saturated by handshakes |

For 1,000 nodes the dials take 2.7 s on paper, and 5.3 s for a host that starts long after the others, so the 5 s bound of the
fault scenarios may not hold there. A failed dial between hosts is repeated within 100 ms per node,
at most 30 s. After a partition of over 30 s, hosts therefore pull their buckets from producers for up to that long.

#### Cost by network size

At 5,000/s. The 90 hosts ran the tag `baseline` for 20 s, and the 291 ran commit e2113c4 for 30 s, with a receipt p99 of 1,356.

| Hosts | Checkers per host | Finality p50 / p99 | Host: cores | MB | Mbit/s received | Producer: cores | Mbit/s sent |
|---|---|---|---|---|---|---|---|
| 90 | 222 | 588 / 723 | 0.33 | 262 | 52.1 | 0.74 | 15.0 |
| 291 | 69 | 321 / 420 | 0.14 | 136 | 28.6 | 0.68 | 15.3 |
| 990 | 20 | above | 0.08 | 147 | 10.7 | 0.81 | 18.6 |

The targets for a host of 20 checkers are 0.15 cores, 200 MB and 15 Mbit/s. All are met. Memory peaked at 191 MB with 50,000/s offered,
and at 236 MB with large buckets. A host of one checker used 0.03 cores, 51 MB and 0.9 Mbit/s, among 240 hosts with one bucket of 50 transfers.

**20,000 hosts, on paper.** A host would verify one bucket: 8 shards, 0.6 Mbit/s and about 10 ms of CPU per block. Each producer
would hold 20,000 connections (0.9 GB), send 3.4 MB of announcements per block and aggregate 20,000 votes. The full mesh does not
reach that size: 20,000 connections cost each host 600 to 900 MB. Hosts would have to connect on demand or through a fixed overlay.

#### Design comparisons

Smaller networks with 20 checkers a host and 50 transfers a bucket, so that a host has nearly its full-scale work. Cells are finality
p50 / p99 of runs of 14 to 20 s. A cut run includes the block in which 30% of the hosts stop. All precede the replacement of silent relays.
The 240-host runs verified every receipt, but were not audited.

| Design | 240 hosts | 240, cut: worst 10 s | 90 hosts, MTU 1,500 | The same, cut | The same, 80 ms | 80 ms, CUBIC with slow start after idle |
|---|---|---|---|---|---|---|
| **Default: 6 of 8 shards** | 162 / 203, 176 / 194, 166 / 176 | 264 / 793: 1,712 | 142 / 169, 134 / 176 | 208 / 638, 216 / 404 | 403 / 422 | 539 / 578 |
| Release 0.1.0 | 234 / 286, 222 / 325, 212 / 255 | 336 / 1,413: 2,335 | | | | |
| 12 of 16 shards | 185 / 202, 185 / 237 | | | | | |
| 12 of 32 shards | | | 188 / 229 | 294 / 405 | | |
| Tree of 12 relays | 131 / 160, 130 / 155, 130 / 150 | 221 / 589: 1,524 | 128 / 173 | | 436 / 480 | 713 / 721 |
| Backups on a timer only | | 292 / 810: 1,743 | 135 / 184 | 235 / 630 | | |
| Bodies in proposals, not IDs | 182 / 214 | | 141 / 182 | 199 / 610 | | |

The tree is faster within one data center, but slower over long round trips, and producers send 12 times the payload. 12 of 32 has the
shortest tail under faults and doubles a host's traffic. With 2% packet loss the 240 hosts took 168 / 198, and 194 / 621 with one
producer's disk also capped at 20 operations/s. The journal has the networks and commits.

#### Dishonest producers on separate machines

`bucketchain-chaos run SCENARIO --genesis ... --endpoints ... --rate 5000`, as in Fault testing.

Commit e2113c4 on 300 machines, 291 of them hosts. Each passed its one run and its audit.

| Scenario | Result |
|---|---|
| `invalid-bucket` | All 10 forgeries voided; proof on one host within 221 and on half within 270; next final block within 759 |
| `withhold-data` | No honest vote for the bucket; final 246 after its release |
| `censor` | Every wallet had its list within 1,686 and its receipt within 4 blocks |

### One machine

A virtual machine with 32 AMD EPYC cores. `scripts/benchmark ARGUMENTS` starts 8 producers and 8 hosts, runs `bench` and audits
the run. Commit f2d8712, one run each unless several values are listed. These runs are too short to show a sustained rate.
`DIRECT` stands for `--set producer.relay.strategy=direct --set checker.relay.strategy=direct`.

| Arguments | Final per second | Receipt p99 | Finality p50 / p99 | Target |
|---|---|---|---|---|
| `5000 6s` | 4,979 | 1,180 | 146 / 177 | |
| `5000 6s --set producer.full_proposal_bodies=true` | 4,900 | 1,184 | 147 / 183 | |
| `5000 6s --set checker.sign_per_checker=true` (2,500 signatures per host) | 5,000 | 3,482 | 1,642 / 1,719 | |
| `50000 8s --producers 4 --hosts 1`, with `PRODUCER_CORES=6` | 47,784 | 1,821 | 518 / 759 | |
| `5000 8s --block-interval 100ms` | 5,000, 5,000, 4,994 | 161, 160, 160 | 41 / 56 to 57 | Receipt p99 300: met |
| `42000 8s --block-interval 100ms` | 34,893, 33,785, 36,401 | 3,785, 3,604, 2,367 | p99 862, 1,088, 1,285 | Peak 37,000/s: **missed** |
| The same with `DIRECT` | 33,678, 37,471, 40,171 | 4,133, 1,831, 1,262 | p99 950, 813, 545 | Met in two runs of three |
| Both on a second VM: default | 32,188, 36,122, 39,370 | 4,137, 3,506, 1,413 | p99 947, 946, 633 | Met in one |
| With `DIRECT` | 39,924, 39,934, 40,142 | 1,479, 1,593, 1,190 | p99 723, 746, 538 | Met in all three |

The peak is bound by CPU: each of the 8 hosts is in every committee, so 16 nodes verify every signature on the same cores, which
takes 47% of their time. `DIRECT` saves the shard coding and a hop. It is not the default, because producers send a copy of every bucket to each host.

#### Against CometBFT

CometBFT 0.40.0 with 8 validators, tuned, alternating with the runs of the first VM above, with 100 ms blocks. Medians and ranges of
three runs of 8 s. [The journal](cometbft-comparison.md) has the settings.

| Measurement | CometBFT | bucketchain | Ratio |
|---|---|---|---|
| p99 at 5,000/s | 78 (71 to 96) | 160 (160 to 161) | 2.1 |
| p99 at 20,000/s | 192 (189 to 239) | 212 (210 to 242) | 1.1 |
| Final per second, of 42,000 offered | 35,768 (32,880 to 36,360) | 34,893 (33,785 to 36,401) | 0.98 |
| The same with `DIRECT` | | 37,471 (33,678 to 40,171) | 1.05 |

CometBFT has the lower latency, and the peaks are equal within the noise. Its test application checks no signature, keeps no Merkle
state and has no checkers, and its latency ends at an unverified commit event. bucketchain's ends at a verified receipt, but it runs no
general application. Beyond its peak, refused nonces wait for their retries, so the rate of receipts falls.

