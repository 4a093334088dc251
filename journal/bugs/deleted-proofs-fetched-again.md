# Deleted fraud proofs were fetched again without end

An independent test of the operator's tools lowered a host's `sealed_fraud_size` below the size of the 16 proofs that its peers offer. The host then downloaded, verified and synced
old proofs for as long as it ran, and each displaced a newer one. Only listings checked the retention, and notices did not.

A node now pulls an offered proof only if it fits beside the stored ones that are at least as new, or concerns the latest final height or a later one. The second condition keeps proofs
with invented future heights from displacing the one that a void needs. A proof that is pushed, submitted or found locally is always stored, and [one against a final header](full-budget-hides-an-alarm.md) is always pulled.

| Rejected | Reason |
|---|---|
| The listings' rule, "newer than any stored proof" | With different sizes, a small old proof that fits makes the deleted large ones count as newer, and the loop continues |
| Delete the lowest height first | Proofs with invented future heights would stay for good |
| Remember the deleted keys | A restart forgets them, and the old proofs then displace the newest once |

The check reads the index of a full store once for each offer. `TestDeletedProofsAreNotFetchedAgain` shows it.
