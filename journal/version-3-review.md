# Review of protocol version 3

A model that had not written them read the [specification](../docs/epochs.md), its models and its code in `protocol`, and tried the new encodings on chains of versions 1 and 2.
Each test named here failed before its fix. Names in parentheses are mutations in `internal/testing/model`.

## Dishonest producers could crash every host of a running chain

A host builds a block's context from the named certificate before it verifies that certificate, so that a bad one still gives a fraud proof. It panicked if `NewBlockContext` failed, because every input had been selected by its hash.
`Decode` then began to accept headers of version 3, and `NewBlockContext` to refuse them. A quorum of producers could seal a header that names such a certificate, and any node could send that block again after a restart.
Release 0.3.0 cannot decode the message, so no release had this fault.

The block now gets no context and no vote, as when its named certificate never arrives (`TestHostSurvivesASealedHeaderThatNamesACertificateOfVersion3`).
It cannot be voided, because release 0.3.0 cannot decode that proof either. Producers that withhold the certificate have the same effect. The other callers of `NewBlockContext` return the error.

## Producers could remove live checkers

A host sent its heartbeat "once it is ready". A host is ready only if it has voted recently, and it votes only when producers ask it and send its buckets. With 30% of the stake, producers need 37% more for a quorum.
They could thus starve the other 33%, suspect them, and remove 1% of the pool a day, which gives them a third after 10 days ("a heartbeat needs readiness"). A waiting bond has never voted, so no new host would have been admitted either.

A heartbeat now depends only on the host: it has the key, and has not stopped signing. Recovery is no condition, because peers can withhold its answers.
The cost is that an honest host that is too slow to vote stays in the pool until its owner exits. It cannot tell its own slowness from producers that delay its buckets.

## A lagging verifier found fraud in valid blocks

A node or phone that lacked epoch e + 1 found a wrong `epoch_hash` in each of its headers, and the seal verifies while the producers stay. Only notices were guarded in code.
Rule 1's margin of 8 numbers assumed that a node has loaded every announced epoch, but a node can jump to the certificate of an epoch's last block ("a margin of 8 numbers").
It would then sign a void vote against a valid header, and raise an alarm once that header is final. `bucketchain fraud verify` and the Go client have no final number to apply a margin to.

| Option | Why not, or why |
|---|---|
| Give every caller of `VerifyFraudProof` a final header | Each caller must get it right, and offline ones have none |
| Judge no child of a header whose announced epoch is unknown | At depth 2, nodes would have to load an epoch before its announcement is final |
| Judge no header with another `epoch_hash` | A wrong hash could never be voided ("no other epoch hash is judged") |
| **Leave undecided a hash that the parent names or announces** | Chosen. It needs only the proof |

**Argument.** A valid header with a valid parent names the parent's `epoch_hash` or its `next_epoch_hash`. If that is the hash of the verifier's epoch, both mean one epoch, and the verdict is right.
If not, and the parent's number is in the verifier's latest epoch, `NewBlockContext` returns `ErrUnknownEpoch`. With an earlier parent, the verifier knows the child's epoch.
A header that names the announced epoch too early is fraud for every node that has the record, which a host needs for its votes anyway. Honest hosts vote only for children of final blocks, so no honest vote is evidence.

The margin and the `final` parameter of `VerifyNotice` are gone (`TestChainThatLacksAnEpochFindsNoFraudInItsValidBlocks`). A void certificate names no epoch, so rule 1 now also requires a parent's announced record.

## A lagging phone accepted lists that bind nobody

`confirm` named no epoch, so a phone counted a list's signatures in the last pool that it knew. Release 0.3.0 would count them in the genesis pool for good.
A dishonest host can collect the confirmations of 37% of that pool, add the dishonest 30%, and aggregate them under the old indexes. Once the pool has grown by a tenth, that 37% is under a third, and a quorum can omit the list ("confirmations omit the epoch hash").
The phone would report a deadline that nothing enforces.

