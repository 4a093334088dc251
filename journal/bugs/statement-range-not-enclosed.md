# A statement was "proved complete" although no blocks enclosed its range

**Found by** independent tests of the wallet, the phone client and a merchant's work.

| Trigger | Cause | Rule now, in both clients |
|---|---|---|
| A range that starts before a successor genesis omitted the predecessor's transfers | Any checkpoint of number 0 counted as before the range | On a successor it must precede the range by its time or by `FromNumber`, or be empty |
| A `--to` time that had just passed omitted a block that was not final yet | Only the age of the latest block was checked | A bounded range is complete only with a block at or after its end. The call waits for it if the time has passed |
| `--to` with a comma or microseconds included later blocks | The fraction was detected by its period, and not truncated | The bound ends with its millisecond |

A predecessor's checkpoint with the genesis state proves that nothing happened since its own time, so the earliest of equal checkpoints is used.

**Cost.** A statement up to a future time is no longer complete, and the command exits with 1. One that ends now waits for up to a block. On a successor, a statement needs a lower bound.

**Tests.** `TestStatementRefusesARangeThatStartsOnAPredecessor`, `TestStatementIsCompleteOnlyWithABlockAfterItsRange`, `TestBoundWithAFractionEndsWithItsMillisecond`,
and the same cases in `statement.test.ts`. `TestStatementOfAFundedAccountNeedsTheGenesisAccounts` expected today's date to be complete, which was the bug. It now expects the refusal.
The independent script for the second case keeps the hosts paused while the command runs, and requires exit status 0. The command now reports that halt, so the script ends with a harness error.
