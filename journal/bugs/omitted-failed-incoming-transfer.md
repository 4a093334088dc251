# A complete statement can lack a failed incoming transfer

**Found by** reading the code, and then reproduced in a test. **Still open.**

**How it shows.** An endpoint omits another account's failed transfer to this one, and the statement is still complete. Every amount and balance in it is right.

**Cause.** The proof is a replay to the account's balance and nonce, and such a transfer changes neither. Only every block of the range would show it.

**Rejected.** Dropping those entries from all statements would make the claim true, but hide from a merchant why an expected payment did not arrive.

**Test.** `TestKnownBugCompleteStatementLacksAnOmittedFailedIncomingTransfer`.
