# A watch starts from a checkpoint

**Problem.** Release 0.3.0 promised a first watch the payments since its call. If the first answer took over 250 ms, it derived a start backwards from the
latest state and an unproved history. [Seven corrections](bugs/late-first-watch.md) left five open causes: no endpoint has the blocks, every endpoint omits a payment,
an underpaid fee hides the earlier balance, a Go watch restarts before it has a position, and a suspended tab takes a later tab's position.
All five have one root: no proved state of the account at the call exists.

**Rule.** Every position is a proved state, and the promise begins there. `StartWatch` stores one and returns it, so a merchant who waits for it before handing out
the address depends on no timing. The remaining question was a `WatchPayments` that finds no position, as in every program written for 0.3.0.

| Option | Why not |
|---|---|
| Start at the first answer, and warn | A payment during an outage is lost, and a program that ignores `OnError` never learns of it. Release 0.3.0 reported that payment |
| Fail without a position | The simplest, but it breaks every documented program on a healthy network, where nobody gains |
| Fail at the first endpoint error | A slow answer is no error. A supervisor's restart would also start at a later block without any |
| Always start at the genesis | It never omits, but reports old payments as new, and waits for ever if they are pruned |
| Prove the history from the genesis, and drop the entries before the call | A jump of the timestamps or a wrong clock then omits a payment again. That was the third and fifth correction |
| Accept only a block whose timestamp precedes the call | Exact for a right clock, but a clock that is behind refuses every start |

**Chosen.** The store keeps the time of the first call, written before any request. An empty state becomes the position, and so does one that the first attempt gets within 2 s, after the blocks since the call are undone.
Otherwise the position is the account's [proved genesis state](genesis-account-proofs.md), if the proved history since then has no transfer before the call. Otherwise the watch ends
with `ErrLateStart`, and does so on every restart until someone calls `StartWatch`. There, time decides only between a start and a refusal.
So the usual first watch, of a new address, gets the payments of an outage with a proof. That of an old account gets an error.

**The time before a timely answer.** The first version took that answer as the position, and so omitted a payment that became final during the request, silently and for up to 2 s (0.3.0: 250 ms).
A payment that is sent after the call is in a block that was built after it. So the watch downloads the blocks stamped since the call, whole and by their hashes, and undoes the account's transfers.
Usually there is none, since an answer is faster than a block's finality. If a block is unavailable or has an underpaid fee, the rule for a late start applies.

| Option for finding the last block before the call | Result |
|---|---|
| The account's history in place of whole blocks | Less data, but one endpoint could omit the payment, since no earlier state is proved |
| No local clock: go back by the request's duration, in timestamps and in blocks | Never omits, but always includes the latest block. A till that runs `--after latest --count 1` for each order would take the previous order's payment |
| The local clock alone | Exact if it is right. One that is an hour behind downloads an hour, and one that is ahead undoes nothing |
| The local clock, bounded by the second rule, which also replaces it if a current block looks old (chosen) | Exact for a right clock. A clock that is far off adds earlier payments. One that is ahead by under half the halt timeout can still miss one, which is a stated assumption |

**What remains.** 0.3.0 could go on after a slow first answer. Now
a miss ends the watch of an old account, and the command's 2 s include the download of the genesis. The value was chosen, not measured. TypeScript takes the answer's arrival,
since a phone may verify it for seconds. A late start may report a payment whose block was stamped shortly before the call, or during a halt before it.

**Wrong guesses.** The first version had only the limit of 2 s. On real processes, a whole outage with a payment took less, and that payment was omitted. So any failed attempt now counts as late.

It also took a successor's genesis timestamp to follow the predecessor's last block. The test chains showed that nothing enforces it, and a successor after
clocks that were ahead is a documented repair. Both clients now take the later of the two timestamps, which also corrects `ErrRangeOnPredecessor` there.

**Tests.** `client/watch_start_test.go`, `TestFirstWatchThatEndsBeforeItHasTheGenesisOmitsNoPayment`, and the first watches in `statement.test.ts`.

## The rules in detail

A watch without any position stores the time of its call, or `StartTime`, which a restart keeps. `IsRetry` counts a failed `Open` as an attempt. `IgnoreStoredPosition` makes it such a watch, and stores nothing. The first matching row applies:

| Case | First position |
|---|---|
| The account is empty | Its latest state |
| The first attempt gets the account's state within 2 s of that time, and the endpoints serve the blocks stamped since then | The state before those blocks. A [wrong clock](../docs/guarantees.md#freshness) can add the payments of the last blocks before that time |
| The endpoints prove that the account had no transfer between the genesis and that time | The genesis, so the payments of an outage are reported, and perhaps those of the last blocks before it |
| Otherwise | None. The watch ends with `ErrLateStart`. `StartWatch` then starts at the latest block, and a statement has the earlier payments |
