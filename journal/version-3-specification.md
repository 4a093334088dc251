# Protocol version 3: the unbuilt rule, and the naive versions

[The manual](../docs/epochs.md) has the formats and every other rule. [The decisions](version-3-decisions.md) and [the review](version-3-review.md) have the reasons.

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
