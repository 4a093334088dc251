# Protocol version 3

Nodes run version 3 if their genesis selects it or has [migrated](migration.md). Package `protocol` implements the formats and the rules marked *(pure)*, and
`protocol/testdata/version_3_vectors.json` holds examples. This page moves to `docs/` once it is the default. It uses the terms and notation of
[the protocol](../docs/protocol.md), whose rules stay unless one below replaces them. [The decisions](version-3-decisions.md) and [the review](version-3-review.md) have the reasons.

The chain runs in **epochs** of about a day, each with a fixed pool, producers and parameters. A **bond** is one checker and its stake.
Producers propose an **update** of the bond table, a pool majority checks it in the background, and a header then **announces** the next epoch.
A late update only lengthens the epoch. The genesis is epoch 0, and the epochs of version 3 start at index 1.

Assumptions: every pool is at most 30% dishonest, honest nodes hear each other within a grace period, and exited honest keys stay secret.

## Formats

```
Header              = version 2's, with version 3 and epoch_hash in place of registry_hash, then next_epoch_hash: hash
FraudProof          = version 2's, then Payouts if the header has version 3
Payouts             = list((recipient: [32], amount: u64), 4096)
EpochRecord         = previous_hash: hash, index: u64, first_number: u64, timestamp_ms: u64, optional(Configuration),
                      removed: list(u32, 328), added: list((u32, checker_key: [96]), 328), table_hash: hash, payouts_hash: hash
EpochProof          = Certificate, EpochRecord
EpochState          = EpochRecord, BondTable, Payouts
Configuration       = u8 (3), sequence: u64, Parameters without checker_count and pipeline_depth, seal_key: [96],
                      list((Producer, payout_address: [32]), 64), epoch_duration_ms: u64, unbonding_epochs: u64,
                      bond_amount: u64, producer_share: u64, min_committee_size: u64
SignedConfiguration = Configuration, QuorumSignature, seal: signature
BondTable           = list(Bond, 65536), forfeited_total: u64, deposit_count: u64, queued_amount_limit: u64
Bond                = id: u64, owner_key: [32], node_key: [32], checker_key: [96], balance: u64, forfeited: bool,
                      status: u8 (1 waiting, 2 active, 3 leaving, 4 unbonding, 5 closed), status_epoch: u64, suspected_epoch: u64
Update              = first_number: u64, timestamp_ms: u64, snapshot: Certificate, deposits: list(UnsignedTransfer, 400),
                      multiproof: bytes(4 MiB), exiting, alive, guilty, suspected: bytes(8192) each, optional(SignedConfiguration)
Notice              = u8 kind, then for 1 (exit) and 2 (heartbeat): bond_id: u64, signature: [64]
                      3 (double vote): SealedHeader, Vote, SealedHeader, Vote
                      4 (invalid vote): FraudProof, Vote
                      5 (configuration): SignedConfiguration
```

`optional(T)` is a `bool`, then T if it is 1. An update's four byte strings are bitmaps over the current table. `Descriptor` is unchanged.

The **pool** is the active and leaving bonds in table order, and those with one node key form a host. `removed` holds ascending indexes of the previous pool, and `added`
ascending indexes of the new one. `checker_count` is the pool's size. `bucket_count` is the configured one, capped at `floor(checker_count / min_committee_size)`.

`max_block_transactions` may reach 2^19. `capacity` divides `max_payload_size` by 8,192, which is also its minimum, because a transaction can need four trie paths.

| Tag | Value | x |
|---|---|---|
| 20 | the treasury's key | nothing |
| 21 | the address of a deposit's **marker** | transfer ID |
| 22 | epoch hash | `EpochRecord` |
| 23 | table hash | `BondTable` |
| 24 | payouts hash | `Payouts` |
| 25 | configuration hash | `Configuration` |
| 26 | sponsorship hash | transfer ID |

| Purpose | Signer | Fields |
|---|---|---|
| `transfer` | sponsor | sponsorship hash |
| `deposit` | a new bond's node key and checker key | sender key, node key, checker key |
| `exit` | owner key | `u64` bond ID |
| `heartbeat` | node key | `u64` bond ID, `u64` `suspected_epoch` |
| `confirm`, from epoch 2 on | checker | version 2's, then the hash of the list's epoch |
| `approve` | checker | the next epoch's hash |
| `configure` | checker, and the new producers' threshold key | configuration hash |
| `ordering vote v3`, `void v3`, `stop v3`, `limit v3` | as without the suffix | as without the suffix |

