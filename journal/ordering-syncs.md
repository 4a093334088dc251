# Syncs on the way to a seal

## Problem

On `regional`, three hops from the best leader take 24 ms to the first seal and 30 to the median producer's. Real processes on one machine took 61 to 67.
A voter's path had three syncs in series: the body, the prevote and the precommit. The leader also synced its proposal while the others executed.

## Options

| Option | Verdict |
|---|---|
| Log the intended prevote when the proposal arrives | Rejected on paper. The signed proposal is itself one sync behind the body, so little overlaps |
| One reservation for round 0's proposal and prevote, synced from the due time | **Chosen** |
| Log a lock on the prevoted header before its quorum, and send the precommit without a sync | Rejected on paper. After an equivocating leader and a restart of all, producers hold different locks that nobody can prove |
| Sign the seal share with the prevote | Tried and reverted. The simulation forbids a share's signature before the precommit, and the signing already overlaps the precommit's sync |

The reservation is a signed nil precommit of round 0 that is logged and not sent, so the log's format is unchanged. A real precommit supersedes it.

## Argument

Safety needs a producer to send at most one prevote in a round, and to keep its locks. The proposal and the prevote of round 0 leave only after the reservation is durable.
A restart then finds a precommit of round 0, the real one or else the reservation, and continues after it, so it sends no second proposal or prevote.
A real precommit leaves only after its own sync, so a restart that finds only the reservation has sent none, and may send the nil one. A nil precommit is allowed at any time.
A forgotten prevote is like a lost message. A prevote quorum behind a lock is still logged with that lock.

The cost: a producer that restarts between the due time and its precommit has no vote in round 0. If more than f do, the height needs round 1.

The model's case `prevote without a reservation` finds two seals, and `restarts after a reservation` finds none. The simulation has the planted bug `first_round_is_not_reserved`.

## Results

In simulated time with 1 to 3 ms for a sync, the median seal went from 43 to 41 ms. The remaining 11 ms above propagation are five jobs: building, resolving short IDs, executing beside the body's sync, the precommit's sync, and combining.

Real processes on 32 AMD EPYC cores, alternating, in ms. The second column includes the later changes of [stable-leader.md](stable-leader.md), and the reverted early share.

| Three runs | Stable leader | With the reservation |
|---|---|---|
| `run-local regional 50ms 5000` for 15 s: the median producer's seal | 76, 61, 62 | 61, 59, 57 |
| Time between blocks | 78, 61, 63 | 62, 61, 59 |
| Receipt p50 / p99 | 267 / 956, 210 / 280, 211 / 294 | 212 / 290, 207 / 287, 201 / 289 |
| `scripts/benchmark 5000 20s --block-interval 15ms`: ordering p50 | 7, 6, 6 | 6, 6, 5 |
| Receipt p50 / p99 | 42 / 56, 39 / 52, 40 / 53 | 41 / 56, 41 / 56, 38 / 51 |

The gain is about one sync, 2 to 3 ms across regions, and within the noise at the p99. The first run's 956 came with 25 s of stolen CPU time, and is otherwise unexplained.

**What stands in the way.** The median producer has validated at 26 ms, of which 6 are the build and about 10 the hop. Its seal follows 33 later, of which about 20 are propagation. The machine was 85% busy, so the rest is probably waiting for a core; that was not measured.
A block also cannot start before its grandparent is final, so the time between blocks is at least half of the 119 ms to a certificate. A faster seal alone no longer shortens it.

## The rules in detail

A producer logs each message before it sends it, but for the proposal and the prevote of round 0. For those it logs a **reservation** when the block is due: a nil precommit,
which it sends only after a restart that finds no other. The log keeps every instance of a height until that height's certificate or void certificate is synced. For as long, a **body file**
beside the log holds each block that the producer may have voted for, so that a lock or a decision does not outlive its block when the block store is lost.
A producer keeps two seal shares of each other producer and instance, and resends a seal to each producer that lacks it.
