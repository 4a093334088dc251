# Admission, selection and execution disagreed on what can execute

An independent check of clients' records found three ways in which any HTTP client stopped ordinary payments or raised the going fee tenfold, at no cost.
The mempool had its own copies of the rules of execution, and each copy differed.

| Trigger | Cause | Fix |
|---|---|---|
| A listed transfer of a missing account, its next nonce, and a credit to it. Every block with such a list held no unlisted transfer | Selection advanced the nonce for a listed transfer that execution skips. The second build selected the same, and the third nothing | `ExecuteListed` runs the protocol's `ExecutionPlan`, and `Select` sees only the resulting state |
| A sponsor's own transfer with a fee above its balance. Its sponsored transfers counted as backlog, and expired for free | Selection deducted every consecutive transfer of the sponsor, and admission only the executable ones | Both use the balance after the run that `run.canAppend` accepts |
| A sponsor empties its account after its transfers are admitted | Eviction compared the fees with the final balance, once a block | It compares them with the same balance as selection, after every insertion too |
| An account with a waiting transfer pays a sponsored fee. Its later transfers stayed pending forever | A queue took a state with the same nonce and a lower balance for an older one, and `Finalize` reloaded no sponsor | States are ordered by nonce, `sponsored_count` and balance, and `Finalize` reloads the block's sponsors |

Reading found two more of the kind. A sponsor's own transfer that a credit of the same block funds could spend what its sponsored fees needed, so those fees are now withheld from it.
A transfer that expires within the blocks in flight raised the going fee although no block would select it, so it now counts with the fee 0.

If a build still fails on a skipped transfer or a low fee, the leader executes the selection once more, drops and evicts exactly the unlisted transfers that are skipped, and builds from the rest.
Excluding only the sender that the error names was rejected: it takes one build for each offender.

**Cost.** A block's listed transfers are executed twice on the leader. With sponsored transfers pending, admission reads each affected sponsor once more for each 1,024 transfers.

**Tests.** `TestEverySelectionExecutesAndEveryExecutableTransferIsSelected` draws lists, sponsors, deposits, gaps, expiries and missing accounts, and checks each selection against the protocol's execution.
Also `TestSponsorThatDrainsItselfLosesItsFeeLevelAtOnce`, `TestTransfersThatOnlyBlocksInFlightCanExecuteRaiseNoFee` and `TestFailedBuildDropsOnlyTheUnlistedTransfersThatAreSkipped`.

## What remains

An account can invalidate its own pending transfers, by a conflicting nonce at another producer or by draining a sponsor. Between two selections they count as backlog, and the going fee remembers that for 5 s.
That costs one fee each time, and needs three quarters of the backlog limit within one block interval. Making the sponsor's own transfer wait behind its sponsored fees was rejected: the conflicting nonce has the same effect.
A fix must bound the going fee by what final blocks have paid, which delays it by a block at the start of a real overload. `TestKnownBugBacklogThatItsOwnerInvalidatesRaisesTheSuggestedFee` shows it.
