# Leaf hosts

## Problem

Every host connected to every other. A host without an inbound port dialed the rest, but two such hosts never met, so with half of the stake
outbound-only no restarted host got answers from a pool quorum. And 20,000 connections would cost each host 600 to 900 MB.

No separate machines were available for this work. The options were compared on paper, and the result was measured on one machine.

## Options

| Option | For | Against |
|---|---|---|
| A leaf dials all 8 producers and a few mesh hosts | The block path does not change | 12 or more connections. Each producer holds 20,000, with 40,000 keepalives a second |
| Two producers serve a leaf alone | No mesh host on the block path | 1.2 Gbit/s of buckets from each producer at 20,000 leaves. Two failed producers cut off 1 leaf in 28 |
| One active mesh host for each leaf, named in a signed attachment, which aggregates its leaves' signatures | The least work for producers and authors. It is the one that reaches 20,000 | Votes, backups, voids and both list quorums each need aggregates that cannot overlap, a fallback, and a rule for changing the active host |
| **Signed envelopes over uplinks that follow from the address book** | One component below every exchange. No protocol rule and no routing state | Producers and authors still handle each leaf's message |

The last was built. Aggregation at the uplinks can be added above it.

## Decisions

- **Uplinks by rendezvous hashing, not by gossiped attachments.** Every node can compute a route, duplicate instances meet, and there is nothing to lie about.
  A leaf needs no address, so there is no address gossip either. The costs: a dead uplink is not replaced, and nodes need much the same address book.
- **Redundant paths in place of failure detection.** A leaf cannot tell that an uplink drops its votes, because a certificate holds only two thirds of them.
  A vote takes a producer's path and a mesh host's, chosen again for each repetition. A message between hosts takes 4 paths, uplink k to uplink k.
  So the pinned host of one leaf always meets that of the other.
- **A unicast signature covers its recipient.** Otherwise a producer that forwards another's seal query could ask the same nonce about another instance,
  and redirect the answer "none".
- **Every hop verifies.** That costs 50 µs a hop, and lets a receiver ban whoever sends it an invalid envelope.
- **Recovery could not use the router as it was.** All-to-all queries of 1,000 leaves are 24 million link messages a round. `host-recovery.md` has the surveys.

## Wrong guesses

- An origin dropped its own envelope. But it can be the recipient's uplink after a bulk multicast has left through another node.
- Recipients as a CBOR list decoded one byte to four. The codec's allocation test refused that.
- Forwarding budgets for each origin alone: a leaf replayed the producers' multicasts, and made the pinned host queue 2 GB in 0.3 s. Leaves now send only their own envelopes.
- One verification queue for each link: six flooding hosts displaced 4 of 20 honest messages on all 8 paths. Each origin now has a share.
- A replay window that expired after 5 s of silence: old envelopes refilled it, and muted a leaf that had restarted with an earlier clock (11 of 300 messages).
  Messages below the window are now rate-limited for each link.
- With no pinned host, dishonest producers could stop every survey (7 of 100 simulated seeds). Four mesh hosts are now pinned by default.
- All 8 paths between hosts, and a routed extra copy of each list proposal. `pinned-host` took 2,895, 3,197 and, on a quiet machine, 1,860 ms to a list. With 4 paths and
  that copy sent to a neighbor it took 1,106 on the quiet machine. The two changes were measured together.
- A 6 s timeout on leaf links, to save keepalives. Paths keep choosing a paused uplink until then, so with exactly a quorum running a block waited for random retries or that
  timeout. `empty-disk` passed once with a gap of 3,951 ms, was left out of CI, and then failed at 602b7f3 with 6,648 against 5,000. With a 1 s keepalive and a 3 s timeout,
  five runs gave 3,473, 2,993, 3,177, 3,158 and 3,278. A leaf's CPU use was not measured again.