Every other message, and the prefix `bucketchain/v1/`, stay.

### Transfers and results

The top byte of a transfer's memo length is its **kind**, so existing transfers keep their bytes, IDs and signatures.

| Kind | `UnsignedTransfer` adds after the memo | `Transfer` adds after the sender's signature |
|---|---|---|
| 0, ordinary | Nothing | Nothing |
| 1, sponsored | `sponsor_key: [32]` | The sponsor's signature, `[64]` |
| 2, deposit | `node_key: [32]`, `checker_key: [96]`, the node key's signature `[64]`, the checker key's `signature` | Nothing |
| 3, payout | Nothing | Nothing. The sender's signature is 64 zero bytes |

Kinds 4 to 255 are malformed, and reserved for [later versions](version-3-decisions.md#room-for-several-signers-and-key-rotation).

`failed` is encoded as 4, followed by `paid_fee: u64`, in `Transactions`, in `TransactionProof` and in the result leaf. Result 2 is unparsable in version 3.
In versions 1 and 2, result 4, kinds 1 to 3 and headers of version 3 are treated as malformed wherever they appear.

## Rules

### Boundaries

1. Numbers, heights and signing records continue across epochs. Seals, votes and void votes use the epoch of the parent's number plus 1, whatever the header names.
   A header has the version of that epoch, or it is not received. Producers open an epoch only once the previous one's last block is final.
   A node takes a final header as a parent only once it has the record that the header announces.
   A header is **undecided** if its parent's number is in the verifier's latest epoch, and its `epoch_hash` is not that epoch's but is nonzero and is its parent's
   `epoch_hash` or `next_epoch_hash`. It then has no fraud *(pure)*, and the verifier fetches more epochs.
2. A list belongs to the epoch of `slot + 1`. Hosts confirm it only if `anchor + 4` is in that epoch, and a list set holds it only if the resolving number is.
   An epoch's first three blocks thus resolve none.
3. A recovering host queries the pool of the next number. The final block that ends its wait must be in that epoch, or it queries again.
   Stop statements count in the pool of the last number plus 1.
4. `next_epoch_hash` is zero until a header announces an epoch. It is `header` fraud to name another `epoch_hash` than the epoch's, or not to repeat a nonzero
   `next_epoch_hash` of a parent in the same epoch *(pure)*. A host votes for a nonzero value only after syncing that record and its approval. The record's `previous_hash` must be the header's
   `epoch_hash`, and its `first_number` at least one lead above the announcing number. From the closing limit on, hosts refuse a zero value.
   **Producers apply this rule before they prevote**, because a refused seal halts the chain.
5. During the lead, each node obtains the update or the `EpochState`, and prepares the next epoch. It keeps its stores, signer, recovery state and connections.
   Waiting bonds and the members of the previous and next epochs may connect. Hosts without an address are leaves.

### Money *(pure)*

6. The **treasury** is the account of the key `H(20, "")`, for which nobody can sign. It receives every paid fee. The multiproof of a non-empty bucket also covers the treasury,
   every sponsor and every deposit's marker. In an epoch's first block, `listed` starts with the payouts, and only there is a payout exempt from the stateless checks, which it otherwise fails.
   Payout i has the treasury as sender, nonce i, `first_number` as expiry, and no fee or memo. A fraud proof holds the payouts exactly for that block, and they must match `payouts_hash`.
7. A sponsored transfer's stateless checks need both signatures, and a sponsor other than the sender. Among listed transfers with one ID, the sponsor's signature bytes break the last tie.
   The stateless checks ignore a deposit's node and checker keys, which rule 11 checks.
8. The **payer** is the sponsor, or else the sender. Conditions use the state before the transfer, and the first matching row applies.

   | Result | Condition | Effect |
   |---|---|---|
   | `skipped` | As in version 2, but never for a payout | None |
   | `failed` | The sender lacks `amount`, the payer lacks `fee`, or one account lacks their sum | The payer pays `paid_fee = min(fee, its balance)` |
   | `failed` | A recipient other than the sender would exceed 2^64 - 1 | The same |
   | `failed` | A deposit does not pay exactly `bond_amount` to the treasury, or another kind pays the treasury | The same |
   | `executed` | Otherwise | The payer pays `fee`, then the sender pays `amount` |

   Unless the transfer is skipped or a payout, the sender's nonce rises by 1. A sponsor's does not. An executed deposit raises the treasury's nonce by 1, and sets its marker's nonce to that value,
   the deposit's **position**. Only a nonzero credit or a position creates an account. The treasury's balance and nonce are modulo 2^64, which only matters after an invalid bucket.
   A deposit is **queued** while its position exceeds the `deposit_count` of the latest final block's table. The queued deposits and the `EpochState` are part of the state:
   producers and gateways write them into every snapshot, export and backup, and refuse one unless each queued position has the deposit that its marker proves.

### Changes

9. A node accepts and gossips a **notice** that adds a change to those that it holds, and stores it while an update could make that change. It checks its notices again at each boundary.
   Peers compare their notices on connecting. A notice is valid *(pure)* if:

   | Kind | Condition | Backs |
   |---|---|---|
   | Exit | The bond is waiting or active, and its owner signed | `exiting` |
   | Heartbeat | The bond is suspected, and its node key signed. A host sends it if it has that checker key and has not stopped signing, whether or not it is ready | `alive` |
   | Double vote | Two sealed headers of version 3 differ at one height, and each seal and vote is valid in the epoch of its number. The keys in both votes are guilty | `guilty` |
   | Invalid vote | A valid fraud proof against a sealed header of version 3, and a valid vote. The keys whose seed and draw give that bucket are guilty | `guilty` |
   | Configuration | Rule 12 holds | The configuration |

   Evidence applies to the bonds with a guilty checker key that are neither forfeited nor closed.
10. Once `epoch_duration_ms` has passed, producers propose updates in turn until one is approved, and hosts check one for each producer and grace period. Producers suspect bonds without recent votes.
    They put `first_number` two leads above the snapshot, and retry with twice the distance, up to eight leads, once rule 4 forbids it. An update is valid *(pure)* if:
    - its timestamp is at least `epoch_duration_ms` after the current record's;
    - the snapshot is a valid certificate of this epoch, and `first_number` is over one lead and at most eight leads above it;
    - each set bit changes its bond, as in rule 9, and `suspected` has at most 1,024 bonds, all active and not yet suspected;
    - the multiproof proves the treasury and the deposits' markers under the snapshot's state root;
    - the deposits are the oldest queued ones, in order, and as many as are queued, up to 400 and up to a table of 65,536 bonds;
    - its configuration, if any, satisfies rule 12.

    A host that has been connected to other hosts for two grace periods, even a recovering one, syncs a valid update and signs `approve` over the resulting record's hash if:
    - the timestamp is within one grace period of its clock;
    - a notice, which it may fetch from the proposer, backs each bit of `exiting`, `alive` and `guilty`;
    - the update applies every notice that it has held for a grace period, where any valid configuration stands for every other. Otherwise it sends the proposer those notices.

    Signatures travel like votes and never conflict. An **approval** has the format of a `QuorumSignature`, and over half of the pool as signers.
11. `ComputeNextEpoch` *(pure)* applies these steps. With e as the new index, a change of status sets `status_epoch` to e and `suspected_epoch` to 0. Ties go by table order.
    1. A guilty bond becomes `forfeited`, and its balance moves to `forfeited_total`.
    2. `alive` sets `suspected_epoch` to 0, and `suspected` sets it to e.
    3. A bond that is forfeited, exiting or suspected since e - 3 goes from active to leaving, or from waiting to unbonding.
       A bond that has been unbonding since e - `unbonding_epochs` closes.
    4. The update's configuration takes effect. Steps 3, 7 and 8 use the outgoing one.
    5. Unsuspected waiting bonds become active, by ID, up to the churn limit. Then leaving bonds start unbonding, by `status_epoch`, up to the churn limit and while the parameters stay valid.
    6. Each deposit in turn becomes a bond, with the sender as owner, the amount as balance, and the genesis `checker_count` plus `deposit_count` as ID. `deposit_count` then rises by 1.
       The bond is waiting and **suspected** since e. It follows the last waiting, active or leaving bond with its node key, or ends the table.
       It is instead **refused**, and ends the table as an unbonding bond with zero node and checker keys, if:
       - 32,768 bonds are waiting, active or leaving;
       - the checker key is in the table, outside the subgroup or not canonical;
       - the node key is zero or a new epoch's producer's; or
       - a `deposit` signature fails individual verification.
    7. `queued_amount_limit` becomes `bond_amount` if no deposit is still queued at the snapshot, and otherwise the larger of the two. The **surplus** is the treasury's balance minus all bonds' balances,
       `forfeited_total`, and `queued_amount_limit` for each deposit that is still queued. It is at least 0.
    8. The producers' part is `producer_share / 10,000` of the surplus. The new pool's unforfeited bonds split the rest equally, and the outgoing producers that part. Divisions round down.
    9. The payouts are the first `min(capacity, 4096)` nonzero amounts of: closed bonds' balances, by `status_epoch`; the producers' shares; then other bonds' excess over `bond_amount`, largest first.
       A bond's payout goes to its owner and reduces its balance. Empty closed bonds are deleted. Whatever is not assigned is the next surplus.
12. A `SignedConfiguration` is valid *(pure)* in an epoch if:
    - it has the next `sequence`, and its values are in range for the current pool's size;
    - its producers have distinct names and node keys, none of a waiting, active or leaving bond of the current table, and no payout address is the treasury;
    - the seal share keys are in the subgroup and interpolate to `seal_key`;
    - a quorum of the current pool signed `configure`, and `seal` is the signature of that message under the new `seal_key`.

    New producers first run `dkg` and sync the chain. Signatures are collected as files, and stay usable across epochs. A node or phone that cannot decode a configuration's version stops at that boundary,
    so later versions need no planned stop.

### Phones *(pure)*

13. A phone verifies an `EpochProof` for each epoch in turn. The certificate is valid in the latest known epoch, has the record's hash as `next_epoch_hash`, and has a number below `first_number`.
    The record has the next index, the latest epoch's hash as `previous_hash`, a higher `first_number`, indexes in range, keys on the curve, and a valid configuration for its pool.
    The phone keeps every record. It verifies a certificate under the epoch of its number, whose hash `epoch_hash` must be. A mismatch in the latest known epoch makes it fetch more proofs,
    and so does an inclusion list that fails there.
    `GET /v1/epochs?from=N` serves them, and nodes never prune them.
14. A wallet may also pin an epoch hash. Earlier records then need only their hash links.

### Migration

15. Wallets update first. While the chain still runs, operators sign configuration 0 under rule 12. It has the genesis keys and parameters. They then stop the chain at number U with stop statements.
    `migrate plan` writes one file for all nodes: the genesis file with a pool quorum of those statements, U's certificate and the `SignedConfiguration`. Epoch 1 follows from them *(pure)*: `chain_id` as `previous_hash`,
    U + 1 as `first_number`, U's timestamp, and nothing removed, added or paid. Each checker has an active bond with its index as ID, its host's node key as owner, `status_epoch` 1 and balance 0, which rewards fill.
16. `migrate` verifies the plan and converts a stopped node's data once, atomically. It refuses data with an alarm.

    | Data | Treatment |
    |---|---|
    | History, lists, recovery floors and the highest voted number | Kept |
    | Seals, votes, void certificates and ordering state above U's height | Dropped |
    | The signing record's height and header | Lowered to U's, if above |
    | Last numbers | Dropped from the record, which older releases then refuse. The file beside the keys stays for them, and version 3 has its own |

    U is no boundary for rules 2 and 3, so open lists keep their deadlines. On a chain of version 1, a list with a slot up to U belongs to the genesis epoch *(pure)*: its anchor is its slot, `confirm` omits it, and its window is 1.
    Hosts acknowledge no new list of such a slot. Nodes run only version 3, and `protocol` verifies and replays each block by its epoch's version.
17. Once a release runs version 3, its `genesis successor` and `genesis verify` count only `stop v3` statements, because the statements of a migration are followed by blocks.
18. A phone accepts epoch 1 *(pure)* if it changes no key or parameter of the genesis, and a valid certificate of that epoch has its hash as `epoch_hash`.
    That certificate's honest signers checked the stop statements, so no older certificate exists above U. Old phones reject the new headers.
19. A new chain's `Spec` has version 3, and ends with the `Configuration` 0 that repeats its keys and parameters. Its genesis certificate keeps version 2's format, and epoch 1 is that of rule 15 with U = 0.
    It needs no statements or signatures, because the pin covers it. A successor's `Spec` then also has a hash, zero or that of a `BondTable` in its genesis file, to append to epoch 1's: `forfeited_total`, the treasury's nonce as `deposit_count`,
    and a closed bond with zero node and checker keys for each bond and queued deposit of the predecessor. Their IDs count from 2^63.
    The bonds are those of the last block's own epoch, never of an announced one, whose payouts are deducted but not yet paid.

## Constants

| Name | Default | Range |
|---|---|---|
| `epoch_duration_ms` | 24 hours | 4 s and 16 block intervals to 366 days |
| `unbonding_epochs` | 28 | 2 to 1,024 |
| `bond_amount` | None | At least 1 |
| `producer_share` | 2,000 | 0 to 10,000 |
| `min_committee_size` | 3/4 of the genesis committee size, rounded up: 150 | 1 to the pool's size |

| Name | Value |
|---|---|
| Grace period | `epoch_duration_ms / 24`, rounded down; at least 1 s |
| Lead | The block intervals that cover a grace period; at least 8 |
| Closing limit | `first_number` plus the block intervals that cover seven epoch durations |
| Churn limit | 1% of the outgoing pool each way, rounded up |
| Largest pool | 32,768 |

## Naive versions

Each is a mutation in `internal/testing/model`, as is each rule that the decisions or the review argue with a mutation's name.

| Naive version | Failure | Test |
|---|---|---|
| Either pool signs at a boundary | Fork | `TestEpochBoundaryRules` |
| Lists cross boundaries | Omission | `TestEpochListRules` |
| The update needs a fixed block or a pool quorum | Pause, halt | `TestBoundaryLiveness` |
| Admission without a heartbeat | Halt | `TestBoundaryLiveness` |
| Certificates prove silence, or epochs can be rushed | Live host removed | `TestUpdateRules` |
| Producers choose deposits or notices | Frozen stake | `TestUpdateRules` |
| A proof of possession that omits the owner | Copied keys block owners | `TestStakeCustodyRules` |
| Zero as the treasury key | Anyone signs under ZIP-215 | `TestStakeCustodyRules` |
| Payouts are valid anywhere | Stake stolen | `TestStakeCustodyRules` |
| Every voter, or an equal index, is guilty | Honest stake lost | `TestGuiltRules` |

## Limits

- Nothing enforces 30%. Buyers can add 1% a day, producers order the deposits, and founders start without stake.
- An attacker who locks 400 stakes for a month delays later joins by one epoch. Waiting bonds that fill the largest pool get later deposits refunded.
- Leaked keys of an old pool quorum and its producers can forge that epoch's receipts, and later epochs for a phone still in it.
- A host that sends heartbeats and never votes is paid, and is not removed even if it is only too slow. Colluding producers can hide guilty votes.
- A duplicated key or rolled-back record that signs two seals forfeits its whole stake. Evidence never expires, so it also forfeits a later bond of that checker key.
- A founder's owner key is its node key, which is on the host's machine. To use another, it exits and deposits.
- A refund takes about a month, and the last committee cannot leave.
- A signed configuration has no expiry, and stays usable until another takes its sequence.
- After `bond_amount` falls, the old amount is reserved for each queued deposit until the queue is empty at a snapshot. Whoever keeps it from emptying delays rewards, but no stake.
- With dishonest producers, each dishonest bond can make nodes store one notice with a fraud proof, until an update forfeits it.
- A successor genesis holds at most 65,536 bonds, its founders included.
- Nonces do not reveal fees that a sponsor's statement omits.
- A chain with over 32,768 checkers, or whose parameters fail under the smaller `capacity`, cannot migrate.
- A release before version 3 still accepts a successor genesis from the stop statements of a migration.
- The closing limit counts blocks, so producers that slow the chain by some factor delay exits by that factor.
- A permanent halt freezes stake until a successor genesis.
