# A fetched genesis was stored unverified and incomplete

Independent tests of a gateway and of a leaf's documented setup found this on real processes. The genesis hash covers neither the predecessor's
certificate nor the proofs of possession.

| How it showed | Fix |
|---|---|
| A gateway stored a successor genesis from which an upstream had removed the certificate. Wallets could never move to the successor through it | The certificate must have the header that the spec names. A stored file that fails this is fetched again at the next start |
| `genesis verify` failed on every fetched genesis, because no route served the proofs | `/v1/genesis?format=json` serves them, and a node verifies them before it stores the file |

A node that fetched its genesis with release 0.2.0 has no proofs to serve. Its copy is accepted only if no other upstream has a complete one,
and `genesis verify` says what such a file lacks.

## Cost

A node keeps the proofs in memory, 96 bytes for each checker. Verifying them at a first start takes as long as `genesis verify`:
38 core-seconds for 20,000 checkers, in one run on a shared machine.

## Limit

Only the predecessor's genesis verifies the certificate's signatures, and a gateway does not have it. One dishonest upstream of N therefore had a chance of 1 in N to
supply false ones. A node now waits for two upstreams to agree on a successor's certificate, until no download has advanced for 5 s, and warns if they differ or only one of several has answered (`TestTwoUpstreamsOutvoteAFalsePredecessorCertificate`).
That costs a second download. An only upstream, or two that collude, can still do it. Four complete fixes were rejected:

- A hash that covers the signatures needs a new version of the spec, which no released wallet opens, and leaves existing successors as they are.
- The predecessor's genesis inside the successor's file must stay optional for those successors, so the dishonest upstream would omit it.
- Fetching the predecessor's genesis by its chain ID, which the spec names, needs a node that serves it. A successor's nodes do not have it, and an upstream of 0.2.0 has no such route, so the dishonest upstream would pose as one.
- Wallets that ignore the signatures would accept a successor of a block that was never final.

No wallet accepts such a certificate, but one that knows the predecessor cannot move through that gateway
until its operator replaces `genesis.json` with the assembler's file.

## Tests

`TestFieldsOutsideTheGenesisHashAreVerified`, `TestGenesisWithoutProofsIsOnlyAFallback`, `TestStoredGenesisWithoutItsPredecessorCertificateIsReplaced` and
`TestFetchedGenesisPassesVerification`. `TestKnownBugPredecessorCertificateWithAFalseSignatureIsAccepted` shows the limit.

A later independent test found that this verification was silent and deferred SIGTERM, for 24 s with 20,000 checkers on 2 cores. It now logs a line and ends with its context
(`TestVerificationOfAFetchedGenesisIsLoggedAndCanBeInterrupted`).
