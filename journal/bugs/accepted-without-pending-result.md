# A submission got 202 although every transfer was refused

An independent check of clients' records saw it for about 1% of the submissions: a transfer left the mempool during `wait=final`, and the answer was 202 with the only result `refused`.

**Cause.** The handler chose the status before it looked for dropped transfers.

**Fix.** The status and `Retry-After` follow from the final results: 202 with a pending one, the first error if all are refused, and otherwise 200.
The refusal stays `overloaded` with the cause `dropped`, and the retry gets the reason. Ending the wait at the eviction was not done, because it needs a notification from the mempool for each transfer.

**Test.** `TestWaitReportsADroppedTransfer`, which had expected the list.
