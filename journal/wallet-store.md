# The Go client's store and idempotency across devices

**Problems.** Version 1 had no checksum: a changed `chain_id` made a pending payment `expired`, and a raised `next_nonce` blocked
every later payment. Each step also rewrote and synced all open payments, which was reported as a p99 of 49 to 63 s at 200 a second.

| Option | Verdict |
|---|---|
| One file for each payment, written concurrently | Not built: 4 syncs for each payment |
| bbolt | Not built: its pages have no checksums, so a damaged key or page reads as "never paid", and a damaged meta page rolls back silently |
| Pebble | Not built: it drops a damaged end of its log silently, and is a large dependency for a light client |
| Checksummed segments that are written once, on the existing `Store` | Chosen. Applications' own stores keep working, and no write is ever torn |

The cost is an index in memory of about 50 bytes for each payment ever made. Index records bound what a start reads: after a batch
of 20,000, a `wallet send` of a known ID took 0.33 s. Closed version 1 payments stay in their files, because a `Store` cannot list keys.
Their signatures and proofs are verified in place of a checksum. The idempotency key of an open version 1 payment cannot be verified.

Receipt p99 in ms for one sender at 2,000/s on a default devnet:

| Version | Machine | 1 s blocks | `bench` | 100 ms blocks | `bench` |
|---|---|---|---|---|---|
| Group commits, one request for each commit, 10 s | Busy cores | 1,210 | 1,073 | 175 | 145 |
| The same, 6 s | Busy cores | 1,136 | 1,092 | | |
| At least 3 ms between writes, 30 s | Reserved cores | 1,110 | 1,065 | 151 | 141 |

The rows differ in machine load too, so they do not isolate the 3 ms. It was added because file writes took 32% of the CPU time.
Group commits and shared requests were not timed apart. Showing a receipt before it is durable would save 20 to 30 ms at 1 s blocks
(the measured write), and was not needed.

**Finding an order on the chain.** A search for each payment would cost a request and prove nothing. The store instead keeps the lowest
nonce that it has neither signed nor read, and searches only when the account's nonce is higher. Consecutive nonces prove the search
complete. Without that history the wallet refuses, because paying would let a pruning or censoring producer cause a double payment.
`IsNewKey` keeps censorship from blocking a restored wallet's new orders.

**Wrong guesses.** The fault scenarios' wallets numbered their keys from 0 in each new store. `censor` then hung, because its second
treasury wallet was refused for reusing a key. Applications with counters have the same problem, so the changelog names it.
The first version also stored a search's progress only with the next signature, so a wallet that merely retried an order needed the
same history again later.

**A cached nonce paid an order twice.** The docs said that two devices had to pay "at the same moment". The window was 2 minutes: an idle
TypeScript wallet signed a batch, or concurrent payments, from its cached nonce n. If another device had paid one of the orders at n, the first
transfer was replaced and the order executed again at n + 1. The Go sender read the nonce first, but gave up on the read and the history after 600 ms.
Using an old nonce only for a single payment narrowed the window to about 2 s. [Reservations](wallet-reservations.md) replaced that and closed it.
