# An only device took another device's pruned nonce for its own

**Found by** a review of the fix in [only-device-assumed-nonce.md](only-device-assumed-nonce.md), and shown by an expected-failure test in each client. A lagging endpoint gave an idle
sender with a true `IsOnlyDevice` the nonce with which another device had paid an order. Every endpoint pruned that nonce before the sender read it, and the sender then paid the order again.

## Cause

The pruned nonce of an `unresolved` payment counted as the sender's own if a read had preceded the signature. A read proves no current nonce. The sender sees the same
in two cases: its own transfer executed and was pruned, or its read was outdated and another device's transfer was pruned. It must pay in both or refuse in both.

## Fix

It refuses in both, as without `IsOnlyDevice`. A nonce counts as the sender's own only if this process signed it while the nonce was confirmed.
That fact is no longer stored: after a backup, the transfer may expire and leave its nonce to another order, which the restored store would pay again.
In TypeScript any expiry at first dropped all confirmed nonces, as an independent test showed. It now drops only the higher ones.
Another independent test showed two needless refusals in Go. A repeat of an `unresolved` key after a restart counted its nonce as unconfirmed again; it now keeps what the store had concluded.
And nonces that were signed after an earlier loss, with no search between, were never passed. `only_device_pruning_test.go` has both cases.

| Rejected | Reason |
|---|---|
| A confirmation before every idle payment | It doubles the fee and the latency, and only moves the problem: the confirmation's own receipt can be lost, at a nonce from the same read |
| A confirmation that pays a random address, so that the state proves it for good | Safe and never blocked, but each idle payment would burn money, add an account to the state, and take twice the fee and the latency |
| Trust a read whose block is recent on the local clock | Another device may have paid in those seconds. Waiting for a block later than the call adds a block to each payment, and a clock that is behind still pays twice |
| A skipped transfer through checkers before every idle payment | It takes about 5 blocks, and every phone would need an inclusion list for each payment |
| Each device starts its turn with a transfer that pays no order | A restored backup does not know that it starts a turn, and devices without the option do not follow the rule |
| Compare the balance with the payment's cost | Another order can have the same amount, and a credit can make up any difference |

**Cost.** Availability. If a receipt is lost and every endpoint prunes its block, or a successor genesis follows, an only device refuses keys that are not new, as every other device does
([account-blocked-by-history.md](account-blocked-by-history.md#still-open)). Version 0.2 paid them. With the default settings that takes 24 hours offline and no gateway among the endpoints.
A device that really is alone with its orders can set `IsNewKey` on all of them, and is never refused. One that shares orders with another device is the one that could pay twice.

**Tests.** `TestOnlyDeviceDoesNotTakeAPrunedNonceForItsOwnAfterAnOutdatedRead`, and in TypeScript `the pruned nonce of another device is not counted as own after an outdated read` and
`a confirmed nonce counts as own only in the process that confirmed it`. Two older tests required the payment that is now refused: they are now
`TestUnresolvedPaymentOfAnOnlyDeviceBlocksOthersUnlessThisProcessConfirmedItsNonce` and `on a successor chain, old keys do not pay again, and only an unused nonce counts as expired`,
and require the refusal and a payment with `IsNewKey`.
