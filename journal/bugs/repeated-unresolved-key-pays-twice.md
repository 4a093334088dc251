# Repeating an unresolved key let an only device pay another device's order again

**Found by** an independent test of the clients, on real processes, in 3 of 3 runs. A Go sender with `IsOnlyDevice` had an `unresolved` payment at the pruned nonce with which
[another device had paid an order](only-device-pruned-nonce.md). It repeated that key during a stream of new keys, and then paid the order again.

**Cause.** A repeat opens the payment again. The next signature moved `Recorded` past every open payment's nonce, so the history looked complete.

**Fix.** A signature passes an open payment only if its nonce is not known to be used, or this process signed it with a confirmed nonce.

## The invariant

A request that needs the history is signed only if `Recorded` has reached the account's proved nonce. A nonce may be below `Recorded` or `Passed` only if:

1. the store has read its transfer, or holds its receipt;
2. this store signed it with a confirmed nonce, so no other device can have used it;
3. an open payment holds it that has not been `unresolved`. Nothing is signed behind an unconfirmed one, except at nonces that a final reservation binds, and its end without a proof lowers both bounds; or
4. an earlier release passed it. Such a nonce is searched once more, as is one of rule 2 whose receipt is lost, and counts only if every endpoint has pruned it.

| Write | Rule |
|---|---|
| `advanceRecordedNonce`, and `recordHistory` after a walk without a gap down to `Recorded` | 1 |
| `signRequest` passes its own nonce, and open ones | 2 and 3. It broke 3 |
| `setPayment` lowers both at an expiry or an unconfirmed `unresolved`, and moves a confirmed one from `Recorded` to `Passed` | 2 and 3 |
| `findPayments` takes a repeated payment for confirmed if either bound is above it | It relies on the invariant, and raises neither bound |
| `runScan` raises `Recorded` to `Passed` | 2 and 4 |
| The migrations | 4. They [also passed an unresolved payment](upgrade-passes-an-unresolved-nonce.md) |
| `observeAccount` | It only lowers them |

The TypeScript wallet stores no such bound. At each signature it requires every used nonce to be in the set that it has read, or to be that of an open payment that this process signed with a confirmed nonce. By reading, it has neither bug.

**Cost.** None for a request that was safe.

**Tests.** `TestRepeatOfAnUnresolvedPaymentDoesNotPassItsNonceWhileTheSenderIsBusy`, and `TestOnlyDevicesNeverPayAPrunedOrderTwice`, whose seeds combine pruning, restarts, refused reads and repeats. Two of its eight fail without the fix.
