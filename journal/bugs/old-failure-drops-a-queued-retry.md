# An older failure removes a phone's queued retry

**Found by** an independent test of the clients, on real processes. Another device's payment of an order had failed. An offline phone queued the order with `allowRetry`, and restarted online.
`resumePayments` signed nothing, and returned that older failure. No money moves, and a repeat of the request pays the order once.

**Cause.** The queue does not store `allowRetry`. A history search removes each queued payment whose key it finds, also in a failed transfer that the storage did not have when the retry was queued.

**Still open.** A fix needs that flag in the stored queue, which is a new storage version.

| Rejected | Reason |
|---|---|
| Keep every queued payment after a failed import | A request without `allowRetry` would sign a second transfer after a failure, which the app has not asked for |
| A separate value with the retried keys | It cannot be written atomically with the queue, and a stale one has the same effect |

**Test.** `known bug: a queued retry ends as the older failure of another device`.
