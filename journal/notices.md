# Notices: joining, leaving and forfeits

## Problem

Producers build each update of the bond table, and all of them may be dishonest. If they chose its contents, they could keep a stake by omitting its exit,
remove a live checker by omitting its heartbeat, and protect a guilty one. Hosts must therefore learn these facts without producers, and refuse an update that lacks one.
Requiring too much halts the chain, because no update then gets a majority before the closing limit.

## Options for spreading them

| Option | Why not |
|---|---|
| Transfers in blocks | An exit would need a funded account and a list, and evidence has megabytes |
| Flooding each notice | 1,024 suspected bonds answer at once, and each heartbeat would cross every link |
| Comparing sets of notice hashes | Many different notices back one change, so an attacker could make the sets differ without end |
| **Comparing bitmaps of changes** | Chosen |

A node's inventory has three bits for each bond (alive, exiting, guilty) and one for a configuration: 7.5 KB at 20,000 bonds. It keeps a notice only if that sets a new bit, which bounds the store by the table.
On a change it offers the inventory to 4 random hosts, 2 producers and its leaves, and each side sends what the other lacks. It also compares on connecting, four times in each grace period, and with any proposer whose update disagrees.
Indexes differ between tables, so only nodes with the same latest epoch compare. Each boundary verifies the stored notices again, and keeps their arrival times.

## Safety

Assume that at most 30% of the pool is dishonest, and that honest nodes hear each other within a grace period. An approval has over half of the pool, and so an honest signer.

- **No change without a notice.** That signer holds a verified notice for each bit of `exiting`, `alive` and `guilty`. Only the owner can sign an exit, and an honest checker signs nothing that is evidence.
- **No notice is omitted for long.** Every honest host has it after one grace period, and requires it after another. It is synced before it is acknowledged. A host that was isolated approves nothing for two grace periods.
- **A live checker stays.** `suspected` needs no proof, because certificates show only the votes that producers chose. It costs one heartbeat, which is required long before the third epoch ends, since hosts refuse to rush an epoch.
- **An honest update passes.** A host requires only what it has held for a grace period, which an honest proposer then has too. Any valid configuration stands for every other. A notice that is too large to be sent is refused, and never required.

The first design sent a heartbeat only from a ready host. Readiness needs a recent vote, so producers could have removed a live host by asking it for none.

## Evidence

Nodes already stored double votes, fraud proofs and each block's votes. The accuser turns those records into notices, and sums the votes of one draw into one.
It accuses only the committee of the first proven bucket of a block. Votes that colluding producers hide from every honest node escape.

## Parameters

Most code already read parameters from a block's epoch. What had been computed at the start now follows too: stall and age limits, vote budgets, list caches and the capacity estimate.
The mempool verifies a transfer once, so a higher `min_fee` evicts before any block in flight can need it, and execution checks the fee again. Otherwise honest producers would seal an invalid bucket.
A wallet reuses its last account for 2 minutes. With short epochs an idle one missed the announcement and the boundary, and signed a fee that could only expire.
Both clients now reuse it for at most half a grace period, which changes nothing for epochs of 96 minutes or more.

## Checks

`TestUpdateRules`, `TestBoundaryLiveness` and `TestGuiltRules` have these rules in the model. In `TestSeedsKeepStakeUnderAttack`, producers suspect every honest bond, and omit or forge notices and deposits for six epochs.
It fails under each of six planted bugs: admission without a heartbeat, removal on suspicion alone, no heartbeat, omitted notices, forged notices and omitted deposits.

On real processes under 500 transfers/s, `slashing` had 50 double voters and 5 or 6 voters for an invalid bucket among 200 checkers, and exactly those forfeited (four runs).
Its first version halted in two of three runs: only one dishonest host voted twice, so the two headers could split the pool 60 to 40. The fault was in the scenario.
