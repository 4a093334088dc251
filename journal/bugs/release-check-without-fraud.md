# CI's release check had no invalid bucket and no partition

## Found by

A review of the release check's coverage. `voided_height_has_fraud_proof` passed in every run of CI without seeing a proof, and no run recorded clients' requests during a partition.

## Cause

The checker could only signal processes and delete their directories.

## Fix

With `--chaos-program`, every producer and host runs as `bucketchain-chaos node`, and the checker sets its faults through the control interface. A round starts with four
invalid buckets and three partitions. The other faults follow in the seed's old order, so the proofs must outlast restarts and wipes.

- An `invalid_bucket` that voids no height is a violation, and so is a partition in which a node without a quorum reports no stall.
- The forgeries end at a block number. Ending them by request would let producers disagree on a block in flight.
- The control interface uses the node's API port on 127.0.0.2. Another free port could be taken while the node is down.
- A disconnected minority counts as an outage for `quorum_keeps_finality` and `quorum_keeps_lists`.

Network namespaces would partition real sockets, but need privileges that CI may lack.

## Cost

CI has one more run, which takes 70 s longer than the others and runs beside them. A first version added the faults to the run at pipeline depth 2,
which left no run of the release binary with the default parameters.

## Tests

`CHAOS=1 scripts/release-promises` voids four heights. `TestEveryPromiseFailsOnDoctoredRecord` covers a fault that voids none, and a minority's partition that halts finality.
