# A start with slow leaves

## Problem

4,000 processes on separate machines, 20 to a core, needed 60 s for number 3 and about 160 s until they were ready. Work that was late caused more work:

| Work in those 160 s | Cause |
|---|---|
| Survey results took 63% of a leaf's CPU profile | Every host asked up to three coordinators each second, and verified every group of every result, also those that repeated its answers |
| 650 `FinalRequest`s from a leaf, 223,000 to a producer | A poll of two nodes every 300 ms. At depth 2 also three nodes every 100 ms, for the parent of an open block |
| 3,500 envelopes to a leaf, 2,650 from it, 1.8 million to a producer | By the code, mostly vote repetitions: each of 8 producers asked each missing leaf every second, on three paths, and each request made the leaf send its vote again. The counters do not show what envelopes hold |
| 2,200 `RecoveryQuery` messages from a mesh host | One a second to each connected host that was still recovering |

## Changes

| Change | Rule |
|---|---|
| Verification | One result at a time. A group is verified only if it can improve an answer, and the groups of a result share one check |
| Hosts' requests | Polls, pulls of a block's inputs and void votes wait a random quarter to half of the time that they have been unanswered. |
| Repeated queries | Vote requests and direct recovery queries do the same. The first vote repetition follows twice the last voting time, as before, up to the new limit |
| Survey requests | The first is immediate. Later ones fall in one second of each window, which all hosts share |

The limit of a delay is 4 ms for each leaf, from 1 to 8 s, and it also bounds the pulls of buckets. A survey window is half of it. So up to 250 leaves, only the first two rows change anything.

- **Survey requests have no jitter.** One requester starts a round, which costs every host a signature. Spread requests would keep all rounds running.
- **The second of a window is pseudorandom.** With every fourth second, only 2 of 8 producers and 1 of 4 pinned hosts would coordinate.
- **The limit follows the leaves.** A lost message costs up to that delay, and a small network has no load to save.

## Safety

No signing rule or quorum changes. A skipped group, a dropped result and a later request are message loss or delay, which the network could always cause.
A guard uses a group only as proof that its hosts signed its claims. With proofs of possession, a valid sum over all groups proves that for each. The single signatures are never passed on.

## Each change alone

`TestSlowLeavesRestartWithLittleWork -start-hosts 100`, with `retryDelayPerLeaf` raised to 100 ms so that the limit is a large pool's. Every node restarts within 20 s. A leaf's modelled work takes 50 to 150 times its CPU time.
The simulation is deterministic, and each row is one seed. The counts run until the ninth block.

| Changes | Last start to a final block, s | Next 8 blocks, s | A leaf's CPU, ms | Messages to a leaf | Messages to a producer |
|---|---|---|---|---|---|
| None | 15.4 | 54.7 | 691 | 4,747 | 59,620 |
| Verification | 1.0 | 6.9 | 95 | 469 | 8,157 |
| Hosts' requests | 12.3 | 47.7 | 575 | 2,709 | 30,460 |
| Repeated queries | 14.6 | 56.5 | 683 | 3,590 | 53,461 |
| Survey requests | 2.0 | 11.8 | 151 | 1,005 | 16,724 |
| All | 0.1 | 8.0 | 55 | 182 | 4,198 |

Only leaves are slow there, so it understates what fewer messages save a producer or mesh host.

## Real processes

`devnet --producers 8 --hosts 10 --leaf-hosts 190 --checkers 200 --buckets 2`, with `GOMAXPROCS=1` on 2 cores that other work shared, until it wrote `devnet.json`. The runs were in pairs, on different cores.

| Build | Time, s | A leaf's CPU, s | A producer's CPU, s |
|---|---|---|---|
| Old | 87, 76 | 0.66, 0.51 | 2.14, 1.92 |
| New | 49, and 67 in an unpaired run | 0.35 | 1.43 |
| New, with a large pool's limit | 39 | 0.25 | 0.96 |

## A rule that was withdrawn

A leaf at first left the certificate of an open parent to its poll. With 200 hosts at 100 to 300 times their CPU time, that cut the producers' `FinalRequest`s from 38,745 to 8,187, and the time to a block from 3.9 to 3.6 s.
On an overloaded machine, `pinned-host` then missed its 3,000 ms to a list in 3 of 8 runs (3,383, 3,598 and 10,212). It passed 3 runs of the old build and 4 without the rule, but the 4 with the rule between those passed too.
So the cause is not established. That request is a source of certificates that needs no producer, and it stays.
The rows "Hosts' requests" and "All", and the real runs of 49 and 39 s, were measured with the rule.

## Limits

- With 2,000 leaves or more, a request that was lost during a long halt can wait 8 s, and a host asks the pinned coordinators only after about 6 s, and the others after about 14 s.
- A slow leaf blames its active host for its own delay, and detaches. With 190 leaves at 100 to 300 times their CPU time, a producer got 1,000 attachment reports in 38 s.
- A survey still loses the answers that take over 5 s.
