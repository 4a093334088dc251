# Who checked the tests that changed with the fixes after build a65195e7

Each area's changed tests were compared with the old ones, by reading, in an independent test that did not write them.

| Checked by an independent test of | Found weaker | Response |
|---|---|---|
| The core's fixes, and the connectors' | `TestOnlyExecutedPaymentsToFollowedAddressesArePosted` no longer bounded a first run's start. The case of a sponsor that was never funded was gone | `TestFirstRunStartsWithinTwoSecondsBeforeItsCall` was added, and `TestEmptySponsorRefuses` restored |
| Storage and the tools, and the clients | `TestGatewayAheadOfTheSharedSnapshotFetchesBlocks` passed a request at every block | It also bounds the total again, at 3 and one for each 5 later blocks |
| The clients | `client/epochs_test.go` counts served epochs in place of requests, and no longer hedges. Later tests of `devnet-epochs.test.ts` share a storage. `explorer.test.ts` waits longer. `changed_chain_test.go` does not assert `is_applied` | Open |
| Membership | The planted bug `producers_choose_notices` gets 48 seeds, and the ordinary run 12 | Open |

Nobody checked the responses in this table, or the changes to `internal/producer/missing_history_test.go`, `internal/producer/host_test.go` and `internal/ledger/query`.

**`gateway-faults` is a quiet step.** It compares the p99 of two windows of about 3 s, and failed once (931 ms against a bound of 688) while it shared the machine with the race tests, the planted bugs and a build outside CI. Contention is the inferred cause. Its expectations are unchanged. Nobody else has checked this change.
