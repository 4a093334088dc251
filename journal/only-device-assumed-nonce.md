# A true `IsOnlyDevice` paid orders twice

Independent tests of both clients found this on real processes. An active and a standby server took turns, or one restarted from a backup
over a slow link. On a replay of the orders, up to all of those that the other store had paid executed again, and every call succeeded.

## Cause

A sender reused its nonce for 2 minutes, or took the stored one after a failed read, and searched the history only up to it. That is safe for one
payment, whose outdated nonce cannot execute. `IsOnlyDevice` signed any number behind it, and those that reached the real nonce executed.

## Fix

An idle sender reads the account and signs one payment. It signs behind open payments only from the receipt of a transfer that this process signed,
until it is idle again. That transfer was open from its signature to its receipt, so by the caller's statement no other device paid in between, and its nonce
was the account's next. An `unresolved` payment counts as searched only if its nonce was read or confirmed, which its record states.

| Rejected | Reason |
|---|---|
| Require only a successful read | A lagging endpoint proves an outdated nonce. The test's `outdated` case pays twice with it |
| Accept the receipt of a resumed payment | A restored backup holds payments that executed long ago |
| Exempt new keys | A replaced payment could then not be signed again behind them |

**Still open**, in both clients: the argument has one gap. Two devices that sign the same order at the same nonce with the same expiry make one transfer, whose receipt may be old.
That needs an endpoint that still serves the very block from which the other device computed its expiry, and no newer block seen by this one.
`TestKnownBugOldReceiptOfAnIdenticalTransferConfirmsTheNonce` shows it. A fix needs a field that makes the confirming transfer unique.

**TypeScript** holds the same state in `NonceConfirmation`. An unresolved nonce counts as its own only after an endpoint has served its whole history without it.
Its tests are `only-device.test.ts` and the turns in `wallet-faults.test.ts`.

**Cost.** A burst from idle waits for one more receipt, and an idle payment makes one read. `Start` blocks behind the first open payment.

**Tests.** `client/only_device_test.go` and `TestOnlyDevicesWithRandomTurnsNeverPayAnOrderTwice`. Three older tests opened two payments on a halted chain.
The two of nonce gaps now begin with a confirming payment, and `TestRestartResumesTheSignedTransfer` requires that nothing is signed
while the resumed payment holds its nonce, and then ends the halt.
