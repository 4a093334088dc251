# Partial sums for lists, approvals and surveys

## Problem

[Active hosts](active-hosts.md) aggregated only votes and void votes. A list's author, the proposer of an update and a survey's coordinator each handled every host's signature in its own
envelope. At about 0.2 ms each, a list's two quorums of 20,000 hosts take 8 s on the author's one core, against a window of 3 s.

Sums must not overlap. A producer prevents that by assigning each leaf to the host that it is attached to. An author is any host, usually a leaf, and knows no attachment.

## Options

| Option | Outcome |
|---|---|
| Each active host sums its attached leaves | A dishonest leaf attaches to five hosts. With 30% of them doing so, nearly every two sums that they touch overlap |
| The collector fetches the producers' table of attachments | Lists must not depend on producers |
| The collector names each host's leaves | 1,000 signed messages a round from a leaf, or a table of 40 KB to each of 1,000 hosts |
| Leaves answer unsummed after a timeout | 30% faulty mesh hosts make that 5,700 envelopes on four paths to one leaf, and an overloaded pool 19,000 |
| **The request names one uplink index** | Every node computes the partition from the overlay. One multicast with a bitmap of the missing hosts starts a round |

The last was built. A leaf's summing host is then not its nearest, which costs a list up to one round trip in each quorum.

## Rules

1. Round 0 uses a random unpinned index, odd rounds the pinned hosts, and even ones another random index. A repetition for at most 512 leaves takes direct answers, so small pools keep the router's four paths.
   So does every sixth round, and a coordinator's survey for a host that its last one did not satisfy. Without those, 1,000 dishonest mesh hosts could stop approvals and recovery despite honest producers.
2. A collector takes a sum only of hosts that the round asks, that belong to its sender, and that no other sum of the round has named. It takes three from a sender for one message.
3. A late sum counts unless it overlaps a sum of a later round, which replaces it. A host's own signature counts while no sum covers it.
4. The collector verifies sums within 50 ms even without a quorum, so an invalid one does not hide its leaves from the next round. It ignores that sender's later sums.

Rule 3 had two simpler forms. If the first sum counts, a dishonest host voids a pinned host's sum of 1,500 leaves with one signature that it had withheld. If only the current round counts,
nothing ever does once the round trip exceeds the round.

