# The successor after an invalid final block was refused

An independent test of the operator's tools followed "Leaving without the producers" after an alarm. If any host had stored the invalid block's certificate before the proof arrived,
its stop statement made `genesis successor` report a revert, whatever the flags. The check knew no fraud proofs.

The operator's `--predecessor-data` now supplies the certificate of its alarm with the fraud proof against it, and both are verified again. If that block is the child of the successor's start,
its certificate and those of its known descendants no longer refuse the successor, and `--accept-revert-risk` is required. A proof alone is not enough: producers can seal an invalid block at any height,
and its void must not excuse the revert of the valid block that followed.

The first version excused every later certificate. An independent retest then reverted the valid branch of a fork with it.
`TestOnlyAnInvalidFinalChildOfTheStartMayBeReverted` shows the rule.

## Operators without the alarm

That retest also showed that a node which was down during the alarm, or a new member, still refused those statements, because it had no proof. And a statement two blocks after the invalid one was refused everywhere, unless another had the block between them.

- `genesis successor` writes the certificate and the proof to `invalid-block.json`. `genesis verify` and `audit` verify that file if it is beside the genesis, so the assembler still needs no trust.
- A statement (format 2), that file and the operator's own data each supply the final headers of their last 64 numbers. Only their hashes count, so a false header links nothing.

A certificate that no headers link to the invalid block may be on a valid branch, so it still refuses the successor. A statement grows by about 25 KB.
`TestOperatorWithoutTheAlarmVerifiesTheSuccessorOfAnInvalidBlock` shows both, and `TestSuccessorCommandWritesTheInvalidBlockThatVerifyAndAuditRead` that the three commands use the file.

## An alarm that was never stored

A review of the tests found that a crash between the syncs of a fraud proof and its alarm left no stored alarm: each start derived it again, but only in memory. So `--predecessor-data`, `gateway export`
and `/v1/status` did not see it. The start now stores it. `TestAlarmThatAStartDerivesIsStored` shows that.
