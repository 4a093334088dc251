# The capture check covered only the current pool size

**Found by** an independent test of the operator's tools.

**Symptom.** With 80 checkers and `min_committee_size` 27, `stake propose --buckets 3` passed, since the pool capped the count at 2. One more bond gave 3 buckets and a capture time of 0.0026 years. `genesis create` and `migrate sign` accepted a `min_committee_size` of 1, with which a shrinking pool is as weak.

**Cause.** The check used the parameters of one pool size, while bonds and exits change that size without an approval.

**Fix.** `odds.FindWeakestPool` tries every size from `min_committee_size` to 32,768 in floating point, and the exact computation then judges the weakest one. A proposal may still keep or improve a weak configuration. The default `min_committee_size` rises from 3/4 of the committee size until it passes: it stays 150 with 100 buckets, and is 131 in place of 100 with 150.

**Rejected.** Checking only `bucket_count × min_committee_size`: the risk is not monotonic, since a committee of 151 has the quorum of one of 150. The exact computation for every size: its time is linear in the committee size.

**Cost.** `genesis verify` refuses an existing genesis whose configuration permits a weak pool.

**Tests.** `TestWeakestPoolHasTheShortestExactCaptureTime`, `TestMinCommitteeSizeKeepsEveryPoolSizeSafe`, `TestProposalMayNotShortenTheCaptureTimeBelowTheMinimum`. The last one used to pass `min_committee_size` 1 as harmless.

**A regression.** An independent test found that `genesis verify` then refused files that the previous build had created, before it checked their members. A running chain's genesis cannot change, so that command only warns.
