# An executed transfer was called invalid after a rise of `min_fee`

Independent tests of epochs and of clients' records resent the bytes of an executed transfer, as after a lost response. Producers and gateways answered `invalid_transfer`, so a client that signed again paid twice.

**Cause.** Admission let the current epoch's field checks replace `ErrNonceUsed`, and the lookup of a stale transfer verified it in the latest epoch first.

**Fix.** Verification uses `Epoch.WithoutMinFee`, and `min_fee` applies last, only at a head where the nonce is unused. Two more cases had the same cause:

- Producers raise their limit a few blocks before the boundary, while a block in flight may hold the transfer. `ExplainLowFee` answers `not_ready` while any known later block accepts the fee.
- A forwarded transfer with a low fee counted as an invalid message, so producers on two sides of a boundary ignored each other's transfers for 10 s.

`wallet submit` had the same order, and now checks a prepared payment's fee once its nonce is known to be free (`TestPreparedPaymentWithAnOldFeeIsRefusedOnlyIfItHasNotExecuted`).

A host has no accounts. It serves a list that it has for the transfer, and otherwise its message states no outcome.

**Cost.** During the lead before a fall, a fee between the two values gets 503 in place of 422.

**Tests.** `TestEveryParameterRisesAndFallsUnderLoadWithLists` and `TestLowFeeIsRefusedForGoodOnlyIfNoLaterBlockAcceptsIt`.
