# Running version 3, and migrating to it

Package `protocol` had the rules of [version 3](../docs/epochs.md), and no node ran them. This entry has the decisions that nodes needed within one epoch.

## The plan is the genesis file

**Problem.** Epoch 1 must reach every node, and every tool that opens a genesis: the audit, exports, backups, restores, and a node whose disk is empty.

| Option | Why not, or why |
|---|---|
| A plan in the data directory | A host that loses its disk starts as version 2 again, without its last number. Each tool needs a new flag |
| A configuration key that names the plan | The same flags, and an earlier binary with an earlier configuration still starts |
| **A field of the genesis file** | Chosen. `Genesis.Open` verifies it and adds epoch 1. Earlier releases reject unknown fields, and gateways and leaves already fetch that file |

The statements are aggregated by their content, so a plan costs one pairing for each distinct last number and final header, not one for each host.

## One atomic step, and stores that convert themselves

The first design converted each store in `migrate`, and wrote a marker last. It had a hole: with the marker in the database, a lost database and a repeated command would
have emptied a write-ahead log that held votes of version 3. A marker file had the opposite hole, for a database that is restored from an earlier copy.

Each store therefore records by itself that it is converted, in the write that converts it. The replacement of the genesis file is the only step that decides anything.

| Store | Conversion | Its mark |
|---|---|---|
| Signing record | The height falls to the last block's, and last numbers go | `is_migrated`, with format version 3. An import converts the export first |
| Records | Votes and void certificates above that height go, and the last certificate is added | The format record, which holds the hash of epoch 1 |
| Write-ahead log | Records without the mark are ignored. The producer votes at no height up to the last block's | A field of each record |
| The block store's void certificate | Ignored unless it verifies in version 3 | None needed |

A log that is only emptied would have halted the chain: a producer trusts its log up to a pipeline depth above the last logged height, so all of them would have declined to vote.
The last block's height now counts as logged.

## Queued deposits prove themselves in snapshots

A download is written to disk before its state is loaded, and it replaces the stored snapshot. A queue that is checked against the loaded state would be checked too late.
Each chunk of 128 deposits therefore carries a multiproof of its markers, and the chunk that covers the treasury checks the count. The download code needed one more check, of the queue's start against the epoch.
The manifest keeps version 1 until a deposit has executed, so the snapshots of earlier chains keep their bytes.

The multiproofs are made under the state's lock when a snapshot opens. That takes time in proportion to the queue, and is not measured.

`producer restore` rebuilt the state from its leaves, which would have dropped the queue. It now loads the file.

## The mempool cannot count on a sponsored transfer

A block may hold a transfer whose sender is created by an earlier credit in it. A sponsored transfer or a deposit can fail whatever its sender's balance is, and the dependent transfer is then skipped,
which makes the block invalid. The leader would have fallen back to an empty block for as long as both were pending. Such transfers now come last and fund nobody.

Admission first treated the sender as the payer. On real processes, a sponsor without an account had a fee of 100 ranked and its transfer included for a paid fee of 0.

| Option | Why not, or why |
|---|---|
| Rank every sponsored transfer at the least fee | Block space is still free, and a sponsor cannot outbid congestion |
| Compare each fee with the sponsor's balance | One balance backs any number of transfers |
| **Reserve the sum of a sponsor's pending fees** | Chosen. Selection checks the sum again on the parent's state, after the sponsor's own and listed transfers, and finalization evicts the excess |

No nonce orders a sponsor's own transfer after the fees that it promised, so it can still empty its account after admission. Its transfers then get no block space, and count as backlog for one block.
The cost of the reservation is not measured. An ordinary transfer pays a comparison of its kind at admission, insertion and release.

## What real processes found

The runbook passed on a network of 0.3.0 with 4 producers, 7 hosts and a gateway, each with its own genesis file. That run had a producer 25 blocks behind, a host and a gateway that migrated late,
data directories from before the upgrade, lost disks, and a host with a second valid plan. `invalid-bucket` passed with epochs of 8 s.

| Finding | Cause | Change |
|---|---|---|
| The Go statement of a sponsored sender, and a sponsor's statement and watch, failed for good | The client charged every fee to the sender, and no index had sponsors | The payer pays, a proved `paid_fee` must match the replay, and histories include sponsored transfers |
| `audit` with the genesis from before the migration reported 100 violations on an honest chain | It fetched epochs only if it already had one | It accepts epoch 1 as a phone does |
| An unmigrated node logged only that its peers sent invalid headers | | The message names `migrate` |

By reading: one dishonest producer could make each host hold two unfinished frames of 384 MiB, and all eight 6 GiB. No message for a host exceeds 6 MiB, which is now the limit of its frames.

## A successor's bonds are outside its spec

The specification put the predecessor's bond table into the `Spec`. At 20,000 bonds that adds 3.9 MB to each phone's light genesis. The `Spec` has its hash, and the genesis file has the table.

## Checks

The auditor, the simulation's observer and `releasecheck` each execute version 3 with their own code. Six wrong money rules in the observer each give a violation within 40 seeds.
The simulation does not run a migration. Its rules are in the model, and real processes run it on every release's data and in the scenario `migration`. That paused the chain for 1.5 and 1.7 s in two runs, with 9 nodes on 16 shared cores.
