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
(journal/relay.md), and then batching through a fixed overlay. Neither was run: the time ran out.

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
