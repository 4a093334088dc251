# Transport: a full mesh of 1,000 nodes

## Problem

Every host exchanges shards with about 270 other hosts per block, and the set changes each block, so all 999 connections
must stay open. A host has 200 MB and 15% of one core for everything. Votes must not wait behind bucket data, a restarted
node must be back within about a second, and a second process with a node's key must be stopped before it signs.

## Cost

`go test ./internal/transport -run '^$' -bench Mesh/6KB -cpu 1`: 32 nodes in one process on loopback, on one core of a
shared AMD EPYC machine, one run each. CPU time covers both ends and the kernel. Memory is heap and stack per connection
end, without socket buffers.

| Frame | CPU per frame | Memory per connection |
|---|---|---|
| 200 B | 38 µs | 30 KB |
| 6 KB | 50 µs | 33 KB |
| 300 KB | 2.1 ms, with 300 MB in flight | 46 KB |

A handshake costs 1.1 to 1.4 ms per end, redundant simultaneous dials included. Extrapolated to a host at full scale: 33 MB
for connections, 14 ms per block for 272 shards each way, and 0.4% of a core for keepalives. The mesh has not been measured
on more than one machine.

These choices keep it there; they were not measured separately:

- One goroutine per connection reads. A writer exists only while data is queued, and write buffers are pooled.
- TLS records hold at most 8 KB, because `crypto/tls` keeps a read buffer that fits the largest record for ever. Dynamic
  record sizing is off, and the records of one batch go out in one system call.
- X25519 only, and no session tickets.

## Priorities

Frames are cut into 32 KB chunks on two streams, and urgent chunks go first. `TCP_NOTSENT_LOWAT` keeps the unsent bytes in the
kernel under 128 KB. A second connection per peer would also avoid waiting for lost bulk packets, but doubles the memory and
the handshakes.

A full bulk queue drops frames, which pulls repair. A full urgent queue closes the connection, so that the loss is visible.

## One node with 990 connections

With short blocks, ordering took 75 ms in place of 30 on 990 hosts: the leader's broadcast started 990 goroutines, behind which its
links to other producers waited.

`GOMAXPROCS=8 go test ./internal/p2p/transport -run '^$' -bench ProducerRound -benchtime 100x` sends 3 KB to 990 hosts, receives
their votes, and meanwhile makes three round trips to a producer. `HostRound`, with `GOMAXPROCS=1`, exchanges 146 shards of 1 KB. The peers
are child processes on loopback. All shared 16 cores of an AMD EPYC virtual machine whose other cores were busy. Each row adds one
change, and has three alternating runs, in ms.

| Change | Three round trips, p50 | p99 | Producer CPU | Host CPU |
|---|---|---|---|---|
| One writer goroutine for each connection | 7.1, 5.1, 4.6 | 37, 12, 12 | 59, 59, 56 | 7.7, 8.1, 7.4 |
| Hosts' links share writers on half of the cores | 2.8, 2.2, 2.7 | 18, 11, 14 | 54, 59, 56 | 7.7, 8.0, 7.6 |
| Raw write calls | 2.9, 2.0, 2.0 | 15, 12, 13 | 53, 55, 56 | 7.7, 7.8, 7.6 |
| Lazy deadlines and pooled read buffers | 2.4, 2.3, 2.2 | 12, 14, 9 | 53, 52, 54 | 7.1, 7.6, 7.1 |
| Raw read calls, in a prototype of `socketCall` | 2.1, 2.1, 2.1 | 9, 9, 12 | 55, 54, 54 | 7.2, 6.2, 7.0 |

**Wrong guess:** that goroutines, timers and the codec were a large part of a message. The kernel is 46% of the host's profile and 58% of the
producer's, and no function of the rest stands out. A message sent and one received cost a host about 47 µs, of which about 22 are the
kernel's. A large gain therefore needs fewer messages. No run had a tunnelled network, where a producer's packets also queue behind the broadcast.

| Codec, encode and decode (`BenchmarkCodec`, best of three) | Before | Pooled buffer, shard lists decoded once |
|---|---|---|
| Vote | 2.0 µs, 10 allocations | 1.7 µs, 5 |
| 1 KB shard | 3.0 µs, 11 | 2.2 µs, 6 |
| 100 KB shard | 34 µs, 12 | 23 µs, 6 |

