# A true `IsOnlyDevice` paid orders twice

Independent tests of both clients found this on real processes. An active and a standby server took turns, or one restarted from a backup
over a slow link. On a replay of the orders, up to all of those that the other store had paid executed again, and every call succeeded.

## Cause

A sender reused its nonce for 2 minutes, or took the stored one after a failed read, and searched the history only up to it. That is safe for one
payment, whose outdated nonce cannot execute. `IsOnlyDevice` signed any number behind it, and those that reached the real nonce executed.

## Fix

An idle sender reads the account and signs one transfer at a time. It signs behind open payments only from the receipt of a *unique* transfer until it is
idle again. That is a payment with `IsNewKey`, or a confirmation: a transfer to the own account with a random reference, which the sender makes from the fourth payment on.
No other store can have signed it, so it executed after its signature. It was open until its receipt, so by the caller's statement no other device paid in between,
and its nonce was the account's next.

The nonce of an `unresolved` payment is searched like any other. When no endpoint has it, it counts as the sender's own only if this process had confirmed it:
see [only-device-pruned-nonce.md](only-device-pruned-nonce.md).

| Rejected | Reason |
|---|---|
| Require only a successful read | A lagging endpoint proves an outdated nonce. The test's `outdated` case pays twice with it |
| Accept the receipt of a resumed payment | A restored backup holds payments that executed long ago |
| Exempt new keys | A replaced payment could then not be signed again behind them |
| Accept the receipt of any payment that this process signed | The first fix did. Two stores that sign one order with the same nonce and expiry make one transfer, whose receipt may be old |
| Make each payment unique at no fee | An ID omits the signature, the expiry has a few free bits, and a salt in the memo would fail the checks of released merchants |
| Prove freshness by a skipped transfer through checkers | It takes about 5 blocks and a list for each burst |
| Count an `unresolved` nonce as searched after any read | The first fix did. An outdated read and an outage of the history then hid another device's order at that nonce |

**TypeScript** holds the same state in `NonceConfirmation`. Its tests are `only-device.test.ts` and the turns in `wallet-faults.test.ts`.

**Cost.** A burst of 4 or more from idle costs one fee and waits for one more receipt, or up to 4 if its calls come one by one. A program that starts payments
one by one must fund that fee. A batch without funds for it is paid one at a time. An idle payment makes one read.

**Tests.** `client/only_device_test.go` and `TestOnlyDevicesWithRandomTurnsNeverPayAnOrderTwice`. Three older tests opened two payments on a halted chain.
The two of nonce gaps now begin with a confirming payment that has `IsNewKey`, and `TestRestartResumesTheSignedTransfer` requires that nothing is signed
while the resumed payment holds its nonce, and then ends the halt.
