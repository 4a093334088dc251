# A client missed, forgot or erased a conflict

**Found by** an independent test of the clients, with two copies of a stopped devnet as the two chains.

| Trigger | Cause | Fix |
|---|---|---|
| An open client accepted receipts and paid after another process had stored a conflict | The stored record was read only before a write | Every result, and every submission, first merges the stored record |
| A running watch erased the stored conflict (Go) | The verifier compared a certificate only with its neighbors and the latest, so it did not find the stored pair again | It compares with the whole window |
| Two receipts of one number passed in two processes | The window was only in memory | `VerifyReceipt` stores its certificates, in 1,024 records (64 in TypeScript) that are indexed by number |
| A failed write of a conflict was never repeated | The alarm ended every later write | Each later call repeats it |
| An open sender returned a stored payment after another process had stored a conflict (found by a later test) | A repeated request made no read and no write | It merges the stored record too. That first deadlocked a `GetPayment` in `OnConflict`, which now runs without the lock |
| Pinning a successor erased the stored conflict, even one that continued the other branch (found by reading) | Only the latest block's number was checked | A store with a conflict moves to no successor. Its two headers do not show which of its payments survive, so the user needs a new store |

The first rule also keeps a second client on one store from returning an older balance than the first has seen.

**Limits.** Two headers prove a conflict only if their numbers are equal or adjacent, or their heights do not fit. A later receipt replaces the stored one with the same remainder.

**Cost.** One read of the store for each result. One synced write for each new block among the verified receipts.

**Tests.** `client/conflict_test.go` and `conflict.test.ts`.