A hand-written codec in place of CBOR could save only those 2 µs, and was not built. Decoded shards that alias their frame would save a copy,
but let a peer pin a 6 MiB frame with one small shard.

A shared writer must never wait for a peer. It starts its replacement when a socket is full. The TLS reader may not write after the handshake:
its answer to a key update would hold the stream's write lock on a full socket.

## Slow start after idle

Linux resets the congestion window of an idle connection, so every block paid for slow start. **Wrong guess:** that only the sysctl
`net.ipv4.tcp_slow_start_after_idle` prevents it. The kernel skips the reset for BBR, which any process may select for a socket once
`tcp_bbr` is loaded. Keepalives within each retransmission timeout would also work, but cost five packets a second on each of 1,000 links.

4 producers and 8 hosts ran in one network namespace, with every mesh packet delayed by 40 ms in a TUN device with a 1,500-byte MTU. The chain had
2,000 checkers, 10 buckets and 1 s blocks, under `bench --rate 1000 --duration 30s`. The three networks ran side by side, three times. Finality in ms;
the p99 is the slowest of about 31 blocks.

| Sockets | System settings | p50 | p99 |
|---|---|---|---|
| Default | CUBIC, slow start after idle | 675, 684, 671 | 738, 776, 905 |
| Default | BBR, no slow start after idle | 438, 439, 452 | 640, 698, 754 |
| Select BBR | CUBIC, slow start after idle | 450, 435, 453 | 772, 791, 814 |

The last row's binary also had most of the other changes of this page, and faster certificates, which are worth a few ms. Its slowest block is 8 to 21% slower than tuned; the cause was not found.

## What BBR costs at short intervals

`experiments/wide-area` at an 80 ms round trip, with 300,000 accounts, 100 ms blocks and 5,000/s. These are single runs of 30 to 40 s on a machine that
also ran tests. A cell lists the receipt p99 of each 10 s in ms, and the first starts on cold links.

| Change | No loss | 0.1% loss | 1% loss |
|---|---|---|---|
| None | 1,608, 693, 658 | | |
| The interval no longer drifts (kept) | 1,460, 644, 615; and 1,634, 730, 668, 633 | 1,964, 990, 1,495, 1,718 | 2,474, 1,337, 1,366, 1,481 |
| Also 1 MB of padding from producers on each new link | 1,432, 769, 594 | | |
| The same between hosts too | 981, 884, 773 | | |
| Reno between producers, and no padding | 1,544, 561, 558, 560 | 1,800, 920, 923, 1,063 | **Collapse: 8 blocks in 40 s** |
| Reno on every link, before the second row | 1,395, 1,239, 1,346 | | |

- **Drift.** A follower trusted the parent's timestamp only if the body arrived within a tenth of the interval, and otherwise added the one-way delay to the interval:
  117 ms in place of 100 at a 20 ms round trip. The bound is now half of the interval.
- **Pacing.** BBR spreads a link's largest burst over about a third of the round trip. An empty block was final after 250 ms, and after 219 with Reno and a 60,000-byte MTU.
- **Spikes.** Single bodies arrive 80 to 120 ms late. The probable cause is BBR's probe of the round trip, which allows four packets in flight for 200 ms of every 10 s on a link that is never idle.
- **Cold links.** The first 8 to 10 loaded blocks are slow, because each producer serves other hosts at each height. Padding removed that from finality (p99 460 against 857), but
  gave block gaps of up to 927 ms, probably because all links then probe together. A link is cold only once.

Reno between producers is the fastest on clean links, and was rejected for its collapse. CUBIC could not be selected as the default in that namespace, and was not tried.

## Cold links

The producer that served a host changed with every height, so a rising load paid for slow start eight times, and each slow block made the next one larger.
The assignment is now constant, and the fourth loaded block is on time. Three alternating runs of `experiments/wide-area/run 5000 30s 20ms` on a quiet machine, p99 in ms:

| Links | Measurement | Rotating (6bf598d) | Constant (eb92d5f) |
|---|---|---|---|
| Cold | Receipt | 1,673, 1,595, 1,618 | 817, 903, 842 |
| Cold | Finality | 923, 916, 919 | 494, 590, 475 |
| Warm | Receipt | 690, 629, 695 | 647, 622, 658 |

