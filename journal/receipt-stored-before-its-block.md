# A crash let a Go store accept a successor that reverts its final payment

An independent record of requests under faults named this as a lead, from reading. A test with a store that loses one write reproduced it.

A sender wrote a receipt and the client's latest block concurrently. After a crash between the two, the store had a `final` payment above its latest block.
It then accepted a pinned successor that starts below that payment, and kept reporting `final` for a transfer that the successor had reverted.

The latest block is now durable before the receipt is written. The TypeScript client already used that order.

**Cost.** A sender with a store on disk waits for two writes in sequence instead of in parallel, at most once for each new block.

`TestCrashLeavesNoFinalPaymentThatAnAcceptedSuccessorReverts` shows it.
