# A phone's batch did not send its new rows while it waited for an old receipt

**Found by** an independent test of the clients, on real processes. A restored phone repeated a batch with one paid row, whose block the producers had pruned, while the archive was down.
With a timeout of at most 10 s, its new row stayed `pending` on every call and never left the device.

**Cause.** The call waited up to 10 s for the receipts of imported rows before it delivered the others, so that `onUpdate` would get those receipts.

**Fix.** The two run concurrently. An imported row is reported when the wait for its receipt ends.

**Tests.** `a batch delivers its new rows while it waits for the receipt of a paid one`.
