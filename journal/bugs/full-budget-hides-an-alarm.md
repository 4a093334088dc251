# A full fraud proof budget hid an alarm

A lead from reading the rule that [stops refetching deleted proofs](deleted-proofs-fetched-again.md), reproduced in a test of the gossip. A node whose `sealed_fraud_size` was full of newer proofs ignored the offer of an older one,
also if its header was final. A proof above 256 KiB is never pushed, so that node missed the alarm.

For each offer that the retention rejects, a node now looks for the header among its stored certificates, and pulls the proof if it is there. A node that lacks that certificate gets it with the alarm's evidence.

| Rejected | Reason |
|---|---|
| Pull unless the height is void | Proofs against discarded children and second seals have final heights, and would be fetched without end |
| A flag in the offer | One dishonest peer could make a node fetch every old proof without end |

The lookup is a binary search outside the loop, within the peer's upload budget, and runs only while the budget is full. A node that has the alarm fetches its proof again whenever newer ones have displaced it.
`TestOldProofAgainstAFinalHeaderIsFetchedIntoAFullBudget` and `TestFinalHeaderIsFoundAmongVoidHeightsAndMissingCertificates` show it.
