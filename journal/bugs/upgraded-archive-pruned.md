# An upgrade pruned an archive that did not begin at block 1

An independent test of the operator's tools let a 0.1.1 producer prune, ran it as an archive, and started this release without `producer.archive`. It deleted the archived blocks.

Layout 1 has no archive flag, so the conversion infers it from a store that is over its retention, and it did so only if block 1 was stored. It now does so for any store.
One that has been pruned must exceed a limit by a further sixteenth, because pruning follows the commit that crosses it.
A producer whose retention is lowered during the upgrade thus becomes an archive, with the warning that names `prune_archive`.

`TestArchiveOfLayout1ThatWasPrunedEarlierStaysAnArchive` shows it.
