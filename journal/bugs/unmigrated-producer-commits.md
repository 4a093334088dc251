# A producer that missed the migration committed blocks of version 3

An independent test of recovery restarted one producer without `migrate`. It committed the others' empty blocks, reported itself ready, and after epoch 2 could no longer migrate.

**Cause.** Seals and votes have the same messages in both versions. The producer combined the seal and the certificate itself, and so never ran the checks of a received one.

**Fix.** A combined seal counts only for a header of the session's version. A combined certificate passes `Chain.CheckFinalHeader`, which also refuses the epoch of another plan. It costs two comparisons for each block.

A producer that an earlier build advanced past epoch 1 in this way still needs an empty data directory.

**Test.** `TestProducerWithoutTheMigrationCommitsNoBlockOfVersion3`.
