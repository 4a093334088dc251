# A late first watch omitted payments

**Found by** independent tests of payments and two independent reviews, on real processes. The last two rows came from reading.
An independent test of the clients showed the second row.

A watch without a position starts at the block that was the latest at its call. If its first answer comes late, it must find that block afterwards.

| Trigger | Cause |
|---|---|
| The endpoint was a new gateway | A history that began within the searched range was discarded |
| The payment preceded that gateway's history | The watch ignored `first_number`, and said nothing. Its first position had the balance at that number under an earlier one, so no full history continued it |
| The local clock was ahead, or [corrected meanwhile](phone-watch-clock-correction.md) | The call's time came from that clock |
| The watch started in a halt | It waited for a new block, and skipped the delayed ones |
| A block was sealed before the call, and became final before the first answer | Blocks were selected by their own timestamp, which precedes their finality by any time |
| The endpoint with the longer history failed at that moment | The longest answer won, however short |
| A Go process was suspended | Monotonic time may stop then |

**Failed attempts.** The first, third and fourth each got a correction of its own: use the local clock if it agrees with the chain or the chain has halted, and wait for a block to decide which. They are gone.
An earlier note held the fifth to be unfixable, since the chain does not record when a block became final. It does record a bound.

**Fix,** in both clients. The rule uses no absolute local time, and errs only toward the past:

- On the chain's clock, the call was not before the first answer's timestamp minus the elapsed time. That is the longer of the monotonic and the wall-clock time.
- Block n + pipeline depth names the certificate of n, so n was final at that block's timestamp. A transfer is omitted only if that timestamp precedes the call,
  and the blocks after it, at one an interval, span the elapsed time. The first version lacked the count. An independent retest made timestamps jump with one producer's clock, and lost a payment.
- A history counts as whole if the same test passes for the last block that it lacks. Otherwise the watch waits while another endpoint fails, or while the history grows within 2 s, as a new archive's does.
  After that no endpoint can show those payments, so it reports the gap and starts. Waiting longer would stop for good a watch that starts together with its `--from-snapshot` gateway.

**Cost.** A late first watch can report payments from before its call: those of the pipeline depth in blocks, plus any time during its wait in which the chain made no blocks, plus any forward step of the clock.
Release 0.2.0 promised only a start at the latest block. It verifies about one more certificate. A first watch on a new gateway waits for a listed endpoint that is down, until it is restarted.
Every endpoint is asked in turn, with its own request timeouts, so each silent one costs up to 10 s in Go and 5 s in TypeScript. The first version also retried them, and waited 54 s for two faulty ones in that retest.
Three attempts with a shared deadline after the first whole history each lost payments to an omitting endpoint in a further retest. With 2 s, its empty answer cancelled an honest one that was 2.5 s away.
With one request timeout, silent endpoints used that up before an honest one was asked. With all asked at once, seven honest ones shared a slow link and all missed it. The deadline is gone.
TypeScript verifies only the transfers up to its first answer, or each read of a busy account would be longer than the one before.
An answer within 250 ms still starts at its own block.

**Still open.** Payments in blocks that no endpoint has are omitted, with that report (`TestKnownBugFirstWatchPassesBlocksThatNoEndpointHas`). No state of the account at the call exists that could show whether there were any.
For the same reason, a payment that every endpoint omits which answers in that time is not reported (`TestKnownBugLateFirstWatchPassesAPaymentThatEveryEndpointOmits`).
Reading every block of the wait would settle that while the endpoints have them. That is untried; it would download up to 5,000 transfers for each second of the wait.
A Go watch that ends before it has a position skips the payments since its call, and each silent endpoint prolongs that time by 10 s. An independent retest measured over 30 s with four, without any report. A first version reported only timeouts, and a retest with slow endpoints got 28 s without a report. `OnError` now reports the elapsed time between two endpoints, which is no fix
(`TestKnownBugFirstWatchThatEndsWhileAnEndpointIsSilentSkipsPayments`). Storing the call's time, as [the phone does](phone-watch-loses-its-first-position.md), is untried there.
The balances before an underpaid fee have [their own file](late-first-watch-invents-a-balance.md).

**Tests.** `TestLateFirstWatchReportsTheBlocksThatWereInFlightAtItsCall`, `TestLateFirstWatchCountsTheTimeOfASuspension`, `TestLateFirstWatchTakesATruncatedHistoryOnlyIfNoEndpointFails`,
`TestLateFirstWatchOmitsNoPaymentAfterAJumpOfTheTimestamps`, `TestLateFirstWatchLeavesASilentEndpointOnceItHasAWholeHistory`,
`TestLateFirstWatchAsksEveryEndpointInTurnDespiteSlowOnes`, `TestLateFirstWatchWaitsForAHistoryThatGrows`, `TestLateFirstWatchWaitsForASlowEndpointDespiteAnOmittingOne`, `TestFirstWatchInAHaltReportsTheDelayedPayment`, and the first watches in `statement.test.ts`. Two older tests expected no report of a payment in the last block before the call, which looks exactly like one in flight.
One more block now follows that payment.
