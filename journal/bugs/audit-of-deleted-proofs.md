# The audit accused hosts that had deleted a fraud proof

An independent test of the operator's tools let the hosts' `sealed_fraud_size` delete old proofs. `audit` then reported `voided_height_has_fraud_proof` as violated, because it required a host to serve each proof now.

A host whose proofs are all newer may have deleted one. For such a height any node's proof counts, and without one the audit is incomplete.
The cost is that a missing proof for a chain's first void makes the audit incomplete, not failed, once a later void has one. `TestProofThatHostsMayHaveDeletedIsNoViolation` shows it.
