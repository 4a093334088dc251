# An upgraded store counted an unresolved payment's nonce as its own

**Found by** an independent test of the clients, on real processes, in 2 of 2 runs. Under release 0.2.0, a Go sender with `IsOnlyDevice` got an `unresolved` payment at the pruned nonce with which
another device had paid an order. After the upgrade it paid that order again.

**Cause.** That release [kept such a nonce as recorded](only-device-pruned-nonce.md). The migration copied the bound to `Passed`, whose nonces count as searched once they are pruned.

**Fix.** The migration ends `Passed` at the lowest nonce of an `unresolved` payment whose receipt the store lacks. See [the invariant](repeated-unresolved-key-pays-twice.md#the-invariant).

**Cost.** Such a store needs an archive, or `IsNewKey`, as [any store with a pruned unresolved payment](account-blocked-by-history.md#still-open) does. A store of 0.2.0 that lacks a receipt reads its segments once more at the upgrade.
A store that comes directly from 0.1 is unchanged: that release passed other devices' nonces without reading them, so no record tells which ones.

**Test.** `TestUpgradeDoesNotPassTheNonceOfAnUnresolvedPayment`.
