# Splitting the producer and the host into components

## Problem

At ec6c716 `Producer` had 41 fields and 205 methods in 28 files, and `p.height` appeared 107 times. `Host` had 95 methods. A second height
in flight would have had to change nearly all of them, because every method assumed that there is one.

## Choice

State that belongs to one height moved into values that exist once per height: `instance`, `proposal`, `agreement`, `sealing` and
`certification` on a producer, and `blocks`, `verification` and `voting` on a host. State that outlives a height has one owner each:
`admission`, `liveness`, `rejoin`, `ledger`, `blocksync`, `recovery` and `finality`. A role only creates them and routes messages.
Depth 2 then was a second `instance`, and a gateway is the ledger's components without the consensus ones.

| | ec6c716 | After the split |
|---|---|---|
| Methods of `Producer` | 205 | 49 |
| Methods of `Host` | 95 | 31 |

Peers are named by key at the transport, and `membership` maps each key to a small handle. Keys in every message and table were the
alternative. Handles keep the per-host tables as slices, which the aggregator and the relay index for every vote and shard.

## What it did not achieve

The aim was fewer lines. Non-test Go grew from about 55,000 lines to about 72,000. The split, the fault fixes, depth 2, gateways and
monitoring landed interleaved, so the split's own share was never counted.

CI first ran the producer's tests under the race detector after block sync had begun to verify certificates in parallel. It found a race
in the tests' own verification cache, a plain map, and none in the product.

## Types with over 60 methods

| Type | Methods before | After | Components |
|---|---|---|---|
| `client.Sender` | 122 | 33 | Payment index, account reader, history scanner, budget, reservations, confirmation, scheduler, commit queue, resolver, version 1 records |
| `client.Client` | 105 | 59 | Chain recorder, geneses, clock, certificates, checkpoints, one watch |
| `chaos.Run` | 89 | 60 | Load, commands, the steps of one scenario; the waits moved to the observer |
| The simulation, and its observer | 76, 73 | 52, 57 | Fault injector; checkers of signatures and of receipts |
| `httpserver.Server` | 69 | 58 | Records, documents, traces |
| `blockstore.Store` | 69 | 56 | Indexer, scrubber, proof cache |
| `Producer`, `Candidates` | 68, 62 | 57, 57 | Heartbeats, prober; accuser |

Each component holds the fields of one job. The method bodies did not change, so locks and writes keep their order, and three simulation traces were the same before and after.

The split does not make the components independent. Those of a sender share its one mutex and reach each other through it, because a nonce, its funds and its queued write must change in one step.
A lock for each component was not tried. A few components, such as the geneses and checkpoints, keep their state only in the store.
