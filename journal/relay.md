# Relay: one route rule, and no parity

## Problem

The [first design](relay-erasure-coding.md) sent every bucket as 6 of 8 Reed-Solomon shards. A host handled 146 messages a block at any
size, and received 4/3 of its bytes. On 100 one-core hosts with back-to-back blocks, seal to votes took 57 ms, against 23 with its `direct`
strategy, which 990 hosts cannot afford. There the stage took 148 ms with 100 ms blocks.

## Method

`go test ./internal/p2p/relay -run '^$' -bench Regimes/NAME -benchtime 1x` runs the production code on simulated time. **The times come
from a model** (`machine_test.go`): 0.15 ms of CPU a packet at each end, 3 ns a byte, 22 µs a transfer, 5 ms for the seal and the parent's
certificate, 1 Gbit/s for hosts, 3 for producers, and 200 ms for a lost packet. It has no TCP window, sync, vote message or backup committee.
Message and byte counts are exact. A time is the median of 6 blocks with one seed, from the seal until a quorum of the pool and of every
committee has verified. The first design ran in the same model. With small blocks it gives a gain of 28 ms, where machines gave 34.

## Design

1. A block uses one bucket for each 32 transfers. Each host gets the descriptors, without those of valid empty buckets, and constructs these.
2. A budget in bytes gives the count of copies that producers send. A committee is cut into that many groups.
3. A bucket is cut into the fewest shards with which no relay uploads more than a host's mean download. Each shard and group has a relay.
4. All producers compute the same relays, and each sends to its own eighth of the hosts.
5. A host pulls what is overdue.

Groups of one host are direct delivery, one shard is the tree, and one group is the old strategy without parity.

| Regime | Before, ms | After, ms | Messages before | Messages after | Network CPU before, ms | Network CPU after, ms | Copies |
|---|---|---|---|---|---|---|---|
| 100 hosts, 150 transfers | 37 | 8 | 87 | 1 | 27 | 0.3 | 19 |
| 100 hosts, 5,000 | 63 | 44 | 87 | 18 | 33 | 8 | 10 |
| The same, 50 Mbit/s | 269 | 193 | 87 | 18 | 33 | 8 | 10 |
| The same, 20 Mbit/s | 568 | 373 | 87 | 18 | 33 | 8 | 10 |
| 100 hosts, 10,000, 20 Mbit/s | 1,015 | 716 | 87 | 36 | 38 | 17 | 5 |
| 100 hosts, 15,000 in 200 ms | 121 | 108 | 87 | 37 | 47 | 33 | 2 |
| 100 hosts, 800, 80 ms round trip | 110 | 58 | 88 | 3 | 28 | 1 | 18 |
| 990 hosts, 500 | 59 | 13 | 146 | 3 | 45 | 1.4 | 30 |
| 990 hosts, 5,000 | 85 | 51 | 146 | 35 | 50 | 15 | 10 |
| The same, 20 Mbit/s | 535 | 527 | 146 | 36 | 50 | 15 | 10 |
| 990 hosts, 15,000 in 200 ms | 139 | 115 | 146 | 91 | 62 | 40 | 2 |
| 990 hosts, 1,000, 80 ms round trip | 126 | 107 | 146 | 6 | 45 | 3 | 30 |
| 990 hosts, ten buckets of 3 MB | 540 | 495 | 235 | 179 | 150 | 87 | 1 |

Hosts receive 1.01 to 1.02 times their payloads, and received 1.35 to 2.5. The model's floor is 6.5 ms, plus 20 for each 5,000 transfers.
With ten large buckets, a host that has three verifies for 330 ms. On 990 home links a host uploads nearly as much as it downloads,
one after the other, so the saved bytes gain little. Why it stays 200 ms above one link's time was not analyzed.

## What each part gains

| Transfers a bucket (`-bucket-transfers`) | 1 | 16 | **32** | 64 | 128 |
|---|---|---|---|---|---|
| 100 hosts, 150 transfers: ms | 7.2 | 7.8 | 8.3 | 9.3 | 11.3 |
| 990 hosts, 500 transfers: ms | 16.8 | 13.0 | 13.1 | 14.6 | 16.7 |
| The same: network CPU, ms | 5.4 | 2.2 | 1.4 | 1.4 | 1.2 |

So the routes alone (the first column) give most of the gain. The cut alone, on the first design, gains nothing: 35 and 60 ms.

| `upload_mbit` (`-upload-mbit`), ms | 40 | 75 | **150** | 300 |
|---|---|---|---|---|
| 990 hosts, 500 transfers | 16 | 14 | 13 | 16 |
| 990 hosts, 5,000 | 90 | 58 | 51 | 63 |
| 100 hosts, 5,000 | 44 | 40 | 44 | 52 |
| The same, 20 Mbit/s | 618 | 424 | 373 | 380 |
| 100 hosts, 80 ms round trip | 102 | 95 | 58 | 58 |

