# A watch skipped incoming payments

**Found by** independent tests of the wallet, the phone client and a merchant's work.

| Trigger | Cause | Fix |
|---|---|---|
| `wallet watch \| program` restarts with lines in the pipe | A write into the buffer counted as delivery, and a file was not synced | The position is saved after the pipe is empty or the file is synced. Each JSON line has a `position` for `--after` |
| The state directory only watches, and skips a successor | Only payments made the wallet ask for the missing genesis | A watch position does too |
| The account had a transfer on the predecessor after the position | The replay failed for good, and the error blamed the endpoints | The error names the gap, and `AllowGap` continues at the successor's first block |
| The first run starts during an outage | It said "Payments may be delayed" before it had a position | It says that it has not started, and then [reports the transfers since its call](late-first-watch.md). The first version also said so with a stored position, until its first update; `ErrWatchNotStarted` now tells them apart (`TestWatchErrorWrapsErrWatchNotStartedOnlyWithoutAPosition`) |
| `--after latest` starts during an outage | It read the account once, and exited | It starts as a first watch does |
| The output is a TCP socket, and its reader exits early | An acknowledgement counted as delivery, and no system call shows what the peer has read | Such an output needs `--after`, with which the reader owns the position |
| SIGTERM or a crash while a stalled reader's pipe is full | The write blocked, ignored the signal, and could end within a line | Whole lines are written only when they fit, and that wait has the timeout |
| A crash or a full disk cuts a line of a file | The next run appended to that line, so that the repeated payment was unreadable | A run first ends the line |

A position is a checkpoint and the count of incoming payments after it, because an account's state within a block has no proof.

**Mistakes in the first fix,** which a second independent test found. The wait for the reader ended at SIGTERM, so a clean restart repeated processed lines; it now continues.
It ignored sockets, which Node.js uses as pipes. Every position lay before its payment, so `--after` blocked once that was pruned or on a predecessor; an update's last line now has its end.
`TestOutputIsDeliveredOnlyIfItsReaderReadsItAllEvenAfterASignal` covers the first two.

A third test found that such a reader had no position before its first payment, and an outdated one after an outgoing transfer. `--after latest` and lines with only a position
supply both (`TestWatchGivesItsReaderAFirstPositionAndOneAfterAnOutgoingTransfer`). Its lead that a position's count skips payments of a reverting successor was true too (`TestPositionOfARevertedPaymentSkipsNoPaymentOfTheSuccessor`).
Its scripts use the earlier procedure.

**Why the gap needs consent.** No route proves an account at number 0, so a missed transfer of the predecessor looks exactly like one that every endpoint omits.
The independent script for that case expects the watch to continue unasked, and so still fails. Its description also accepts an error that says what to do.

**Cost.** The command waits for its reader, also with `--count`, and syncs a redirected file once for each update with a payment. A watch that writes to a TCP socket needs `--after`.

**Tests.** `TestWatchRepeatsThePaymentsThatItsReaderLeftInThePipe`, `TestWatchContinuesExactlyAfterThePositionOfALine`, `TestWatchPositionIsNotDroppedAtASkippedSuccessor`,
`TestWatchReportsAnAllowedGapAndContinues`, `TestFirstWatchRetriesTheGenesisDownload`, `TestFirstWatchPrintsThePaymentsOfAnOutageAtItsStart`,
`TestWatchAfterTheLatestBlockOutlastsAnOutageAtItsStart`, `TestWatchNeverCountsOutputOverTCPAsDelivered`, `TestWatchAppendsToAFileOnANewLine`, `TestInterruptedWriteToAStalledReaderEndsAfterAWholeLine` and `statement.test.ts`.

Later causes: [the start of a late first watch](late-first-watch.md), and [a credit that a fee burned](burned-fee-hides-credit.md).
