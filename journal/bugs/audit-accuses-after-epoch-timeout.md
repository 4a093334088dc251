# The audit accused honest nodes when the epoch proofs were slow

**Found by** an independent test of the operator's tools.

**Symptom.** On a link of 128 kbit/s, `audit` reported 10 invalid certificates, and `audit --follow` stored `invalid_answer` against honest endpoints.

**Cause.** 16 concurrent downloads of one page shared 4 s. After the timeout, the verification error of the stale chain counted as a verdict, and was cached for every node that served the same bytes.

**Fix.** An honest node has the epoch of every value that it serves. So a failure accuses a node only once that node has supplied all of its epochs; otherwise it is missing data, and `audit` also tries the producers. Two downloads run at a time, each with 30 s that restart after progress. Failures are not cached.

**Rejected.** Excusing only `ErrUnknownEpoch`: a list of a later pool fails with a plain signature error. Trusting any complete answer: a lagging node has the shortest one.

**Cost.** A node that serves an invalid list, proof or evidence and withholds its epochs makes the audit incomplete in place of being named.

**Tests.** `TestFailedEpochDownloadIsMissingData`, `TestFollowDoesNotBlameAnEndpointForAFailedEpochDownload`, `TestCertificateOfAnEpochThatItsNodeCannotProveIsAViolation`.
