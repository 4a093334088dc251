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
