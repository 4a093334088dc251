# A crash let a Go store accept a successor that reverts its final payment

An independent record of requests under faults named this as a lead, from reading. A test with a store that loses one write reproduced it.

A sender wrote a receipt and the client's latest block concurrently. After a crash between the two, the store had a `final` payment above its latest block.
It then accepted a pinned successor that starts below that payment, and kept reporting `final` for a transfer that the successor had reverted.

The latest block is now durable before the receipt is written. The TypeScript client already used that order.

**Cost.** A sender with a store on disk waits for two writes in sequence instead of in parallel, at most once for each new block. `BenchmarkBusySender` had a median p99 of 1,825 ms before and 1,840 ms after, in three alternating runs with overlapping ranges.

`TestCrashLeavesNoFinalPaymentThatAnAcceptedSuccessorReverts` shows it.
An independent retest with 108 kills and disk errors left no receipt above the latest block, against 3 before.

**Still open.** A store that an earlier build left in that state accepts such a successor, unless it has read the predecessor again (`TestKnownBugStoreWithAReceiptAboveItsLatestBlockAcceptsARevertingSuccessor`).
The client checks a successor when it opens, before any sender's journal is read, and a `Store` need not list its senders. Checking each receipt when it is loaded is untried.
