# Lagging sources

## Problem

At full size (992 hosts, 100 buckets, five cities, 20,000 transfers/s), with one producer dead and 30% of the hosts paused, a block
lacked votes for 6.4 s. Another producer had 58% of its CPU time stolen. It had just failed to propose, so the block was large and each
shard had one source. At the stall, three of the five other producers whose logs were read suspected it. A shard whose next source did not was sent by nobody.

The running hosts held 13,912 checkers, and a pool quorum is 13,334. So a block needed 96% of them. That also explains the ordinary blocks of
that run, first taken for a second round of backups: in six sampled blocks, the certificate came 30 to 120 ms after the 96th percentile of the hosts' votes.

## Causes

The relay's [model](relay.md#method) with these faults, 25,000 transfers, hosts of 150 Mbit/s and about 50 backup committees shows two.

1. **Producers disagreed about a source.** Hosts then pulled its shards after a timeout, which grows with the block.
2. **Each push of backups ignored the relays' loads from earlier pushes.** It chose the same preferred relays, which reached their forwarding
   quota and rejected 54 to 76 shards a block, from honest producers.

A producer also dropped a `BackupNotice` that arrived before it had executed the block.

The model's block took 1.15 s, not 6.4. With the real hosts' latency the timeout was probably about 2 s, so three pulls would explain the stall, but the run recorded no pull times.

## Design

A producer sends a `PushNotice` after its push. Once it has a quorum of them, it waits as long again, plus 40 ms and 4 ms for each MB, and then
sends what falls to it without the missing producers. It presumes a producer missing after two consecutive misses, until a notice is in time again.
A block's pushes run one at a time, and share the loads and the rankings.

No signing rule changes. Two dishonest producers can complete the quorum early, which makes the others repeat the parts of two slow ones at most.
A dishonest producer can send the notice and no shard. That remains a known issue.

| Model, producer lagging and suspected by half | Before | After |
|---|---|---|
| Seal to quorums, after two blocks in which all suspected it, ms | 1,148 | 668 |
| The same with that producer dead | 693 | Not run |
| Pulls from hosts | 20,318 | 587 to 1,258 |
| Rejected shards | 54 | 0 |

## Bounded timeouts

A timeout is 2.5 times the latency of half of a host's bytes, so for a large block each failed pull cost seconds. If it exceeds 600 ms, a host that has half of its bytes now
also pulls after 300 ms, plus a round trip, without any shard. The manifest is pulled after that time too.

| Model | Before, ms | After, ms |
|---|---|---|
| Two producers announce and withhold, and hosts predict a slow block (`TestWithheldShardsOfALargeBlockAreRepairedWithinFewIdleTimes`) | 3,914, with the early manifest pull | 636 |
| 100 hosts of 20 Mbit/s, 10,000 transfers, 30% paused, median | 2,241 | 1,472 |
| The same, healthy | 732 | 722 |

## What failed

| Attempt | Outcome |
|---|---|
| Presume a producer missing after one miss | With 1% packet loss, a retransmitted notice caused duplicates in two blocks, and hosts received 1.06 times their bytes |
| Pull after 300 ms without a shard, whatever the timeout | In a first block all hosts pulled at once, their short timeouts expired in that burst, and producers sent 3 to 7 copies instead of 2 |
| Read the rankings again for the takeover | A host that had just changed its home was left out, as if the new home had served it |

One test also showed that a host with only small buckets timed out while its relays forwarded large ones. Its latency is now at least the time of the bytes that it needs less than the mean, at 1 Gbit/s.

## A side finding in ordering

The extra messages changed the random delays of `TestSlowFinalityAndLeaderChangesFailNoRead`, which then failed. When latency jumped from 1 to 300 ms, the
proposal timeout followed the median of old samples, so two consecutive heights needed four and three rounds. A height that needs more rounds than faulty leaders explain now discards the samples.
