# The phone's queue lost payments, and made cancelled ones

**Found by** an independent test of the TypeScript client on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A connection that was lost during the history search deleted every queued payment | `incomplete_history` and `excessive_fee` counted as refusals, although a failed read causes both | Only `insufficient_funds` from a verified balance, or terms that the chain rules out, remove a payment. A repeated `send` checks the stored terms and not its own |
| A successor with a higher `min_fee` deleted the payments without a `fee` | The queue stored the default fee as if the app had named it | `isFeeNamed` is stored, and an unnamed fee follows `min_fee`. Entries of storage version 2 count as unnamed |
| `cancelPayment` returned true, and a running `send` stored and paid the key | The call took a key that had left the queue for a new one | The state counts cancellations and keeps their last 1,280 references. A call skips the keys that were cancelled after it began |
| `sendBatch` called paid rows `unsent` | Rows that no worker reached were never read from the storage | They are read from it |

Storing each new payment as queued before the first request would also close the cancellation's window. It was not built: it adds a write to
each payment, misses the later groups of a batch, and fixes the `firstNonce` of an `isNewKey` request before the account is read.

**Cost.** Storage version 3, which release 0.2.0 cannot read. A repeated `send` of a queued payment that the balance does not cover resolves as `unsent`
and no longer throws. A payment whose history no node serves stays queued until the app cancels it.
With the other wallet fixes of this release, a batch of 10,000 took 35 and 36 s on two busy cores, against 28 and 30 s for release 0.2.0 in alternating runs.

**Tests.** `sdk/typescript/test/queue.test.ts`, and the storage of release 0.2.0 in `storage.test.ts`.
