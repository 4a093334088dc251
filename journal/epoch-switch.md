# Switching epochs on running nodes

## Problem

[Version 3](../docs/epochs.md) ends an epoch about once a day. Every node must learn the next one and use it from an exact block number, without a restart, whether it is
current, lagging, restarted or wiped. A node that judges a block under the wrong epoch accuses honest producers, or signs in the wrong pool.
The goal for finality was a delay of at most one block interval or 500 ms at a boundary.

## Choices

**One live chain.** About 134 places hold a `*protocol.Chain`. Rebuilding the components at a boundary would lose their timers and the blocks in flight, and passing
a new pointer to each invites a forgotten one. `NewLiveChain` instead returns a chain whose list of epochs grows atomically, and `epochstore` owns it.
The cost is that two lookups may see different lists. A header check that finds the epoch missing and then finds it present would report false `header` fraud, so such checks take `GetSnapshot` first.

**One gate.** Each component could have waited for an unknown epoch by itself. The finality tracker instead holds a certificate back until the epochs of the next 7 numbers are known (`epochs.Horizon`).
Seven is below the least lead of 8, and covers the blocks in flight and a list's deadline. Everything that starts from the node's head can therefore look an epoch up without failing.
Only a value from the network can be ahead. It gives `ErrUnknownEpoch`, for which nobody is blamed.

**Compute, or else download.** A node that has checked the announced update already has its state. Any other asks peers for the record and then for the state, in parts of 512 KiB:
a host's messages are limited to 6 MB, and a full bond table is larger. Requests have a rate limit for each peer.
A silent peer once cost up to 8 s, which in 3 of 100 seeds with epochs of 4 s kept a leaf from its heartbeat or from catching up. It now costs at most a quarter of a grace period, and a late first part still counts.
Nodes keep every `EpochProof`, but only the last three states. A lagging node fetches only the last two, and takes the older epochs from their proofs.

**State that depends on the members** is keyed by `membership.Epoch.Base`, which stays the same while the pool does. Otherwise each boundary would reset
every table that is keyed by the epoch. A recovering host likewise queries again only if the pool has changed, so short epochs cannot keep it from recovering.

**Voids.** A void certificate names a height and no number. `findVoidEpoch` tried each epoch, which would let either pool void a block near a boundary.
It now takes the epoch from the parent, or from the height if all numbers that the height allows are in one epoch. Otherwise the certificate waits.

**Changes of members** came [later](changing-members.md).

## Wrong guesses

- A deposit queue beside the ledger was written and dropped. The queue must be in every snapshot, so it belongs to the state.
- Hosts and gateways seemed safe to release before producers, since no header announces anything. But the simulation's version 3 seeds stalled until producers followed.
- Seeds were expected to catch the removal of the gate. About 600 did not, probably because a node almost always has the next state long before the boundary. A scripted test does.

## Measurements

Single runs on 16 shared cores of an AMD EPYC. The scenario kills and wipes producers, hosts and a gateway while epochs pass.

| `bucketchain-chaos run epochs` | Epochs | Longest gap at a boundary | Elsewhere | Limit | Wiped nodes are back after |
|---|---|---|---|---|---|
| Defaults: epochs of 4 s, blocks of 125 ms, 400 checkers | 7 | 145 ms | 190 ms | 625 ms | 0.8 s |
| `--epoch-duration 20s --block-interval 1s --producers 8 --hosts 10 --checkers 20000 --buckets 100 --rate 3000 --scenario-timeout 6m` | 7 | 1,099 ms | 1,186 ms | 2,000 ms | 6.5 s |

The second run paid 4,096 payouts at a boundary, and executed 404,311 transfers without losing one.
Both rows are from development copies. A repeat of the second at commit 8884d910 gave 1,099 ms at a boundary, 1,095 ms elsewhere, and 7.5 s for wiped nodes.
`censor`, `invalid-bucket`, `restart-all`, `empty-disk` and `old-disk` also pass with `--epoch-duration 4s` and a block interval of at most 250 ms.

The simulation with `-epoch-duration 4s` passed 699 runs at depth 2, 299 at depth 1 and 100 with leaves. Seeds catch ten planted boundary bugs, the slowest at seed 109, and scripted tests four more.

### Many epochs

Each epoch retains the chain that it extended, and each chain had its own copy of the list of epochs. That took quadratic memory, and 10,000 epochs of 20 s pass in 56 hours.
The first extension of a chain now appends in place. `epochstore.Open` on a database in memory, with 2,000 checkers, 8 producers and unchanged pools, one run each:

| Epochs | With a copy for each | Shared |
|---|---|---|
| 365 | 9 ms, 2.7 MiB | 7 ms, 1.6 MiB |
| 3,650 | 166 ms, 90 MiB | 65 ms, 16 MiB |
| 10,000 | 707 ms, 565 MiB | 167 ms, 44 MiB |

That benchmark opened a store, which has only three states. A running node was thought to keep only each epoch's payouts, up to 160 KiB. A test with weak pointers showed that it kept each
bond table too: `Epoch.Record` pointed into the `EpochState`, and an interior pointer retains the whole value. By calculation that was 4 MB an epoch with 20,000 checkers, or 17 GB a day with epochs of 20 s.
An epoch now copies its record, and `epochstore` releases the payouts of an epoch when it deletes its state, which leaves the node as a restart would. Every epoch still has 4 bytes for each host.

### A wiped gateway

With 20,000 checkers and epochs of 4 s on a loaded machine, a wiped gateway took 7 s to follow 18 epochs. Its sources had then moved on, so each offered a snapshot that failed with `ErrUnknownEpoch`.
Block sync took that for invalid data, and avoided all four for 30 s. That error now costs a source the 3 s of a timeout, which a dishonest one can cause anyway.

Each epoch also parsed all keys again, although none had changed. Epochs without churn now share one pool. `ApplyEpochProof` over 12 such epochs of 20,000 checkers, three runs on 3 shared cores of an AMD EPYC:
46 to 64 ms an epoch before, and 9 to 12 ms after. An epoch with churn still takes the former.

Not measured: a boundary on separate machines.
