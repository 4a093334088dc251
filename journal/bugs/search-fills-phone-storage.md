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

**Cost.** A repeated order takes one more request, and is `final` without a receipt if its block has been pruned since the search.

**A longer history.** At about 200 characters a payment, 13,000 still filled the storage, as an expected-failure test showed. A `KeyValueStorage` does not state its quota,
so the wallet writes and removes a temporary value before it stores a page: 1,024 characters for each transfer of the page, and 256 for each nonce that it lacks, at most 512 Ki. Once that fails, the process keeps further transfers in memory.
The stored state does not count their nonces as searched, so another tab or the next process reads them again. Each process removes a temporary value that a crash has left.

| Rejected | Reason |
|---|---|
| Evict the imported transfers when a write fails | They may be pruned by then, and a storage that own receipts had filled would refuse orders for good |
| A fixed limit of imported transfers | A server with room for all would lose pruned ones at each restart |
| A fixed free size, or one that follows the account's nonce | The first version had the latter. An independent test showed that a nearly full storage then did not keep one payment of a second device, and refused orders once that was pruned |
| Keep only in memory which nonces were not stored | The same test paid an order that release 0.2.0 had forgotten again: the next process took its nonce for one that was pruned before the upgrade. The state now has the lowest such nonce |

The first version skipped a transfer whose record was stored but not indexed, so the next process paid a padded key of release 0.2.0 again. A review found that.
It also left a failed order in its partition when the executed retry stayed in memory, so the order was `failed` again after a restart. An independent test showed that. The retry now replaces that record.

That costs one more write for each page with another device's transfers. A history of about 12,000 is stored whole beside that genesis. Of a longer one, each start searches the rest again, which needs an archive once it is pruned.

Single imports can still take a storage down to about 1.3 KB free. A reserve would gain little: an import takes about 200 characters, and each own payment keeps 500 for good.
`send` then throws the storage's error, and each order is paid once when there is space again, as the test `small imports that fill a storage` shows.

**Tests.** `history-search.test.ts` and `long-history.test.ts`.

CI's release check then found a repeated order that was `final` without a receipt while producers were paused. Its receipt had been requested once, and a failure counted as pruned.
The call now repeats the request until its timeout, unless every producer that it asks states that it has none. So a pruned order waits that long while a listed producer is down.
The test is "a repeated order waits for its receipt while the producer that retains it fails".
If the timeout ends first, the payment is `final` without a receipt, and the next call has it. That is the likely cause of 97 such results with timeouts of 5 s under faults, against none with 15 s.
The test is "a repeated order whose receipt request times out is final without it".
