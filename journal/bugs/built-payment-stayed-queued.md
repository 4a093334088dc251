# A payment that was only built was sent after a crash

**Found by** an independent test of offline signing in TypeScript.

**How it showed.** A process was killed while `buildPayment` waited for an endpoint. The app's `resumePayments` then signed and paid that order. After a crash in `submitPayment`, every repeat threw `idempotency_conflict`.

**Cause.** Both ran `Wallet.send`, which stored the order as queued. Only a `finally` block removed it.

**Fix.** The payment of an offline signer is queued in the memory of its own `PaymentStore`, and every write leaves it out. A submitted transfer also never returns to the queue after an expiry, since only its key can sign again.

**Rejected.** A flag on the stored entry needs a new storage version, and an earlier release would sign it. A second send loop without a queue would repeat the wallet's checks.

**Cost.** None in storage or requests.

**Test.** `a crash during buildPayment or submitPayment leaves nothing that a wallet would sign` restarts from the storage after every write.
