# Relay: erasure-coded shards

This design and its benchmarks were replaced in e3d68fd. [relay.md](relay.md) has the current one.

## Problem

At full scale a block has 100 buckets of about 60 KB, and each goes to about 182 of 990 hosts: 1.1 GB per block. The
producers may send at most 3 times the payload bytes. A one-core host may use 15 Mbit/s each way and 15% of a core. Up to
30% of the hosts and 2 producers may drop or corrupt data. Every host needs about 18 buckets, so 8.8 Mbit/s is the floor.

## How the figures were measured

`go test ./internal/relay -run '^$' -bench FullScale -benchtime 1x` runs the production `Distributor` and `Receiver` for 8
producers and 990 hosts on simulated time. **The times come from a model**: a fixed round trip, a serial uplink per node
(1 Gbit/s for hosts, 4 for producers), TCP slow start from 14 KB for every message, and no CPU time or downlink limit. The
byte and message counts are exact, without TCP, TLS and message framing. Each time is the slowest of all honest fetches in
3 blocks after one warm-up block, with one seed. CPU figures are from one core of a shared 32-core AMD EPYC machine.

## Strategy and redundancy

| Without faults | Producer bytes / payload | Mbit/s per host | Messages per host | 2 ms round trip | 80 ms | 10 buckets of 3 MB |
|---|---|---|---|---|---|---|
| **Shards, 12 of 16** | 1.38 | 12.1 | 272 | 22 ms | 100 ms | 114 ms |
| Shards, 12 of 18 | 1.57 | 13.7 | 302 | 23 ms | 101 ms | 115 ms |
| Shards, 12 of 32 | 2.78 | 24.3 | 474 | 38 ms | 194 ms | 893 ms |
| Shards, 6 of 8 | 1.36 | 11.9 | 146 | 23 ms | 101 ms | 114 ms |
| Tree, 12 relays | 12.1 | 8.8 | 18 | 61 ms | 666 ms | 800 ms |
| Direct | 182 | 8.8 | 8 | 293 ms | 638 ms | 3,513 ms (no longer in the benchmark) |

"Silent" hosts stay connected, the producers keep choosing them as relays, and they answer no pull. This is the worst
case: hosts that are disconnected or reported unresponsive cause no pull at all.

| With faults | 30% silent: time | producer bytes / payload | 30% silent, 80 ms | 10% slowed by 300 ms |
|---|---|---|---|---|
| **Shards, 12 of 16** | 420 ms | 1.53 | 710 ms | 172 ms |
| Shards, 12 of 18 | 338 ms | 1.65 | 772 ms | 98 ms |
| Shards, 12 of 32 | 39 ms | 2.78 | 195 ms | 38 ms |
| Shards, 6 of 8 | 962 ms | 1.68 | 1,608 ms | 127 ms |
| Tree, 12 relays | 4,421 ms | 13.6 | 6,220 ms | 351 ms |
| Direct | 295 ms | 182 | 639 ms | 295 ms |

