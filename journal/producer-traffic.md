# What a producer sends

## Problem

At full size across regions, with 5,000 transfers/s and 50 ms blocks, a producer sent 335 Mbit/s in 104,000 TCP segments a second, and the seal took 82 ms against 59 with 30 hosts
([where-the-time-goes.md](where-the-time-goes.md)). Only the certificate, 3 KB of the 26 for each host at its home, was explained.

## Method

Nodes now count messages and bytes by type, and their writes. `experiments/full-size/stub-hosts.json` runs 8 real producers, 5 gateways and 992 hosts that only sign, on one machine.
These counts are from 8 s of 2,500 phones/s on `regional` links, with 9 blocks a second.

| One producer, one block | Messages | KB |
|---|---|---|
| Shards with the manifest, to its own hosts | 128 | About 2,200 |
| Certificates, 1.5 for each of its hosts | 185 | 550 |
| Headers, 3 for each | 372 | 150 |
| Answers to probes, and messages to producers | About 150 | Not summed |
| Votes received | 1,015 | 380 |
| Writes; TCP segments sent, with acknowledgements | 910; 2,150 | |

**The bytes are the relay's budget, and no leak.** `upload_mbit` buys extra copies of a small block, and a block counts for at least 100 ms, so a producer spends about 1.9 MB on every block of 75 ms.

**A producer sends 17 segments for each of its hosts, not 60.** Almost half acknowledge votes. At 13 blocks a second that is 29,000 of the 104,000. The rest is probably the outer connection of the machines' tunnel, which their counter includes. That was not measured.

In a profile of a busier run, writes were 15% of a producer's CPU time, reading the mesh 10%, verifying votes 9%, and the whole event loop 8%.

## Options

**The stubs cannot measure time on 32 cores.** The machine was 89% busy, and unchanged runs had the seal after 101, 116 and 219 ms. One run each, for half of the producers in the median block:

| Variant | Validated, ms | Seal, ms | Mbit/s |
|---|---|---|---|
| Unchanged, without the first run | 52, 61 | 101, 116 | 252, 240 |
| Only the home sends the header | 55 | 114 | 236 |
| Transfers are forwarded every 4 ms in place of 1 | 59 | 120 | 240 |
| `upload_mbit` 60 | 42 | 106 | 161 |
| All three | 37, 44 | 97, 106 | 163, 149 |

All but the second unchanged run and the last run had a queue of 20 µs a packet on each producer's link, to imitate the tunnel. It showed no effect, and was removed.
Only the smaller budget may shorten the validation, and the stubs do not pay for it: they relay nothing.

`BenchmarkRegimes` has that cost. With 992 hosts in five cities, 80 ms blocks and a limit on the copies, for the median of 50 blocks:

| Transfers a block | Members for each copy | Producer, Mbit/s | Seal to quorums with shared tunnels, ms | With links of their own, ms |
|---|---|---|---|---|
| 100 | Unchanged; at least 4; at least 8 | 248; 124; 68 | 26; 12; 22 | 12; 17; 18 |
| 400 | Unchanged; at least 8; at least 16 | 215; 142; 81 | 15; 17; 23 | 19; 18; 19 |
| 800 | Unchanged; at least 16 | 260; 176 | 20; 27 | 22; 23 |

So a third of the bytes costs 2 ms and saves about 3 ms of a tunnel's time. In the first block with 30% of the hosts paused, half of the budget took 156 ms in place of 98.

| Option | Verdict |
|---|---|
| Fewer copies | Not taken: no net gain above, and slower under faults. `upload_mbit` already sets it |
| The header's second and third copy only if the vote is late | Not taken. It saves at most 250 of 2,150 segments, and showed no gain. A home could then withhold only the header, at no risk of a demotion. A miss for a header that first comes from another producer would let that one steer the host's home |
| Votes through the home, in batches | Rejected on paper, although it would halve the packets. A forwarded vote needs a signature, or a home can frame its hosts. And a host cannot tell that its home drops votes, since certificates omit the slowest fifth anyway. With 30% of the stake silent, one such home would delay every block, which a dead one does not |
| Votes to a few collectors | A collector still gets all of them, and the other producers' gateways wait one more hop |
| One certificate for each host | The second is the leader's, which a later header names. The first is the home's own, and spares the child's votes a hop |

**Nothing was removed.** The next run on separate machines has the counts by type. It should alternate `upload_mbit` 150 and 75.

## The trips from a phone to its receipt

Phone, gateway, producer, leader; proposal, prevote, precommit with the seal share; header, relay, vote; certificate, receipt. That is eleven trips, and a wait for the next block.
Five cross regions: to the leader, the three of ordering, and the vote. The others stay within a site, unless it has no producer.

| Trip that could go | Why it stays |
|---|---|
| Producer to leader, by submitting to the leader | The crossing remains, and only a local hop goes |
| Certificates to gateways directly | Already so: each producer aggregates its own, and pushes it to its gateways |
| The precommit, by a seed that is released with the prevotes | Hosts could verify sooner, but vote only after the seal. That hides at most their 12 to 18 ms, and costs a second threshold signature in every certificate and verifier. Not built |
| Opening the child at the parent's lock | At depth 2 a block also waits for its grandparent's certificate, so the gap would fall from 75 to 67 ms at best |

With 10 hosts and 500 phones/s on a busy machine, the seal took 45 ms, the certificate 72, and the receipt p99 was 194 to 210 in the four central sites and 243 in the remote one.
So an almost idle network is at the target of 200 ms, and the full size cannot reach it by cutting costs alone.
