# Large deposits exceeded two message limits

**Found by** an independent test of the core. A client without an account submitted 2,000 deposits with long memos. The producers then closed their connections every second, and made 8 blocks in 30 s.

**Cause.** A batch of 1,500 forwarded transfers fitted 1 MiB with the 420 bytes of version 2, and a deposit has up to 708. The receiver closed the connection, and each reconnection resent the batch.
By reading, a fraud proof with a full payload and the most listed deposits exceeded its 6 MiB too, so it could not have spread. The test of that limit used plain transfers.

**Fix.** `wire.MaxForwardedCount` derives from the largest transfer. `protocol.MaxFraudProofSize`, 8 MiB, bounds a proof in the mesh, in gossip and over HTTP.

**Tests.** `TestFullBatchOfTheLargestTransfersDecodes` and `TestLargestListsAndCertificateFitInAFraudProof`.
