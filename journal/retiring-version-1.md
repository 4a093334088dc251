# Retiring protocol version 1

**Problem.** Producers and hosts ran three protocol versions, and CI paid for each: 23 fault scenarios, a release check and a run of three test packages existed only for version 1.
Meanwhile version 3, which every new chain has, was tested least. The tests of `producer` and `checker`, `TestSeeds` and 34 planted bugs ran only on versions 1 and 2.

A chain must reach an agreed last number before it migrates, so some binary must run the old version until then.

| Option | Why not, or why |
|---|---|
| This release runs an old chain only once the host has a last number | It deletes nothing, and every old path still needs its tests |
| Release 0.3.0 finishes every old chain, and this one runs only version 3 | The goal. See [what version 2 still needs](#what-version-2-still-needs) |
| **Release 0.3.0 finishes a chain of version 1** | Chosen. Only release 0.1 created one by default. 0.3.0 opens its data, and has `checker record stop --number`, which 0.1 lacks |

The order of the steps is unchanged, so `migrate plan` still checks the consents before any host stops. Package `protocol` keeps the old rules, so every node still serves and verifies old blocks.

## A refusal must come before the lock

Locking a data directory converts it, and 0.3.0 then refuses it. If this release refused it too, a third of the stake could end up with no binary that votes on the last numbers.
`node.CheckChainVersion` therefore runs before the lock in a start, in each `checker record` command, and in `producer export` and `restore`. `migrate sign` and `migrate plan` convert nothing.

The first version let `record export` pass, as harmless. A fixture showed that the host then gives no stop statement, and that no release can import the export again.
It also let gateways start. One that was upgraded first converted its data and then stalled, because `Final` has gained a field since 0.3.0. The changelog now says to upgrade gateways with the other nodes.

## Devnets

`devnet` migrates a network of version 1 at its start. It used to run the nodes once more if a host had voted on a block that was not final.

| Option | Why not, or why |
|---|---|
| Sign the stop statements at the highest stored certificate | They would be false. After a crash, a wallet may have a receipt of the block that no node stored |
| **Refuse before any conversion** | Chosen. The earlier release resumes the network and finishes the block |

Six devnets of 0.3.0 with 50 ms blocks were stopped under 500 transfers a second, three of them by SIGKILL. Each migrated at the first attempt, and passed the audit.

## Checks

The runbook ran once on each old version, with 4 producers, 4 hosts and a gateway of release 0.3.0, 250 ms blocks, and this release's `bench` at 500 transfers a second throughout.
All 12,500 transfers were final and passed the audit each time. The chain paused for 1.9 s on version 1 and 3.5 s on version 2, on a shared machine.
The fixture `release-0.3.0-protocol-1.zip` has an open list of version 1 and a stop statement of 0.3.0. It replaces the scenario `migration` at depth 0.

On version 3, the first seed that caught `list_released_when_author_equivocates` was 1,276 of 3,000, so any change could have lost it. A script now catches it in 18 of 20 seeds.
The known halt after [a stalled upgrade](bugs/lost-decided-body.md) had a test only on version 1. It also occurs on version 2, if the list is confirmed at its last anchor.

A successor of a chain of version 1 inherited depth 0, and so had version 1 again or failed with `--bond-amount`. It now has depth 1.

## What version 2 still needs

The runbook above already works for version 2, and `CheckChainVersion` needs one changed comparison. These stand in the way:

- Only a running old chain tests clients that stay connected through a migration: the scenario `migration`, and the phones of `devnet-epochs.test.ts`. CI has no binary of 0.3.0, and a fixture has no load.
- `TestOperatorsMigrateARunningChain`, and the tests of burned fees in gateways and the explorer, need fixtures with several hosts and with failed transfers.
- `testchain.NewOptions` has version 2. The tests of most packages use it, and so reach the branches for an epoch without a record, which are all the code that there is to delete.
- A chain with over 32,768 checkers cannot migrate. It would have only release 0.3.0 or a successor, as one of version 1 has now.