That change alone, in cold runs of 10 s on a busy machine: 1,853, 1,780 and 1,481 before, and 991, 1,395 and 882 after.
The cost: a producer that withholds its part now makes the same eighth of the hosts pull in every block. The count of delayed hosts is unchanged.
Rotating every few seconds was not built, because it only spreads the eight slow starts. The remaining excess is one slow start of two or three round trips.

## Unfinished frames

Hosts share 256 MiB for frames in reassembly. **Wrong guess:** that the sender whose chunk exceeds the budget is the one to disconnect.
One host filled it with two unfinished 128 MiB frames, and every later sender of more than 256 KB was disconnected.

| Rule at a full budget | Weakness |
|---|---|
| Disconnect the latest sender | The fault above |
| Disconnect the largest holder | 300 hosts hold 0.9 MB each, and an honest 4 MB fraud proof is the largest |
| Stop reading until there is room | Blocks the honest sender's votes too, and needs a minimum rate |
| **Disconnect the oldest unfinished frame** (chosen) | 22 or more hosts must deliver 256 MiB during one honest frame, which is a flood of the link |

## Dialing

If only the lower index dialed, a restarted node would wait for half of its peers' backoff. So both ends dial. The end with
the lower key numbers the connections and rejects a second one within 2 s; the other end keeps the highest number. This
also means that unauthenticated clients that fill the 256 inbound handshake slots cannot isolate a node.

| Link | Keepalive | Dead after | Dial delay |
|---|---|---|---|
| Any link in a mesh of up to 64 nodes | 0.5 s | 3 s | 20 ms, doubling to 0.5 s |
| To or from a producer | 0.5 s | 3 s | The host dials within 0.5 s |
| Between hosts | 10 s | 30 s | First in ring order, 8 ms apart. After a failure, within 100 ms per node, at most 30 s |

The cost of the last row: after a partition of over 30 s in a mesh of 1,000, a host needs about 13 s to reach
two thirds of the other hosts (computed from the dial window). Meanwhile it pulls its buckets from producers.

### A restart of every node

First dials used to be random within the same window. **Wrong guess:** that pulling from producers covered a restart too. A restarted host signs only after
two thirds of the stake answered its recovery query, over links between hosts, so finality halted for 0.42 of the window. No scenario had more than 64 nodes
and a restart. The release check on 74 machines took 4.6 s, and its reviewer traced that to the step between 64 and 65 nodes (0.6 to 1.4 s against 3.1 to 3.3 s).

| Start to the next final block, one machine | Random window | Ring order |
|---|---|---|
| 64 hosts, no load | 3.36, 3.38, 3.38 s | 0.49, 0.54, 0.63 s |
| 292 hosts, no load | 13.71, 13.66, 13.72 s | 4.53, 4.63, 4.23 s |
| `restart-all` with 128 hosts, seed 1637431879530857, worst episode of three alternating runs | 7.77, 7.64, 7.75 s: failed | 2.58, 1.75, 1.98 s: passed |

A random window of 10 ms per node also passed (3.6 s), but needs 4.2 s for 1,000 nodes. Ring order needs 2.7 s at nearly the same rate, because the two ends
never dial one link in the first half. A limit on concurrent dials would adapt to the network, but unreachable peers would hold its slots; it was not built.
Retries keep the long window, so a network that cannot take 125 dials a second forms its mesh as slowly as before. That was not tried on more than 256 machines,
where an idle tunnel wakes slowly.

## Detecting a second process with the same key

Each process has a random instance ID. The first idea was that a peer with a connection to one instance tells any other
instance to stop. That is wrong twice: after a power loss the old connection still looks open, and any dishonest peer could
stop every honest node.

So the peer sends the newcomer's ID over the existing connection, and that process signs it with the node key. The peer
passes the signature on, and the newcomer checks it against its own key. Such a signature exists only if another process held
the key after the newcomer started. Without an answer in 1 s the old connection is replaced; if that process was only paused,
it becomes the newcomer when it resumes.

Limits: two instances with no peer in common do not detect each other, and two that start together may both stop.
