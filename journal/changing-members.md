# Following members that change

## Problem

Nodes [switched epochs](epoch-switch.md), but stopped at a record that changed a member. Handles, routes, signing indexes and every table by host index were those of the start.
[The seams](epoch-seams.md) had made each use of an index name its epoch, so what remained was state that outlives an epoch.

## Decisions

| Question | Decision | Rejected |
|---|---|---|
| How does a running node gain members? | `membership.Directory` publishes an immutable roster for each new epoch. The overlay, the transport and the roles follow it | Restarting the role at a boundary. That drops connections and repeats recovery on every host at once |
| Are handles reused? | No. An epoch adds at most 400 keys, and a restart compacts them | Reuse. Every table by handle would need a reset, and a missed one gives a newcomer another node's ban or budget |
| Who may connect? | The members and waiting bonds of the last three epochs with a known table | Any key. Connections would cost nothing |
| How do envelopes name a node? | By node ID: the genesis position, or else from the ID of a bond. Later producers count from 2^31 | The host index, which differs between two nodes a boundary apart. The key, which has 32 bytes for each recipient |
| How do messages without a block name their pool? | By `PoolNumber`, the first number of that pool | The epoch index, which would void surveys at boundaries that change nothing |
| What relays once the founders have left? | Any admitted host that [announces an address](address-gossip.md). Without one, all of a leaf's uplinks are producers | Addresses in bonds. A move would take an epoch |
| How does a node with only the genesis connect once the founders have left? | The address book's `later_producers`, which seeds fill in. Such a key is admitted, and has no index, until an epoch has it | Fetching epochs over HTTP before the start. Only leaves have seeds, and it would repeat `epochs.Follower` |
| Which keys does a host sign with? | `signer.Keyring` finds its indexes in each epoch by key. It signs for all of its checkers or none | Signing for a subset. Votes and aggregates cover whole hosts |
| Which share does a producer seal with? | `sealing.Keyring` finds it by the epoch's `seal_share_key`, and reads the keys file again while one is missing | A restart after the ceremony |

## Safety

**One vote for each height.** The signing record belongs to the node key, and holds heights, numbers and slots, which continue across epochs. So no change of index or membership resets it.
`keys new` creates the empty record, which is true because those keys have never signed. Without a record, a newcomer recovers like a founder.

**Recovery** follows rule 3 of [the epochs](../docs/epochs.md#boundaries), which rests on two quorums of one pool sharing an honest host. Quorums of different pools need not,
so the guard discards its answers when the pool changes, and queries the pool of the next number. An answer counts only once certificates prove its heights,
and accepting those certificates moves the guard to their pool.

**One pool for each block.** A block's pool and seal key follow from its parent's number. A seal that was verified under another key is verified again or dropped, and is not cached.
An epoch opens only once its parent is final, so no instance has two producer sets. A node outside the set has no index, and never activates the instance.

**Evidence** compares keys, because the two votes of one height can be in different pools. Evidence that may be of an unknown epoch does not count against its sender, or a node with an empty disk would mute every honest peer.

**Admission grants no vote.** Every signature is verified by index in its epoch. A waiting bond or an entry of `later_producers` gets a connection and a peer's budgets.

## Checks

`TestSeeds -epoch-duration 4s -churn` has two founders exit and two leaves deposit under the usual faults. `-producer-changes` gives each epoch a new seal key and producer order, and omits a producer from every second one.
The scenarios `pool-churn`, `replace-pool` and `replace-producer` run real processes.

430 seeds with both flags passed: 250 at depth 2, 120 at depth 1, and 60 with `-leaves`. With 20,000 checkers on 40 hosts and blocks of 500 ms, 1,001 checkers left and one joined in nine epochs,
and the longest gap between final blocks was 541 ms (`pool-churn --checkers 20000 --buckets 100 --hosts 36 --leaf-hosts 4 --block-interval 500ms --epoch-duration 8s --rate 200`, one run on a shared AMD EPYC).

The planted bugs found a real one. Two unrelated mutations ended in the same panic: the rebuild of a block that is not final had the number 0, and so the genesis hosts, but the committees of a smaller pool.
240 seeds without a mutation had missed it. They also showed that no promise noticed a waiting bond that cannot connect, because its refund is legal. A host that has run since healing must now be admitted.

## Limits

- No pool changed with more than 41 hosts, or on more than one machine.
- A node keeps the hosts of each epoch that changed the pool until it restarts, and computes its budget of sockets only at the start.
- A change of the pool resets the rankings of homes and the window of participation, and the copies of last numbers are sent again.
- The simulation's producers are all founders. Only `replace-producer` has one with a new key.
