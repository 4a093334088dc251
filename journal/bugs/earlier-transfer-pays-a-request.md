# A transfer from before a request paid it

**Found by** an independent test of payment requests.

**How it showed.** A transfer with the memo `order-8` preceded that order. The new request was `paid` at once, and `refund` returned the true payment as a duplicate.
Separately, a `--from` above the latest block, such as a Unix time, hid every payment, and `refund` exited with 0.

**Cause.** A URI had no lower bound. `--from` was the only one, was optional and was not checked.

**Fix.** The URI has `start_ms`, the millisecond after the latest final block. Both ledgers, the receipt check, the payers and the example ignore or refuse earlier transfers.
The statement starts there, so no `--from` can hide a payment. A `--from` above the latest block, after the expiry or in the future is an error.

**Rejected.** The merchant's clock as the start: if it is ahead, true payments do not count. It is used only without an endpoint, less a minute.
An outcome `early`: programs refund every outcome but `paid`, and that transfer may have paid something else or been returned already.

**Cost.** Making a request takes one read of up to 2 s, and the URI grows by 23 bytes. Earlier wallets ignore the parameter. A URI without it matches as before.

**Tests.** `TestTransferBeforeAnInvoicesStartDoesNotPayIt`, `TestRefundKeepsTheTruePaymentWhateverItsInputs`, and the same case in `invoice.test.ts`.

**A regression.** An independent test of the fix made a request offline, with a clock that was 5 minutes ahead. The true payment preceded the start, so no tool counted or refunded it.
A payer now reads the latest block if the start is after it, waits up to 5 s and an interval, and otherwise refuses (`TestNothingIsSignedBeforeAnInvoicesStart`, and its TypeScript twin).
A wider margin would only have moved the error. A phone that queues the payment offline is not covered.
