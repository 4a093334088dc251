# A burned fee hid a credit from a watch

**Found by** the author of the statement proof, as a limit. An independent test of the wallet showed it on real processes: an account received 7, a transfer of its own with a fee of 10
failed through an inclusion list, and the only endpoint omitted the credit. The watch warned, moved on, and never printed it. An endpoint that has pruned the credit does the same.

**Cause.** A failed transfer burns the lesser of its fee and the balance, so the states around it are the same with and without the credit.

**Fix,** in both clients. A watch passes such a transfer only after it has read every block from its position on. One certificate authenticates 64 blocks through their parent hashes.
Each such run is one update, so a restart keeps the progress. A retry continues within a run: the first version repeated it without end while one block was missing, as an independent retest showed. Receipts that the history lacks are requested by ID. No block shows a credit on a predecessor, so after a position there it is a gap, which needs `AllowGap`.

**Rejected.**

| Attempt | Why it fails |
|---|---|
| An account proof before the burn | Producers and gateways keep no old state. A host proves an account only after the bucket |
| The failed transfer's bucket, whose multiproof has the earlier balance | Only hosts keep it, for two hours, behind an unstable route. A watch need not list any |
| A bound on the blocks | The same endpoints would only have to delay the watch first |

**Cost.** The watch downloads the chain's traffic since its position, about 165 bytes a transfer and one request a block: up to 25 s of it if it was running, and the whole pause otherwise. Later payments wait for that, and for an archive
if a block is pruned. Only the account's own key can cause it, through an inclusion list, since producers hold a transfer until its fee is covered.
A statement may start at the genesis, so it still only reports `IsComplete` false.

**Tests.** `TestWatchFindsAnOmittedCreditThatAFeeHasBurned`, `TestUnderpaidFeeAfterAPositionOnAPredecessorIsAGap`, `TestWatchCatchesUpBeyondAnUnderpaidFee`, and the same cases in `statement.test.ts`.

## Still open: a failed transfer from another account

It changes only its sender's state, and a header commits to its transactions by position, not by recipient. Nothing short of every result of every block therefore shows that none is missing.
The block scan does find it, but nothing signals when one is needed, so every statement and watch would download the whole chain. Dropping these entries from all statements would remove what honest endpoints show today.
A fix needs an index by recipient in the block format. `TestKnownBugCompleteStatementLacksAnOmittedFailedIncomingTransfer` shows it.
