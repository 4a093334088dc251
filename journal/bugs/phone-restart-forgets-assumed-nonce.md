# A restart made a phone's assumed nonce count as its own

**Found by** an independent test of the clients, on real processes. With a true `isOnlyDevice`, a phone signed with its stored nonce while reads failed. Another phone had used that nonce,
and its block was pruned. After an app restart, the first phone paid the other's order again.

**Cause.** An `unresolved` nonce counted as the wallet's own unless it was assumed. That fact was only in memory, so after a restart or in another tab every nonce counted.

**Fix.** The first fix stored the fact with the payment. That still trusted a nonce that was read, so now only a confirmed nonce counts, and only in the process that
confirmed it: see [only-device-pruned-nonce.md](only-device-pruned-nonce.md).

**Tests.** `the assumed nonce of a payment is not counted as own after a restart`.