Any host may be a collector. A request first made a summing host pass over the pool: 2.7 ms and 1.8 MB for a pinned host of 20,000, so 70 dishonest hosts could occupy its loop.
It now caches its leaves for each route of the last three epochs, and a request takes 1 µs (the mean of 200, one run). The shares of colluding leaves remain [a known issue](../README.md#known-issues).

## Safety argument

No signing rule changes. The route in a request selects only where a signature goes, and a signature is public anyway. A collector verifies each sum for exactly the hosts that it names, and every
node verifies the resulting quorum or survey group again. An error in the rules gives an invalid quorum, which costs time only.

A survey's three facts hold as before: each named host has signed the root and the claims, the root commits to the nonce, and a requester counts a host once. Shares are summed only if their claims are equal.
An answer with certificates goes directly, since they are not signed.

`TestPartialSumRules` searches the orders of three sums in two rounds, and three mutations each fail. The simulation's mesh hosts drop or corrupt up to all of their sums.

## Recovery

Surveys remain. A restart still costs every host one signature, at most three a second however many hosts restart, and the coordinator now gets a few sums from each mesh host.
Submitting a nonce in a block would remove that round. It was not built: it cannot work during a halt, loses the answers that protect a rolled-back record, and has no model.

Clock queries and seal queries still take each host's own answer. A producer sends them only after a clock step, a lost log or a stall.

## Whole hosts in the simulation

`TestWholeHostsSurviveFaults` runs production hosts. Each has one modelled core: 1.3 ms a pairing, 0.5 ms a signature, 50 µs any other job and 15 µs a message. All share one directory and one cache of seals.
Each figure is one run of one seed, without a load of transfers, on several builds of this change.

| Case | 200 hosts | 2,000 | 20,000 |
|---|---|---|---|
| A list without producers, s | 0.64 | 0.53 | 0.93, 0.83 |
| The same, with 30% of the mesh hosts faulty | 1.2 | 0.86 | 1.89, 2.08, 1.79 |
| From an invalid proposal to the next final block | 0.20 | 0.25 | 0.27 |
| From the last of some restarts until each of those hosts votes | 4.0 | 5.0 | Not run. 3.7 with 5,000 |
| From the last first start to a final block | 0.38 | 1.36 | 0.37 to 0.41 |

With only the pinned hosts honest, a list took 2.0 to 2.1 s with 1,000 hosts while sums were verified only at a quorum or a round's start, and 1.4 to 1.5 s with rule 4's timer.
**With 5,000 hosts it took over 3 s.** [Later rules](list-cost.md) cut that to 1.9 s.

**Wrong guess: voids were already cheap.** The first run of 20,000 hosts grew to 46 GB in the void and was stopped. With 1,000 hosts, the producers got these messages:

| Message | Before | After | Cause |
|---|---|---|---|
| `SealedBlockRequest` | 13,166 | 0 | The header after a void names a certificate that nobody announced. It now carries it |
| `Vote` | 15,486 | 550 | The answers to those requests made every leaf vote directly |
| `VoidVote` | 5,826 | 1,072 | A leaf bypassed its active host if the fraud proof overtook its bucket |
| `GossipRecord` | 2,025 | 38 | Each leaf pushed the proof to its producers |

## Real processes

`experiments/full-size/run-local regional 1s RATE phones` with `leaves-one-machine.json` or a smaller layout, on one AMD EPYC machine of 32 cores that also emulates the links.

| Hosts | Result |
|---|---|
| 100, on a shared machine | Receipt p99 1,202 ms, finality p99 176 ms, 10 lists in at most 740 ms, 3 restarted hosts ready in 5.1 s. A leaf had 2.9% of a core, 44 MB and 7 connections, and received 0.66 Mbit/s |
| 1,500, three runs | **No block.** The machine was 98% busy. A mesh host got 9% of a core, and a leaf held 2 of its 8 connections |
| 1,500, with leaves at a lower priority | Two blocks, 99% busy |
| 1,000, the same, with lists and restarts | 48 of 250 transfers a second became final, with 10 s between blocks, and no list. 92% busy |
| 1,000, the same, with a restart of every node | Blocks were late before the restart, and 16 s apart with it |

At 2% of a core each, 1,500 leaves alone need 30 cores, and 1,000 need 20. Whether the emulator or the fallbacks of late leaves keep the smaller network saturated was not traced.
200 hosts on 4 cores without the emulator and without load had a block each second. `pinned-host` passed once on the 32 cores, with 1,349 ms to a list.

## Not done

- Each producer still holds a quarter of the leaves' connections. Its cost beside 1,000 hosts was not measured on real processes.
- Buckets go to the relays before the seal only in a pool without leaves. A relay would have to know each mesh host's assigned leaves.
- Each of four default pinned hosts has a quarter of the leaves. A leaf dials again within 0.5 s however slow the last handshake was, which can keep an overloaded uplink overloaded.

## The rules in detail

| Step | Rule |
|---|---|
| Request | Each round names an uplink position: an unpinned one, then the pinned one, and so on in turn. Each leaf sends its signature to that uplink |
| Sum | The uplink verifies and adds up the signatures that the collector lacks |
| Check | The collector accepts only an uplink's own leaves, and verifies each sum. A later round's sum replaces one that it overlaps |
| Fallback | A first repetition for at most 64 leaves, a later one for 512, every sixth round of an approval or survey, and a repeated survey take the hosts' own [routed](../docs/leaf-hosts.md#routing) answers |
