# Decoders without a fuzz target, and rules without a test

## Found by

The release reviews, which listed the decoders and three mutations that no test caught, and the review of the fix that made votes wait for durable data.

## Fuzz targets

Each ran for 20 s on two workers. None found a fault in the product.

| Input | Target | Package |
|---|---|---|
| A record of `ordering.log` | `FuzzLogRecordIsRefusedOrSurvivesARewrite` | `agreement` |
| The block store's records | `FuzzRecordIsRefusedOrSurvivesARewrite` | `blockstore` |
| A history cursor | `FuzzCursorIsRefusedOrNamesAReachedPosition` | `query` |
| An event ID, a history query | `FuzzEventCursorIsRefusedOrSkipsNoEvent`, `FuzzHistoryQueryIsRefusedOrWithinItsLimits` | `httpserver` |
| A stored record's envelope, a reservation's memo | `FuzzDamagedEnvelopeGivesNoOtherRecord`, `FuzzOnlyATransferToItselfWithTheMemoIsAReservation` | `client` |
| A routed envelope | `FuzzAlteredEnvelopeDeliversOnlyTheSignedMessage` | `router` |
| The hello and the verdict after TLS | `FuzzHandshakeOfAMemberNeverStopsANode` | `transport` |

`FuzzDamagedRunGivesNoWrongValue` once ended with "context deadline exceeded" and no input. That fits a race in Go's `internal/fuzz`: at the end of `-fuzztime` it reports
the deadline unless a child context already has the same error. This is from reading its source. A count, such as `-fuzztime 60000x`, has no deadline.

## Rules

Each test fails with its mutation.

| Mutation | Test |
|---|---|
| A block store layout above `layoutVersion` is accepted | `TestLayoutOfALaterReleaseIsRefused` |
| An invalid shard is always held | `TestShardThatContradictsTheAssignedProducersManifestIsNotHeld` |
| A resend holds at most 20 transfers | `TestRefusedTransfersAreResentTogether`, whose bound fell from 216 requests to 208 |
| A host does not extend its certificates' retention to that of its buckets | `TestOnlyABackupRecoversBlocksThatTheHostsHaveDeleted` |

`TestLateReceiptsCauseFewPolls` restores the bound of two requests a transfer on bench's resends together with its receipt polls, on a simulated clock.

The backup's test again lets the host prune the payment's block. `TestOnlyABackupRecoversBlocksThatTheHostsHaveLost` keeps the version that deletes the host's database.

## Cost

The shortest bucket retention is one minute. The backup's test starts its network and then waits as a parallel test, so that minute passes during the package's other tests.
