# A statement evicted the checkpoint that it needed

**Found by** reading the code, and reproduced by an independent test of the wallet.

**How it showed.** With 256 stored checkpoints of an account and a pruned history, a statement failed with `ErrUnexplainedBalance`, and so did every repeat.

**Cause.** The call stored its own checkpoint first, and made room by dropping the one nearest to its predecessor. That could be the last one before the range.

**Fix.** That checkpoint is never the one dropped, nor is any of the newer half. Old checkpoints spread out evenly, so the nearest one was soon always the newest.
A first fix protected only the one of the current call.

**Test.** `TestFullRecordKeepsTheCheckpointThatTheStatementNeeds`.
