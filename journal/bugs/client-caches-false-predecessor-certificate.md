# A false predecessor certificate stayed in a client's cache

**Found by** an independent test of the clients. The genesis hash does not cover that certificate, and a client without the predecessor cannot check it.

| Client | Effect | Fix |
|---|---|---|
| TypeScript | After one false answer of `getPredecessorGenesis`, the successor never opened | A failed succession check asks that source again |
| Go | A store that began on a successor refused the predecessor's genuine receipts | A receipt needs only the block that the hash names, as in TypeScript |
| Go | A download was not checked against `Config.Predecessors` | It is, so the next endpoint is asked |

**Rejected.** Deleting the cached genesis after a failure: the failure may be a real revert, and the app may have no other copy.

**Tests.** `TestFalseCertificateInTheCacheDoesNotRefuseAPredecessorsReceipt`, and "a false predecessor certificate in the cache is replaced".
