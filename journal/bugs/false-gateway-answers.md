# Gateways gave false codes, fees and totals

Independent tests of gateways and of a merchant's flow, and a code review, found these causes.

| How it showed | Cause | Fix |
|---|---|---|
| Gateways that list each other answered `pending` for a transfer that the producer refused | A duplicate of a transfer in flight counted as accepted | A duplicate waits for the result of the forward in flight |
| The second of two transfers with a terminal refusal got `overloaded`, on every repeat | A batch without an accepted transfer has only its first error | A request with the header `Bucketchain-Gateway` gets every result, unless all have one retryable code |
| Gateways that list each other never changed their going fee | Their copies outvoted the producer in the median | The status has `going_fee_hops`, and only the hints nearest to a producer count |
| A first history page failed with `pruned`, once in 10,000 | Pruning ran during the lookup | That ends the page |
| A gateway that was loading a snapshot answered `expired` for a transfer that had executed | It read nonce 0 from the released state, and the new head | It reads both under one lock, and answers `not_ready` without a state |
| A gateway relayed one upstream's false `nonce_used`, and the transfer then executed | It trusted any refusal after 250 ms | A refusal that its own state rules out becomes `not_ready` |
| By reading: a gateway behind another answered `not_ready` for a whole batch whose other transfers the upstream had accepted | One such `not_ready` result counted as a failure of the upstream | Only that transfer stays open, and goes to the next upstream |
| A repeat of a final transfer got 202 `pending` during an index rebuild | Admission found it in a recent block, and the lookup of its receipt used only the index | A failed lookup searches the recent blocks (`TestRecentTransactionIsFoundDuringAnIndexRebuild`) |
| The fees in an export did not add up to its total | A failed transfer burns at most its sender's balance | A last column, `paid_fee` |

Refusing a forwarded duplicate with `not_ready` was rejected: a wallet that sends one transfer to a gateway and to that gateway's only upstream would fail a whole batch of other clients.
Preferring producers' fees by role alone was rejected, because gateways behind another gateway form the same cycle.

The test of the export had expected the column `fee` to add up. That column keeps its documented meaning, the signed fee, which is part of the transfer's ID.

A 202 from a gateway during a halt was no bug. With the hosts of a devnet paused, a gateway and its producer answered alike: 202 until the stall timeout and for a repeat of a pending transfer, and 503 for a new one afterwards.

## Cost and limits

In a cycle of gateways, a refusal takes 250 ms. An upstream that falsely claims to be nearer to a producer than all others decides the going fee, which a wallet's fee limit bounds.
Nothing proves a role or a distance, and the median of all upstreams is the rule that froze in a cycle (`TestKnownBugFalseHopCountDecidesTheGoingFee`).
An export with a failed transfer reads its blocks three times, and loads a second state. A gateway has no state before its first snapshot, so there it computes balances backward,
and leaves `paid_fee` empty from a failed transfer that left a balance of 0 backward: no block has the balance before it (`TestKnownBugFeeThatEmptiedAnAccountBeforeTheFirstSnapshotIsUnknown`).
A replay from the genesis would need `accounts.bin`, which no route serves, and hosts keep the bucket with that balance for two hours.

## Tests

`TestGatewaysThatListEachOtherGiveTheProducersAnswersAndAnExportThatAddsUp`, `TestGoingFeeFollowsTheHintsNearestToAProducer`, `TestPruningDuringALookupShortensThePage` and
`TestPaidFeesAreExactOrUnknownFromAnySnapshot`, and `TestGatewayWithoutAStateRefusesNoTransferForGood`.
`TestForwardedBatchGetsTheBestAnswerForEachTransfer` has the false refusals, and now uses `nonce_conflict` as its terminal one.
