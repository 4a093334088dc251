# A history search filled a phone's storage

**Found by** an independent test of the TypeScript client. A restored phone paid one order without `isNewKey`, the search filled its 5 MiB, and no payment completed afterwards.

**Cause.** The search stored each of the account's past transfers in its own value, with its receipt of 5 to 6 KB. Beside a genesis of 20,000 checkers about 450 fit.

**Fix.** A found transfer is stored without its receipt, sender and signature, in one of 256 values that the first byte of its name selects. The index of final records names it,
so a lost value is still `invalid_storage`. A receipt is stored only for a key that a call or the queue has. When the app repeats another key, `send` requests that receipt by ID.

| Rejected | Reason |
|---|---|
| One value for each transfer, without the receipt | Its key, checksum and encoding take 490 characters, so only 5,000 fit |
| Only a fingerprint of each reference | A repeated order could not be compared with its terms or returned as `final` once its block is pruned |
| Store nothing but the match | Every payment would read the whole history |

**Cost.** A repeated order takes one more request, for at most 10 s a call, and is `final` without a receipt if its block has been pruned since the search.

**Still open.** The size grows with the history, at about 200 characters a payment, so about 13,000 fit beside that genesis. A longer search still fills the storage, and a
`KeyValueStorage` does not tell its quota in advance. `known bug: a history that does not fit fills the storage, and then not even a new key is paid` shows it with a small quota.

**Tests.** `history-search.test.ts`.

CI's release check then found a repeated order that was `final` without a receipt while producers were paused. Its receipt had been requested once, and a failure counted as pruned.
The call now repeats the request until its timeout, unless every producer that it asks states that it has none. So a pruned order waits that long while a listed producer is down.
The test is "a repeated order waits for its receipt while the producer that retains it fails".
