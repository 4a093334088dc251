# An upgraded phone needed its whole history

**Found by** an independent test of the search that follows an upgrade, on real processes. A phone that had forgotten nothing under release 0.2.0 could not pay without `isNewKey`
while producers censored it, or while its old payments were pruned and one producer was down.

**Cause.** The first version of that search covered every used nonce, because a `KeyValueStorage` could not list its records.

**Fix.** The wallet lists its records through `getAllKeys`, which AsyncStorage has, or the keys of `localStorage`, and searches only the nonces without one. That also
recognizes its own transfers of release 0.1. The same test showed in Go that a lagging history passed as pruned, so a producer now counts as having pruned a nonce only if it proves a later one and says that its history is truncated.

**Still open.** A nonce without a record may be a forgotten payment or a reservation, and only the history tells which. Paying without it brings back the double payment, so the wallet
refuses keys that are not new. That includes every nonce of a storage that cannot list its keys, such as that test's.
`known bug: an upgraded storage that lacks a record pays only new keys while a producer withholds its history` shows it.

**Cost.** The first payment after the upgrade reads every record. A search of an upgraded storage makes one more request to each producer that it tries.

**Tests.** `history-search.test.ts`.
