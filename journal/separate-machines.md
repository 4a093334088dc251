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
