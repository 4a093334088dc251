# The audit misjudged a migrated chain

**Found by** an independent test of recovery.

**Symptom.** With the earlier genesis file, `audit` reported double votes of a host that had voted above the last number, and `audit --follow` refused every snapshot. With either file, it reported a skipped transfer of a list from before the migration as an invalid final block.

**Cause.** Superseded headers were recognized only by the genesis file's `Migration`. A snapshot's `epochs.json` starts at epoch 2. The listed prefix was bounded by the block's epoch, while a list has the length limit of its own.

**Fix.** Epoch 1 and the audited chain give the last number and height. The endpoints supply epoch 1 for a snapshot, which also serves the existing backups. The bound includes each epoch whose lists can still be open, which also covers a configuration that lowers `max_list_transactions`.

**Tests.** `TestAuditFollowsAMigrationThatItsGenesisFileLacks`, `TestFollowTakesASnapshotFromAfterAMigrationThatItsGenesisFileLacks`, `TestListsKeepTheLengthLimitOfTheirEpoch`.
