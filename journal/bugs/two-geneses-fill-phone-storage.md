# Two geneses filled a phone's storage

**Found by** an independent test of the TypeScript client. A genesis of 20,000 checkers takes 2.56 million characters, so a successor's beside it left 120,000 of 5 MiB.
With more than about 20 stored receipts, `open` or the next payment failed on every attempt.

**Cause.** The cache kept every earlier genesis, to verify that chain's receipts.

**Fix.** A write that fails with a quota or a full disk cuts the earlier geneses down to their specs, and is repeated once. The specs still link a checkpoint to the pinned chain.
The move to a successor is now stored before its genesis, so that a crash after the eviction does not need the predecessor's again.

| Rejected | Reason |
|---|---|
| Store the keys that two chains share once | A successor has new keys |
| Store compressed keys | The registry's hash covers the uncompressed ones, so each start would compute 20,000 square roots |
| Always delete the predecessor's, or after any failed write | No node serves it again, and a server with room for both would lose its old receipts' verification |

**Cost.** After an eviction, the predecessor's receipts verify only with `getPredecessorGenesis`. A full storage is recognized by its error's text.

**Tests.** `full-storage.test.ts`.
