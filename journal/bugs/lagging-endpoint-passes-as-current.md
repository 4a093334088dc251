# An endpoint that lagged by any time passed as current

**Found by** an independent test of the wallet, with a proxy that served genuine answers of 45 s ago. `wallet balance` exited with 0, and a watch stayed on that endpoint.

**Cause.** The client took the age of the next block as its clock's offset, for good, and then rejected current blocks as lying in the future.

**Fix.** Nothing tells a clock that is ahead from endpoints that all lag, so the offset now decides only whether the chain has halted.

- A block that agrees with the uncorrected clock is always recent, and the offset expires after a minute.
- Statements and watches compare all endpoints whenever the answer disagrees with the uncorrected clock.
- `GetAccount`, and `GetStatement` for a range that is not over, return such a state with `ErrOldTimestamp`, which names both causes. `wallet balance` marks it as stale.
- Payments work with any clock: the sender has its own reads, and an outdated nonce cannot execute.

The first fix left the check to the caller of `CheckTimestamp`, on the wrong assumption that a payment needs `GetAccount` to succeed.

**Not changed.** A new process accepts a block of up to half the halt timeout ago without waiting for the next. During a halt that balance is still the true latest one,
and waiting would add a block to every read. The independent script for that case demands the wait, and still fails.

**Cost.** On a machine whose clock is ahead by over half the halt timeout, those calls take a few more block intervals and return that error, `wallet balance` and such a `wallet statement` exit with 1, and a watch asks every producer once for each poll.

**Tests.** `TestLivenessDoesNotDependOnClocks`, `TestBalanceFromAdvancingOldBlocksIsStaleButAPaymentSucceeds`, `TestWatchComparesAllEndpointsWhileItsBlocksLookOld` and its twin in `statement.test.ts`.