Both sweeps ran while a relay's share was half of the mean download. That balanced better, but 15,000 transfers on 990 hosts took 143 ms
and large buckets 553. What remains of it is that a group of more than 8 hosts gets at least two shards.

## Repair

The timeout is 2.5 times the time in which the first half of a host's forwarded bytes arrives, in this block or scaled from the last five.
Half, because 30% of failed relays do not move it, and a saturated link needs twice that. A repair is timed from its pull, and a buffered
shard from its arrival: with either included a timeout lengthened the next.

| Attempt | Outcome |
|---|---|
| All hosts pull a bucket from one producer, which relays it through one of them | Two silent producers cost 335 to 1,600 ms: a quarter of the pulls went to them, and their relays served nearly every host |
| Groups and each producer's hosts are ranges of indexes; a host pulls from the producer that sent the descriptors | Kept. Those faults fell to 17 to 98 ms. But with one copy in the budget, 30% faulty relays made producers send 7 to 10 |
| The producer batches pulls, hosts agree on one that works, and name relays that delivered | Still 3 to 7. A trace showed why: timeouts differ by a factor of two, so each shard went out in about 12 batches |
| **A host pulls a shard from the relay of the next one that it has**, which pulls it once | Chosen. 1.3 to 1.6, with no batching. A bucket of which nothing arrived comes whole from a producer |

Producers never learn of these faults in the model, so each block is like the one in which the fault begins. The first design is in parentheses.

| ms | Healthy | 30% paused | 30% drop shards | 10% slowed by 300 ms | Two silent producers |
|---|---|---|---|---|---|
| 100 hosts, 150 transfers | 8 (37) | 9 (131) | 9 (181) | 9 (96) | 27 (33) |
| 990 hosts, 500 | 13 (59) | 41 (122) | 41 (539) | 29 (113) | 31 (53) |
| 990 hosts, 5,000 | 51 (85) | 94 (143) | 95 (863) | 72 (239) | 103 (78) |
| 100 hosts, 15,000 | 108 (121) | 146 (290) | 147 (802) | 119 (240) | 158 (114) |
| 990 hosts, 15,000 | 115 (139) | 198 | | | 186 |
| 990 hosts, ten buckets of 3 MB | 495 (540) | 916 | | | 819 |

The worst paused block with 15,000 transfers on 100 hosts took 280. Parity hid two silent producers, and pulls do not: until the others
suspect them, large blocks are slower than before, and with 5,000 transfers on 990 hosts the others send 47 copies.

## Dishonest senders

- Shards were grouped by the Merkle root that each implies. The descriptors now bring each bucket's root, so a false shard is dropped at once.
  The header does not cover these roots. My first version took the first that arrived, so one producer could have made every host
  reject every shard. The assigned producer's roots now replace any other's.
- A backup that only one producer requested got an eighth of its data, and the rest was pulled whole. The requester now tells the others.
  Hosts pull a backup only from its requesters, so a dishonest one pays for its own requests.

## On machines

Commit e3d68fd on 8 producers and 100 one-core hosts with a 3 ms round trip, at 5,000/s, one run each.

| Condition | Seal to votes p50, ms | Receipt p99, ms |
|---|---|---|
| Back-to-back blocks, depth 1 | 18 (was 57) | 92 |
| 1 s blocks | 78 | 1,141 |
| The same, home links of 50 Mbit/s | 406 | 1,473 (2,007 at ec6c716) |
| The same, 20 Mbit/s | 637 | 1,790 (4,399 at ec6c716) |

Other changes landed between those runs too. One sampled host sent no pull at depth 1 or with 1 s blocks, 7 or 8 on home links, and 33 to 54
in about 600 blocks at depth 2. With 1 s blocks its data took 56 ms, which suggests that these producers send nearer 1 Gbit/s than 3, and that a
smaller budget would be faster there. Under high load, verification was 65% of a host's process and copying 4%.

## Not built

| Option | Reason |
|---|---|
| Parity on demand | A failed relay costs its whole group the same shard, so resending that one is as cheap |
| Forwarding before the seal is verified | At most 2 ms, during which the recipients verify the same seal. It needs a quota without a header. Not measured |
| Fewer copies in memory | 1.5 to 4% of a host's profile |
| Faster verification | 79% is Ed25519, nearly all in the library's assembly, and 16% is the multiproof with execution |
| Storing buckets only after the vote | The write is already batched on a timer, and is under 2% of a host's profile |

Planning and sending left the producer's loop, which keeps 0.06 to 0.09 ms of the former 2.5 (`-bench Distribute`). A host passes a header
to other hosts only if its height is undecided after 100 ms, which saves six messages a block.
