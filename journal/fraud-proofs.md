# Spreading fraud proofs and evidence

## Problem

A height is voided only after a pool quorum has verified a fraud proof, so the proof must reach about 1,000 nodes quickly. A proof is
about 60 KB at 5,000 transfers/s and up to 4 MiB. One host may find it, or the whole committee at once. 30% of hosts may stay silent,
offer proofs that they do not send, or send accusations that do not verify.

## Options

Two were rejected on paper:

- **Every node sends the proof to every peer.** 1,000 copies per node: 60 MB for a small proof, 4 GB for a large one.
- **Every node sends an offer to every peer.** A million messages per record. That is tolerable for one proof, but an equivocation with
  30% of stake gives 300 evidence records at once.

The rest send offers to 36 random peers and let them pull. With 30% faulty, a node misses all of them with probability about e^-25.
They differ in how a pull chooses among offers, which cannot be verified, and in whether the proof is also pushed.

- **A.** Request one source, and double the requests in each round that times out.
- **B.** As A, and also request at once every offer beyond the 64th. A node expects about 36 true offers, so most of those are false.
- **Push n.** Also send a sealed-header proof of up to 256 KiB to n of those peers, unrequested.

`go test ./internal/gossip -run xxx -bench Spread -benchtime 1x` runs B on the production state machines with 1,000 nodes. A was the
same code without the second term in `sendRequests`. Times are **simulated**, not measured on a network: 1 Gbit/s uplinks, and 5 ms plus
25 ms per MB to verify and sync. Each cell is the time until the last honest node has the proof, and the copies sent per honest node, worst of 3 seeds.
In "false offers", 300 nodes offer the proof to everyone before any honest node has it, and never answer.

| Proof, finders, round trip, fault | A | A, push 4 | B | **B, push 4** |
|---|---|---|---|---|
| 60 KB, 1, 2 ms, none | 48 ms, 1.0 | 46 ms, 5.0 | 48 ms, 1.0 | 46 ms, 5.0 |
| 60 KB, 1, 2 ms, 30% silent | 50 ms, 1.0 | 45 ms, 5.0 | 50 ms, 1.0 | 45 ms, 5.0 |
| 60 KB, 1, 2 ms, false offers | 239 ms, 4.2 | 182 ms, 4.2 | 107 ms, 6.0 | 68 ms, 8.6 |
| 60 KB, 140, 2 ms, false offers | 210 ms, 1.5 | 182 ms, 4.1 | 68 ms, 3.4 | 39 ms, 6.7 |
| 60 KB, 1, 80 ms, false offers | 560 ms, 4.0 | 386 ms, 7.9 | 422 ms, 6.0 | 332 ms, 7.8 |
| 60 KB, 140, 80 ms, false offers | 385 ms, 4.2 | 271 ms, 4.7 | 285 ms, 3.9 | 185 ms, 10.3 |
| 4 MiB (never pushed), 140, 2 ms, none | 771 ms, 0.9 | | 771 ms, 0.9 | |
| 4 MiB, 140, 2 ms, false offers | 2,073 ms, 1.5 | | 972 ms, 1.8 | |
| 4 MiB, 1, 2 ms, none | | | 1,262 ms, 1.0 | |

Pushing to 8 peers gave 125 ms under A and 67 ms under B in the third row: nothing over 4 once B is in place.

**Wrong guess.** Pushes were expected to make false offers irrelevant. They reach only about nine nodes in ten, and the rest still had to
work through 300 offers in 8 rounds, so the last node hardly gained. B removed those rounds.

## Choice

B with a push to 4 peers. It costs up to 10 copies of a small proof per node, about 600 KB, for a rare event. A 4 MiB proof misses the
aim of a few hundred milliseconds: each hop verifies and syncs it before passing it on, which is also what keeps invalid data from spreading.

## Bounds on abuse

| Abuse | Bound |
|---|---|
| An accusation that does not verify | An honest node forwards only what it verified, so the sender is ignored for 10 minutes: one verification per peer in that time. Requested records are verified before pushed ones |
| False accusations over HTTP | One at a time, with a pause of four times the verification |
| Offers of records that do not exist | 64 open pulls per peer, which expire after 5 s |
| Repeated requests | 18 MiB per peer, refilled at 256 KiB/s |
| One producer signs invalid proposals without end | One proof per proposer and height, 12 MiB per proposer refilled at 256 KiB/s, and a disk budget per proposer |
| A signer equivocates without end | The first 4 records of each kind per host are kept, and later ones refused. Deleting the oldest would let the signer keep every node verifying |
| A burst of evidence | It has its own queue, with a 20 ms pause after each record, so it delays neither votes nor proofs that void a height |

A record's key names what it proves, not its bytes: 200 finders with different buckets of one header store and spread one record.
Losses are repaired by offers of recent records on every new connection, and to one random peer every 2 s.

A producer compares every vote that it counts ([hidden-double-votes.md](bugs/hidden-double-votes.md)). The auditor compares every stored vote.