The first default was 12 of 16; [Real machines](#real-machines) says why it is now 6 of 8. 12 of 16 leaves room under 15 Mbit/s for headers and votes, and gives each of 8 producers two shards per
bucket, so that two faulty producers cause no pull. 12 of 32 is much faster under faults and is the choice for a network
with bandwidth to spare. 6 of 8 halves the messages but has a longer tail. The tree's figures under faults are pessimistic:
it uses the pull timers that were designed for shards. All are selected by `strategy`, `data_shards` and `total_shards`.

A committee of at most 3 hosts gets whole buckets. A bucket whose shards would exceed 64 KB gets a multiple of the shard
counts (48 of 64 at 3 MB), which divides the largest relay's upload by 4.

## Authenticating shards

| Option | Verdict |
|---|---|
| Check only the payload hash after decoding | One corrupt shard spoils a bucket. With 30% corrupt relays, 99% of the first decodings fail |
| Producers sign a Merkle root | A signature check per root on every host, and a faulty producer can still sign another root |
| Producers send each host the roots | One more message that must precede the shards, and the same faulty producer |
| **Group shards by the root that their Merkle path implies** | Chosen. No signature and no trusted root |

The leaf binds the code and the index. An altered shard implies another root, so it never joins the honest group. A group
with enough shards is decoded once, and the result is checked against the header. Shards that are not a codeword therefore
cause a pull and nothing else, and nobody is accused. Undecoded and early shards are charged to their sender, each of
which has its own memory limit.

The coded object is the whole `BucketData`, descriptor proofs included. Sending all descriptors to every host instead would
cost 10.7 MB per block, more than the payloads.

A host forwards only what a producer sent it. The shard comes with the bucket's descriptor proof, which bounds its size, and
each producer has a quota of about twice the host's total share. A faulty producer can still multiply one block's relay
traffic by about 5.

| `go test ./internal/relay/erasure -bench . -cpu 1` | Encode and hash | Hash and decode |
|---|---|---|
| 60 KB, 12 of 16 | 0.10 ms | 0.12 ms |
| 60 KB, 12 of 32 | 0.22 ms | 0.14 ms |
| 600 KB, 12 of 16 | 0.85 ms | 0.78 ms |
| 4 MiB, 48 of 64 | 11 ms | 8.4 ms |

Producers encode before the seal exists. After it, choosing relays and encoding the messages takes 2.5 to 3.0 ms
(`-bench Distribute`); it took 5.3 ms with a binary search per checker and a map of loads.

## Choosing relays

A global least-loaded assignment would differ completely between two producers that disagree about one host. Instead each
shard has a fixed owner, and each owner balances bytes over a fixed eighth of the hosts. Relays are then distinct without
coordination. Splitting the work by bucket instead of by shard would save each producer 7/8 of the encoding, but a
producer that had just died would take whole buckets with it.

## Repair

When 5 of 16 relays fail, no host of the committee can decode, so pulls between hosts are useless and 182 hosts would all
turn to the producers. In each of the first two rounds, only 6 hosts ask a producer, each for a sixth of the missing
shards, and forward them. Every host also asks one peer for the shards it lacks. From the third round every host asks a
producer, at most once a second in the end. Each node limits the bytes per second that it serves to each host.

The stall timeout is 20 ms, plus a relay's upload time, plus one round trip per doubling of the congestion window. The
round trip is estimated from the time that earlier fetches took to get half of their shards. Arriving shards postpone it.

Two feedback loops were found through the tree's 7,459 ms with silent hosts:

- First guess: other buckets' repair traffic kept postponing later rounds. Only the bucket's own shards do now. That
  changed the tree little (6,266 ms), but took 6 of 8 at 80 ms from 2,034 to 1,608 ms.
- Answers to pulls counted as latency samples, so each timeout lengthened the next. Excluding whole buckets that were
  pulled from hosts took the tree to 4,421 ms.

Not done: redundancy that adapts to the observed loss, and avoiding relays that vote but drop shards.

## Real machines

On 990 hosts, 354 of 411 ms lay between the seal and the votes, and a host handled 272 messages per block. The model above has no
cost per message, so it could not see this.

"240 hosts" is 240 one-core hosts of 20 checkers, 50 buckets, 3 million accounts, 2,500/s, 4-core producers, a 60,000-byte MTU and BBR.
"90 hosts" has 20 buckets, 500,000 accounts, 1,000/s, 2-core producers and a 1,500-byte MTU, at commit 009241b. Its producers have a fifth of
the full-scale bytes to send, which favors the tree. Figures are finality p50 / p99 in ms. The 90-host runs were audited; the 240-host runs
only verified each receipt.

### First experiments, on the release with settings changed

| Design | One 14 s run on 240 hosts | Host cores | Producer Mbit/s |
|---|---|---|---|
| 12 of 16 | 247 / 283 | 0.088 | 8.2 |
| 6 of 8 | 219 / 287 | 0.078 | |
| 3 of 4, to each of 2 groups | 266 / 335 | | 11.7 |
| 2 of 3, to each of 4 groups | 186 / 235 | | 21.0 |
| Tree of 12 | 178 / 237 | 0.077 | 36.8 |
| Tree of 12, each host asked for its vote by 2 producers, not 8 | 154 / 239 | | |

A program that only exchanged messages kept a one-core machine busy for 120 ms with 272 messages of 5 KB, 67 ms with 73 of 20 KB, 127 ms
with 18 of 500 KB and 247 ms with 272 of 42 KB: about 0.27 ms a message. Groups were dropped as a noisy point between shards and the tree.

### What each change gains

| Step, 240 hosts | Runs | Median p50 |
|---|---|---|
| Release | 234 / 286, 222 / 325, 212 / 255 | 222 |
| Shared vote requests, with batched signatures and collections between blocks (not separated here; the requests alone gained 24 above) | 185 / 202, 185 / 237 | 185 |
| And 6 of 8 | 162 / 203, 176 / 194, 166 / 176 | 166 |
| Or the tree | 131 / 160, 130 / 155, 130 / 150 | 130 |

These ran the working tree that became 8d6f9fb and e93c66b. In the runs that restarted only the producers, the load started late and
overlapped the next restart, so only their finality is valid. A host is asked by three producers, one more than may be faulty, and only
for the empty list set: other sets can differ between producers, and each needs every host's vote.

### Why the tree is not the default

I first built an `auto` strategy, with the tree for blocks of at most 128 transfers a bucket, and made it the default. Two fault tests then
failed: producers sent 10 to 19 times the payload against a limit of 3, and two faulty producers caused pulls. Both properties are worth
having, so the tests stayed and `auto` was removed. Later runs showed that the tree would have been tuned to one data center with jumbo frames:

| 90 hosts, MTU 1,500 | 6 of 8 | Tree of 12 |
|---|---|---|
| 2 ms | 142 / 169 | 128 / 173 |
| 80 ms, BBR, no slow start after idle | 403 / 422 | 436 / 480 (hosts kept the shard timers) |
| 80 ms, CUBIC, slow start after idle | 539 / 578 | 713 / 721 |

A third design was rejected on paper: shards to about 12 hosts, which exchange them, decode and forward the whole bucket. It keeps the
producers' ratio with about 40 messages, but adds a hop, needs producers to agree on those hosts, and repairs in two serial steps.

### Repair

6 of 8 had the longer tail with silent hosts, because each missing shard had one repair relay, which failed as often as the first.

| Change | Model, 30% silent, slowest fetch |
|---|---|
| Pulls prefer a host that was heard during this block | 12 of 16: 420 to 367 ms |
| The same, and a tree's own stall timeout, without repair relays | Tree: 4,421 to 494 ms; 6,220 to 3,457 ms at 80 ms |
| And two repair relays for each missing shard, up to 12 | 12 of 16: 335 ms. 6 of 8: 962 to 367 ms |

Backups are now relayed only through hosts that voted in the block. On 240 hosts with 30% paused by SIGSTOP, the slowest block went from
1,413 to 793 ms with all of these, and the worst window from 2,335 to 1,712. The tree had 589, and timer-only backups 810, with a median of
292 against 264. 12 of 32 had 405 on 90 hosts, against 638. Later, backups and repairs stopped postponing other buckets' first pull; that was not measured alone.

### Large buckets

Three buckets of 2 to 4 MB among 24 took 1,032 / 1,870 ms on 240 hosts. My first guess was retransmissions in the tunnel. But a host's
verification ended 1 ms after its relay, so its last bucket was a small one. The model then showed rejected shards: a relay counted the 64
shards of each large bucket against the quota for small ones. Quotas are now per code, and producers plan within them. On 90 hosts, no
shard was rejected afterwards, but large buckets drew needless backups, since the small ones made the pool quorum early. A bucket now gets
200 ms per MB before its backup. Neither fix was measured alone on machines.

On 990 hosts it took 1,860 / 2,719 ms, and 24 sampled hosts rejected 9.7 shards each on average. One producer had lost its links to
the others, so it may have had too few relays for its quota. The cause was not established.

The model with 990 hosts and the same bucket sizes rejects no shard when healthy, with a silent producer or with 30% slow hosts. A producer that is
cut off from the other seven sends all their shards too, which gives a producer ratio of 2.68 and twice the bytes per host; the run measured about 2.7.
Cut off from five it gives 1.74, and cut off from the seven and from 90% of the hosts it causes 692 rejections in two blocks. That fits the run, but a
producer with no link to another could not have had the block, so it remains a guess. Not done: no substitution by a producer that sees only a minority.

### Replacing silent relays

On 291 hosts (69 checkers each, 5,000/s, commit e2113c4), 88 were stopped by SIGSTOP 0.4 s before a block. It took 1,768 ms, and its window 2,724.
The hosts' relay stage ended after 1,100 to 1,732 ms, with a median of 1,405, against 151 in the block before. The next block took 731 and the rest about 500.

With 30% silent relays, 45% of the buckets lack 3 of their 8 shards. The pool quorum needs 95% of the live stake, so it waits for nearly all of them.
The stall timeout is twice the hosts' latency estimate, which on one core is mostly their own CPU time, so each round takes 300 to 600 ms. The model has
no CPU time and showed 367 ms. The smaller networks hid it too, with 20 checkers a host.

| Option | Verdict |
|---|---|
| A shorter stall timeout | A busy host cannot tell a failed relay from its own queue, and every host pulls |
| 12 of 32 | Twice the traffic in every block |
| Transport keepalives | 500 ms apart, so too slow |
| **Relays acknowledge, and the producer compares them** | Chosen. One more message per relay and block |

The acknowledgement is a `Shards` message without shards, because a node closes the connection on an unknown message type, and released producers ignore this one.

| Deadline, 128 hosts | Healthy: finality p50 / p99 | Shards resent while healthy | Mbit/s per host | Windows with a stop |
|---|---|---|---|---|
| None, first run | 281 / 559 | | 28.0 | 1,577, 2,220, 2,114 |
| Twice the median acknowledgement time | 335 / 401 | 18% | 33.6 | 1,726, 1,716, 1,561 |
| **And at least 1.5 times the recent time for 7/8 of them** | 290 / 333 | 0.6% | 28.4 | 1,550, 1,606, 2,003 |
| None, second run | 320 / 414 | | 28.5 | 2,208, 2,339, 2,298 |
| **The same, second run** | 291 / 426 | 1.3% | 28.3 | 1,665, 1,538, 1,604 |

**Wrong guesses.** I expected healthy relays to answer within twice their median. Many did not, probably because a one-core host's acknowledgement competes with
its shards to the whole committee. The first version also replaced relays of large shards that were still receiving them, which
`TestSlowLinksAndLargeBucketsCauseNoPullStorm` caught with a ratio of 1.52; a relay now counts as silent only if one with half of its bytes has answered.
There were two alternations, not three. The window of 2,003 was not analyzed.

In the model with 990 hosts, 30% silent went from 367 to 69 ms and, at 80 ms, from 780 to 304. 10% slowed stayed at 128, and the healthy figures did not change.

An independent review in the 150-host model found these costs:

| Case | Effect | Outcome |
|---|---|---|
| 30% acknowledge and do not forward | The pulls repair it as before | `drop-shards` now acknowledges, and the relay's tests have this fault |
| 15% do that and 15% are silent | 53 to 70 ms, because resent shards postpone the first pull | Left. Slow dishonest shards could already cause that, up to `maxPostponement` |
| A tree with 30% silent | 149 to 168 ms, because resent buckets raise the latency estimate | A tree's relays are no longer replaced |
| 30% forward and do not acknowledge, as released hosts do | 1.27 times the bytes, the same latency | The changelog says to upgrade the hosts first |

### The remaining comparisons at a 1,500-byte MTU

90 hosts as above, commit e2113c4, one audited run each: 15 s healthy, then 20 s in which 30% of the hosts stop.

| Design | Healthy | With the stop | Its windows |
|---|---|---|---|
| Default | 134 / 176 | 216 / 404 | 1,329, 1,253 |
| Backups on a timer only | 135 / 184 | 235 / 630 | 1,567, 1,264 |
| Bodies in proposals | 141 / 182 | 199 / 610 | 1,554, 1,233 |

The slowest block is one sample, and the default had 638 in the earlier run, so only the medians say anything: prediction gains about 20 ms and IDs about 7.
