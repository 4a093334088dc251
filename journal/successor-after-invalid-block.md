# The successor after an invalid final block was refused

An independent test of the operator's tools followed "Leaving without the producers" after an alarm. If any host had stored the invalid block's certificate before the proof arrived,
its stop statement made `genesis successor` report a revert, whatever the flags. The check knew no fraud proofs.

The operator's `--predecessor-data` now supplies the certificate of its alarm with the fraud proof against it, and both are verified again. If that block is the child of the successor's start,
its certificate and those of its known descendants no longer refuse the successor, and `--accept-revert-risk` is required. A proof alone is not enough: producers can seal an invalid block at any height,
and its void must not excuse the revert of the valid block that followed.

The first version excused every later certificate. An independent retest then reverted the valid branch of a fork with it.
That retest also noted that a node without the alarm still refuses such statements. It has no proof, so it cannot know better; its operator omits the statements, which prove nothing after an alarm.

It costs nothing. `TestOnlyAnInvalidFinalChildOfTheStartMayBeReverted` shows the rule.