From epoch 2 on, `confirm` ends with the hash of the list's epoch (`TestLightClientAcceptsNoListOfAnUnknownEpoch`). Epoch 1 has the genesis pool, so it keeps the message, and lists that are open at a migration stay valid.
Acknowledgements need no change: only nodes count them, for slots near their latest final block.

## The last slot of version 1 had the window of version 3

Rule 16 gives slot U a window of 1, but `GetListEpoch(U)` returned epoch 1, from which nodes take the window, the authors and the length limit. Only the anchor and the `confirm` message had a special case.
Full lists of version 1 could have shared a set with later lists and exceeded the block's capacity, and `VerifyListProposal` accepted sponsored transfers for that slot.
`GetListEpoch` now returns the genesis epoch there, which replaces both special cases (`TestLastSlotOfVersion1KeepsItsListRules`).

## Old certificates could delay votes

Three certificates of old epochs, which anyone can send as proofs of funds, evicted the pools of the current and next epochs. Each miss replayed records while it held the mutex that every signature check needs.
The two newest pools now stay (`TestOldPoolsEvictNeitherOfTheTwoNewest`), and the replay runs outside the mutex. The delay was not measured. Each miss still costs its CPU time, so nodes should refuse old proofs of funds before they verify them.

## Queued deposits are state

The specification listed a halt if all producers lose a queued deposit. Nobody could then be refunded, not even by a successor genesis. That data cannot be recomputed from the trie, so it must never be lost, and a fault may only cost time.
The fault that matters is not the loss of eight disks at once. Producers can be restored one after another from a gateway's snapshot, and nothing required that snapshot to hold the queue or the restore to check it.
The loss would have stayed unnoticed until the closing limit, a week later.

Rule 8 now makes the queue and the `EpochState` part of every snapshot, and a snapshot without them invalid. The treasury's nonce and the markers prove that a queue is complete.
Blocks after the snapshot hold their own deposits, so the queue survives whatever the balances survive. A deposit leaves the queue only once the epoch that collects it has a final block, because an approved update may never be announced.
No node has this code yet, so no test covers it.

## Smaller changes to the specification

- A successor takes the table of the last block's epoch. Rule 3 counts stop statements in the pool of the next number, and that epoch's table has already deducted payouts that no block has paid.
- A successor's closed bonds had no specified IDs. With their old ones, they could hide a new bond from its exit and heartbeat, which find the first bond with an ID.
- An approving host must have been connected to other hosts. Producers alone would relay no notice.

## Found and not changed

- The reserve never falls below the queued amounts, whichever way `bond_amount` changes. It can stay too high: after a fall from 1,000,000 to 1, 401 deposits of 1 an epoch keep the queue from emptying, and each queued one withholds 1,000,000 of rewards.
  An exact bound needs a position for each earlier amount. It only delays rewards, so it is a listed limit.
- `mempool.ComputeShortID` and the gateway's pending transfers compare only the sender's signature. Nodes of version 3 must also compare the sponsor's.
- `gossip` treats every error of `VerifyFraudProof` as the sender's fault, which `ErrUnknownEpoch` is not.
- A rebuild from hosts' buckets accepts result 4 on a chain of version 2, and stores it as `failed` without the fee. The result root binds what it stores.

## Runs on real processes

Each ran once on a chain of version 2, on loopback. The scenarios had `--producers 4 --hosts 10 --checkers 400 --buckets 4 --rate 50`, and a temporary build of `internal/testing/byzantine` that used the new encodings.

| Input | Outcome |
|---|---|
| Kinds 1 to 4, sent to a producer, a gateway and a host | 422 `invalid_transfer` for all 24 requests, as from release 0.3.0 |
| `invalid-bucket` with a sponsored transfer, a deposit, a payout and result 4 | Each was proven `unparsable` and voided. The scenario passed |
| `faulty-producers` with those blocks, and a second proposal whose header has version 3 | The scenario passed |
| `faulty-checkers` with lists of sponsored transfers | No such list reached a certificate. The scenario failed, because it requires that, and because no host dropped a shard |
| One producer seals a header that names a certificate of version 3 | A host panicked before the fix, and none after it. Both runs were stopped after 25 s |

The TypeScript client was only read: its decoder refuses any header version but 1.
