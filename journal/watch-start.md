# A watch starts from a checkpoint

**Problem.** Release 0.3.0 promised a first watch the payments since its call. If the first answer took over 250 ms, it derived a start backwards from the
latest state and an unproved history. [Seven corrections](late-first-watch.md) left five open causes: no endpoint has the blocks, every endpoint omits a payment,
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

**Chosen.** The store keeps the time of the first call, written before any request. A state that the first attempt gets within 2 s of it, or an empty one, becomes the position.
Otherwise the position is the account's [proved genesis state](genesis-account-proofs.md), if the proved history since then has no transfer before the call. Otherwise the watch ends
with `ErrLateStart`, and does so on every restart until someone calls `StartWatch`. Time decides only between a start and a refusal, and never which entries are reported.
So the usual first watch, of a new address, gets the payments of an outage with a proof. That of an old account gets an error.

**What remains.** Without `StartWatch`, a payment that becomes final in the up to 2 s before the first answer is not reported. 0.3.0 had 250 ms, but could go on after it. Now
a miss ends the watch of an old account, and the command's 2 s include the download of the genesis. The value was chosen, not measured. TypeScript takes the answer's arrival,
since a phone may verify it for seconds. A late start may report a payment whose block was stamped shortly before the call, or during a halt before it.

**Wrong guesses.** The first version had only the limit of 2 s. On real processes, a whole outage with a payment took less, and that payment was omitted. So any failed attempt now counts as late.

It also took a successor's genesis timestamp to follow the predecessor's last block. The test chains showed that nothing enforces it, and a successor after
clocks that were ahead is a documented repair. Both clients now take the later of the two timestamps, which also corrects `ErrRangeOnPredecessor` there.

**Tests.** `client/watch_start_test.go`, `TestFirstWatchThatEndsBeforeItHasTheGenesisOmitsNoPayment`, and the first watches in `statement.test.ts`.
