# `send-batch` timed out although each block had a receipt

**Found by** an independent test of the clients, on real processes. A batch that was repeated near the end of its reservation exited with "no payment got a result" after 10 receipts in 10 blocks.

**Cause.** `SendBatch` started up to 8,000 payments before it reported the first result. There they start one at a time, so nothing reset the command's timer.

**Fix.** The callback's goroutine waits for the started payments itself.

**Tests.** `TestBatchReportsProgressWhileLaterPaymentsWaitToStart`.