Two tests had been eased after failures, and both are restored. The leaf scenarios ran one at a time in place of two. The simulation pinned an honest host whenever the adversary ran the
producers, which left the default pins untested. Without that, 3 of 2,000 seeds halt, each with all four default pins dishonest. Every mesh host now coordinates surveys, on a schedule:
[host-recovery.md](host-recovery.md#who-coordinates) has the design and the runs.

## What bounds the size

An author collects every host's signature twice, at about 0.2 ms each on its one core. That is 0.4 s for 1,000 hosts and 8 s for 20,000, against a window of 3 s.
A producer verifies an envelope for three votes in four, and each link's envelopes one at a time, or three for a producer's link. So lists end this design at a
few thousand hosts, before blocks do. These are computed figures.

Measured with 1,000 leaves on 32 cores: envelope signatures are 38% of the CPU profile of a producer and of a mesh host while the network starts. With a genesis of
20,000 hosts, an offline leaf used 5.7% of a core, three quarters of it shuffling all hosts to find a connected one. It now samples its uplinks.

## Paths and seeds in detail

| Message | Paths | If they fail |
|---|---|---|
| Bucket data, without an active host | One, through mesh hosts. A producer uploads it once for a group of leaves | The leaf pulls it from its two producers, and then from the others |
| Other messages to or from a producer, and votes without an active host | A producer's and a mesh host's, chosen at random | Producers repeat the request. A repetition after 250 ms or more also takes the pinned host's path |
| Inclusion lists and other messages between hosts | The pinned host's, two other mesh hosts' and, with up to 512 leaves, a producer's. Receipts take the pinned host's and one other | The sender repeats it |
| Fraud proofs and evidence | Every uplink offers them to its leaves | |

A mesh host that has a producer's message for a leaf, and no link to that leaf, passes it to another uplink and to the leaf's pinned host.

Without `pinned` in the address book, the hosts form four classes by their genesis position or bond ID, and the genesis hash selects one mesh host of each as pinned. An announced one qualifies only if no listed one is left.

A congested link is divided equally among the origins of its envelopes. A node that restarts with an earlier clock learns from its recipients where its sequence numbers continue.

A new mesh host changes at most one uplink of a leaf, or two in a very small mesh. An uplink that leaves the pool is replaced two epochs later, with a producer if no mesh host is left.

| Case | Result |
|---|---|
| A seed sends no response header for the genesis within 1 s | The leaf asks the next one too |
| The seeds differ | Each node gets the entry of the most seeds, with a warning. A tie goes to the stored book, and then to the earliest seed |
| A seed does not answer, or its book is invalid | It counts as a vote for the stored book. So remove the URLs of retired seeds |
| No seed answers | The leaf keeps the stored book. Without one, it retries |
| A book has an address for the leaf itself | It is invalid, so no seed can make a leaf open a port |

## A leaf's resources

A leaf with one checker and 8 connections, at 1 s blocks and buckets of 50 transfers. The figures are the worse of two runs on 16 shared cores of an AMD EPYC:

| Quantity | Mean | Maximum |
|---|---|---|
| CPU, % of a core | 2.1 | 2.6 |
| Proportional set size, MB | 17 | 18 |
| Resident set size, MB | 47 | 49 |
| Received, Mbit/s | 0.21 | 0.28 |
| Sent, Mbit/s | 0.01 | 0.02 |

```console
$ bucketchain devnet --dir devnet --hosts 20 --leaf-hosts 380 --checkers 400 --buckets 2 &
$ bucketchain bench --dir devnet --rate 100 --duration 40s
```

They cover every tenth leaf. CPU and traffic (TCP payload) are the increases of its `/metrics` counters over 28 s of load, and memory is from `/proc/PID/smaps_rollup` at the end.
An active host with 19 leaves used 5% of a core and sent 4 Mbit/s.

Memory is higher in three cases:

- The caches fill over time. After 2,000 such blocks (4 leaves, `--block-interval 50ms`), the proportional set size is 45 MB.
- The leaves of a devnet share the binary's 28 MB of pages. A leaf alone on its machine uses its resident set size, which is 72 MB after those 2,000 blocks.
- A leaf holds every member's keys. With a genesis of 20,000 hosts, it has 49 MB of private memory before its first block.

## Whole hosts in the simulation

Whole hosts were simulated, each on one modelled core, with 5% of them in the mesh, links of 2 to 20 ms and no bandwidth limit:

| Case | Hosts | Time |
|---|---|---|
| A list without producers | 20,000 | 0.8 to 0.9 s |
| The same, while 30% of the mesh hosts drop or corrupt | 20,000 | 1.8 to 2.1 s |
| The same, while only the pinned hosts are honest | 5,000, of which 4 are pinned | 1.8 to 1.9 s |
| From an invalid block's proposal to the next final block | 20,000 | 0.27 s |
| From the last node's first start to a final block | 20,000 | 0.4 s |
| A restarted host votes again, while 2% restart each minute | 5,000 | Within 10 s, and finality stays below 120 ms |

That is `go test ./internal/testing/simulation -run TestWholeHostsSurviveFaults -v -timeout 0 -scale-hosts 20000 -scale-lists 3`, which takes over an hour and 50 GB. `-scale-phases` selects cases.

In a [simulation of the block path](active-hosts.md#the-block-path-at-full-size), 19,000 leaves on 1,000 mesh hosts cost a producer 76 ms of CPU a block, without sockets, TLS or BLS.
That rises to 662 ms for 4 s when 30% of the mesh hosts start to drop or corrupt.

With a genesis of 20,000 hosts, a leaf has 49 MB of private memory before its first block.
