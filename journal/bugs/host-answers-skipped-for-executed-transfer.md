# A host answered `skipped` for a transfer that had executed

A review had recorded this as a limit. An independent test of inclusion lists then showed it on real processes, with a transfer that was seconds old.

## How it showed

A transfer executes, every host restarts in turn, and a wallet asks a host to list that transfer. The host served the later, skipped entry as its result,
while producers served the execution. The release check exempted hosts from its rule against that.

## Cause

The index from transaction IDs to buckets was only in memory. After 8 lookups without an earlier result, a host took the absence of an answer as proof that none exists.

## Fix

Hosts follow the producers' rule. They serve a skipped result only with a proof that the transfer did not execute before:

- the sender's account after that bucket has not used the nonce; or
- another transfer has used it. The index also holds a hash of each used sender and nonce, which a host adds to its query after a skipped result.

Without either, the answer after the lookups is `pruned`. Each index entry is now written with its bucket, and the latest ones are loaded at a start.

Answering `pruned` for every used nonce would have been shorter. A transfer that lost its nonce to another would then never get the result that its list promises.

## Cost

The index has the same 6 MiB, and so covers half the time. An older execution gives `pruned`, and the wallet asks a producer or gateway.
A host writes 8 more bytes for each transfer. Buckets that version 0.2 stored have no index entry.

## Tests

`TestRestartedHostsFindWhatUsedTheNonceOfASkippedTransfer` and `TestHostAnswersPrunedIfNoHostHasTheExecution` in `checker`. The simulation's `receipts` promise
and the release check's `receipt_never_lost` now refuse such an answer from any role.
