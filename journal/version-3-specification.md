# Protocol version 3: the rules that no node runs yet

[The manual](../docs/epochs.md) has the formats and the rules that nodes run, with their numbers. These are the others. Package `protocol` implements those marked *(pure)*.
[The decisions](version-3-decisions.md) and [the review](version-3-review.md) have the reasons for both, and [the seams](epoch-seams.md#what-still-assumes-fixed-members) list the code that must change first.

## Notices

```
Notice              = u8 kind, then for 1 (exit) and 2 (heartbeat): bond_id: u64, signature: [64]
                      3 (double vote): SealedHeader, Vote, SealedHeader, Vote
                      4 (invalid vote): FraudProof, Vote
                      5 (configuration): SignedConfiguration
```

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

## Additions to rules 5 and 10

Waiting bonds and the members of the previous and next epochs may connect. Hosts without an address are leaves. Producers suspect bonds without recent votes.
In place of the condition that an update sets no bit and has no configuration, a host requires that:

- a notice, which it may fetch from the proposer, backs each bit of `exiting`, `alive` and `guilty`;
- the update applies every notice that it has held for a grace period, where any valid configuration stands for every other. Otherwise it sends the proposer those notices.

## Phones

14. A wallet may also pin an epoch hash. Earlier records then need only their hash links.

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
