# An account could not pay because of its history

Independent tests of both clients found several ways in which every new order ended with `ErrIncompleteHistory`.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A payment was `unresolved`, then `final`, and its block was pruned | Only a search raised the lowest unsearched nonce | The journal keeps the set of nonces whose receipts it holds, and those count as searched | `TestResolvedPaymentNeedsNoHistory` |
| A shop's history took longer to read than a call's timeout | Each search began at the newest page | The cursor is stored with the nonces that it covers, at most once a second. A timeout is reported as one | `TestUnfinishedSearchContinuesInTheNextProcess` |
| One endpoint omitted a transfer | Its cursor led all others past the gap | After a failure behind a cursor, each endpoint is read from its own first page | `TestCursorOfAnOmittingEndpointDoesNotBlockTheSearch` |

**Cost.** A search of several pages that no endpoint can complete reads each endpoint's history before it fails.

## Still open

If a payment's receipt is lost and every node then prunes its block, the device is blocked for keys that are not new, [also with `IsOnlyDevice`](only-device-pruned-nonce.md).
No client can decide that case: the account's state shows that the nonce is used, and another device may have paid the next order with it. The balance does not
decide it either, since another order can have the same amount, and a credit can make up any difference. A fix needs nodes that keep
each account's last receipts beyond the retention. `TestKnownBugPrunedUnresolvedPaymentBlocksLaterOrders` shows it.
