# A payment from an empty account

No block takes a transfer whose sender cannot pay its fee, so it stays open and executes after any later deposit. The Go sender refuses to sign one.

The first check read the account once, for at most a second, before the call waited for its turn. An independent test found three ways past it.

| Case | Cause | Rule now |
|---|---|---|
| `wallet send` with responses that take 1.2 s | The check read the account again although the read of the nonce had just proved it empty, and proceeded at its timeout | That read counts |
| An earlier payment of the same sender takes the whole balance | The check preceded the wait for that payment | The check is part of `checkSignable`, and a low balance is read again after a wait |
| The same with `IsOnlyDevice`, where nothing waits | The check used the account's balance, without the open payments | It subtracts them |

**Rejected.** Refusing whenever the available balance is below the fee. An open payment above the balance makes that 0, but fails and leaves the funds, so a valid payment behind it would be refused.

**Still possible.** If no read succeeds, the payment is signed, since producers must not be able to stop it by withholding the balance. Another device can also empty the account after the read.

**Tests.** `client/fee_test.go`.
