# A payment that the signer had declined was sent later

**Found by** an independent test of hardware signers in TypeScript.

**How it showed.** `send` waited behind an open payment, the user cancelled the prompt, and `send` threw. The next `resumePayments` asked the signer again, and paid.

**Cause.** Only a sponsor's refusal removed a call's payments from the queue.

**Fix.** `requestSignature` notes every error of a signer but `unavailable`, with its transfer. `send` and `sendBatch` then remove their queued payments, as in Go. `resumePayments` removes only the declined one, because the app has reported the others as queued.

**Rejected.** A new error code: apps already catch their signer's own error, which still reaches them unchanged.

**Cost.** A signer that reports a locked device with a plain error now loses that payment from the queue, and the call throws. It should throw `unavailable`.

**Test.** `a payment that the signer declines in its turn leaves the queue`.

**A regression.** An independent test of the fix found that a signer which closes its prompt at the timeout, and rejects with its own error, counted as declining, so a queued payment was deleted.
An error after the abort is now `unavailable` (`a signer that rejects because the wait has ended has not declined`).
