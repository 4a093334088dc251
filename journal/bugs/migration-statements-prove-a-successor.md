# A migration's stop statements proved a successor that reverts the migrated chain

An independent test of recovery passed the genesis file from before a migration as `--predecessor`, with the migration's statements and an export of its last block.
`genesis successor`, `genesis verify` and `audit` exited with 0, and the successor lacked every payment since the migration.

**Cause.** The version of the signed message came from the given file, so statements of version 2 counted. A statement of version 1 or 2 does not say whether it serves a migration or a successor.

**Fix.** `Evidence.CheckSuccessor` treats a quorum of such statements as unproven. A migration still uses `CheckLastBlock`.

| Rejected | Why |
|---|---|
| Accept them with `--predecessor-data` of a node that has not migrated | That node may have missed the migration |
| A separate purpose for a successor's statement | A host could sign both, unless its record stored the purpose, and release 0.3.0 signs the statements of version 1 |

**Cost.** A real successor of a chain of version 1 or 2 needs `--accept-revert-risk`, or a migration first.

**Test.** `TestOnlyStatementsOfVersion3ProveASuccessor`.
