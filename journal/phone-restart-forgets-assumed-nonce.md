# A restart made a phone's assumed nonce count as its own

**Found by** an independent test of the clients, on real processes. With a true `isOnlyDevice`, a phone signed with its stored nonce while reads failed. Another phone had used that nonce,
and its block was pruned. After an app restart, the first phone paid the other's order again.

**Cause.** An `unresolved` nonce counts as the wallet's own unless it was assumed. That fact was only in memory, so after a restart or in another tab every nonce counted.

**Fix.** The payment's record has `isNonceAssumed`. A record of release 0.2.0 has it if no read preceded its signature.
The stored `hasCachedNonce` would not do for new records: it is also set in a burst behind a confirmed nonce, whose lost receipts would then block the wallet.

**Tests.** `the assumed nonce of a payment is not counted as own after a restart`.
