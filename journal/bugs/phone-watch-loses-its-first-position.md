# A phone's watch lost its first position

**Found by** reading the TypeScript client. Tests against mock endpoints showed both, and an independent test showed the second on a real network. The Go client saves its position first, and allows one watch of an account in a store.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| The first statement had an underpaid fee, or the app ended during its request | The watch chose a later position, and could omit the payments before it | The position was saved only with the first statement, and a block scan skipped that | It is saved before any statement is requested |
| A second tab called later and got its first answer sooner | No tab reported the payments between the two calls | The first position to be stored won | A watch without a position stores the time of the earliest call, and each one starts there |

The stored time is ignored 10 minutes after the last attempt of the watch that made that call. Otherwise a call of last month would make a watch wait for pruned blocks while one listed producer is down.
So a tab that is suspended for longer without a position counts as ended, and takes the position of a later one (`known bug: a tab that is suspended for over 10 minutes without a position takes that of a later tab`).

| Rejected | Reason |
|---|---|
| The first tab holds a lock until it has a position | A tab with failing endpoints would block the others |
| Any watch renews the stored time | The first version did. In an independent retest, a watch that waited for a producer that was down stayed blocked across restarts. That now lasts at most those 10 minutes |
| The earlier tab reports the missed payments afterwards | Updates would be out of order |

**Cost.** One small write for each attempt of a watch without a position, under `watch-start/`. It is removed with the first position.

**Tests.** `a first watch keeps its position if its first statement needs a block scan` and the three about the call of another watch in `statement.test.ts`.
