# Wallets took `min_fee` and the block interval from the wrong epoch

**Found by** an independent test of the clients. The expiry after a rise of over tenfold was a documented limit.

| Symptom | Cause | Fix |
|---|---|---|
| The current `min_fee`, if named, was refused as too low or too high | The stored epoch decided, before any read | A refusal of a fee follows a read of the latest block |
| Around a change of the interval, a Go sender signed expired transfers | It counted blocks with the interval of the latest known epoch, which had not begun or had ended | `countBlocks` takes each block's own epoch, for estimates, expiries, reservations and deadlines. Timeouts follow the next block's epoch |
| Payments in flight at a large rise of `min_fee` expired | A wallet fetched an epoch only once it had begun, and followed the going fee only tenfold | A wallet whose latest block has `next_epoch_hash` fetches that epoch before it signs. A default fee is valid in both epochs, and a named one is judged by the next block's |
| A phone dropped a payment that it had signed offline before a rise | `invalid_transfer` counted as a sign that a node had received it in time | That refusal does not count, so the payment is signed again |
| A queued payment paid its old default fee after a restart | The need for the going fee was not stored | It follows from the stored terms |

A proof of the account is reused for at most half a grace period, and an announcement precedes its epoch by a whole one. So no boundary passes between a proof without an announcement and a signature.

**Rejected.** Signing again after `expired` would hide a wrong estimate, and would not help a deadline or a reservation.

**Cost.** The first payment after an announcement makes one more read and fetches the epoch, which the wallet would fetch later anyway. If no endpoint serves it, each payment waits about 2 s more and goes on.
A transfer that was signed before the announcement and is still undelivered at the boundary expires, since nothing can change its fee.

**Tests.** `client/parameter_change_test.go` and `sdk/typescript/test/parameter-changes.test.ts`.
