# The successor of a chain with stakes

## Problem

`genesis successor` refused a chain of version 3. Copying the accounts would have left every stake in the treasury without an owner, where the first update would have paid it out as rewards.
So one double seal froze every balance, and version 3 could not be the default.

## The handover

Rule 19 already said which bonds a successor inherits. What was missing is how another operator checks that. The old genesis file does not verify the last certificate, since the pool has changed, and the bond table is in no account.

| Option | Why not |
|---|---|
| Each operator derives the bonds from its own data directory | A host has no accounts and so no queued deposits, and a new member or an auditor has no directory |
| Put the epochs and deposits in the genesis file | A year is about 9 MB of proofs that nodes never read, in a file that every node parses at each start |
| **A file of proofs beside the genesis** | Chosen. `invalid-block.json` works the same way |

## Why it is safe

The pin covers the predecessor's chain ID, its last header's hash and `inherited_bonds_hash`. From the old genesis, the epoch proofs lead to the epoch that the last certificate names. That epoch's record has the table's hash.
The treasury's nonce under the last state root counts the deposits, and each one's marker proves its position, owner and amount. So the handover has one valid result, whoever wrote it, and `genesis verify` compares its hash.

Two omissions needed their own checks. Without the announced epoch, stop statements for the next number would be counted in the old pool. Without the last page of deposits, the assembler could keep a newcomer's stake.

## What the first run on real processes found

- The successor's producer refused its own genesis: "it lacks the queued deposits at positions 1 to 1". The treasury's nonce carries over, and number 0 belongs to epoch 0, which had collected none. The unit test of rule 19 had no ledger.
- A wallet that had missed one epoch refused the successor, because no endpoint of the new chain serves the old chain's epochs. With daily epochs that is nearly every phone. The command now reads the handover, and an app ships its proofs with the new pin.
- `stake status` failed on any successor, since its statement started on the predecessor. It now counts from the genesis, and takes an inherited stake as deposited. Otherwise the refund showed as earnings.

## Left

A successor's nodes could serve the handover, which would save apps that step. Evidence that was pending at the halt is lost, so a checker that caused it gets its stake back.
