# Relay: getting each bucket to its committee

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

The default is 12 of 16. It leaves room under 15 Mbit/s for headers and votes, and gives each of 8 producers two shards per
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
