# An import dropped the list signatures of a host without a record

A lead from reading the recovery rules, reproduced in a test of the signer. A host [that signs only lists](withheld-recovery-answers.md) kept those signatures in memory. If its operator then stopped it and ran
`record import` or `record create`, it started with a record that lacked them. It could vote against a list that it had confirmed, or acknowledge an author's second proposal.

## Fix

The host syncs them to the usual log, in a record with `is_partial`. Such a record counts as lost everywhere: a start does not trust it, and `record stop` refuses it. The end of a recovery, an import of a complete
record and `record create` clear the flag and keep the contents. An export keeps the flag, so the signatures also survive a move.

The import of a partial record makes the result partial. The first version kept a complete record complete. An independent test moved a host, lost its record and moved it back, and `record stop` then took the outdated
record for current. `TestImportOfAPartialRecordDoesNotReviveAnOlderOne` shows it. An operator who has both exports imports the complete one last.

No rule allows a new signature, and a partial record only adds refusals. A second file was rejected, because every command and the repair of damage would need to handle both.

The cost is one sync for each list signature in that state, as on any other host. `TestListSignaturesWithoutARecordBindEveryLaterRecord` and `TestPartialRecordCountsAsLostAfterARestartAndAMove` show it.
`TestWipedHostConfirmsListsWhileAnswersAreWithheld` required that no file exists. It now restarts the host, and requires that it sends no vote.

## `record stop` in a directory with only an imported record

That refusal is needed. An export can be older than the host's last vote, and only the database shows how far the chain has come. Without it the default last number would be the export's, and the statement false.
The error now says to run the host there first. `TestLastNumberAppliesToEveryDataDirectory` has both steps.
