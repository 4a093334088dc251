# A store counted a nonce as searched without knowing what it paid

Independent tests of both clients showed three double payments: after two files of a state directory were lost or a backup was copied over a newer
one, after TypeScript's `forgetPayment`, and for an order that version 0.1 had paid from another store. Two were documented limits.

## Cause

A key is searched only among the nonces that the store lacks, and that count did not depend on the records themselves. No journal segment
referred to an earlier one, `forgetPayment` kept the nonce, and the search passed over transfers without a reference.

## Fix

| Case | Rule |
|---|---|
| Lost or mixed segments | Each segment and index record of version 3 holds a digest of all earlier segments, those of version 2 included. An index record also holds the checksum of each of its segments. A mismatch is `ErrDamagedStore` |
| A transfer without a reference | The search stores it under its recipient, amount and memo. A request with those terms is refused and names it, until the caller sets `AllowSameTerms` |
| A store of version 0.2 | Its first search covers the nonces without a stored receipt, unless every endpoint answers that it lacks them. The first version accepted one such answer while an archive was down. The second also took a lagging history for a pruned one, as an independent test showed: an endpoint must now have passed the nonce, and state that its history is truncated |
| A store that began under version 0.1 | The same. Its own payments of that time have no reference and are stored under a hash of their keys, so the sender lists those records and recognizes the transfers by ID |

The first fix left stores of version 0.1 out, because `Store` cannot list its keys and a search would have refused every recurring payment. A directory can be listed,
so `KeyLister` is an optional method. A store without it gets those refusals, which `AllowSameTerms` overrides.

A head record would also report a lost tail, for a second synced write in each step. It is not needed: such a journal is an older backup, and the
account's nonce shows what it lacks.

**TypeScript.** `forgetPayment` deletes only a final payment's receipt. A storage cannot list its keys, so a hash-chained index holds 8 bytes of each final record's name, and a
missing record or segment is `invalid_storage`. Records that version 0.2 forgot or lost are not in it, so an upgraded storage searches all its used nonces once, unless every producer lacks them.
Each producer's cursor survives a timeout, or a long pruned history would block the wallet for good. It cannot list its own transfers of 0.1, so a repeat of their terms needs
`allowSameTerms` or `isNewKey`. Its tests are `keys.test.ts`, `history-search.test.ts` and `wallet-faults.test.ts`.

**Cost.** Version 0.2 cannot read the new segments. The first open after the upgrade reads every segment, and every payment record of version 0.1. A sender keeps 8 more bytes in memory for each segment.

**Tests.** `TestLostSegmentsNeverPayAnOrderAgain`, `TestBackupOverAnotherStoreNeverPaysAnOrderAgain`, `TestTransferWithoutAReferenceStopsARequestWithItsTerms`,
`TestVersion2StoreSearchesTheNoncesThatItPassed`, `client/migration_test.go` and `TestCopiedRestoredAndPartlyLostStoresNeverPayAnOrderTwice`.
