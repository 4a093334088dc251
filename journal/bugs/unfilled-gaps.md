# Gaps stayed although a peer or the hosts had the data

## How it showed

Independent tests of gateways and of disk replacements found four cases:

| Case | Effect | Cause |
|---|---|---|
| An archive was down while the producers were restored from a backup | It installed their snapshot, and the missed blocks were lost once the hosts pruned them | Only blocks above the head were rebuilt from hosts |
| A new archive copied one with a gap | It got no block below the gap | A gateway took its upstream's `first_number` for all that it stores |
| A `--from-snapshot` gateway was down for 130 s | It never fetched the missed blocks, and its earlier history vanished | That mode skipped every gap, not only the first |
| Each disk was replaced in turn after 24 voids | 8 fraud proofs were lost, and `audit` failed for good | Peers offered only their newest 16 |

A heartbeat also merged all but the newest 32 missing ranges, which hid the blocks between the others from producers too.

## Fix

- When no source has a missing block, the syncer asks hosts, from each end of each gap inward, and then in a window inside it. The first version had no such window, and never rebuilt a block between two lost ones. Only a block with transfers splits a gap: hosts keep certificates for a day and buckets for two hours,
  so taking every block that can be rebuilt would leave thousands of gaps between empty blocks, each with its own index file. A pass that finds nothing repeats after 2 s, rising to a minute.
- A gateway sends a `Heartbeat` to a source whose `first_number` is above 1, and gets the missing ranges. With over 32 ranges, heartbeats list them in turns.
- The store records the end of its first gap, and `--from-snapshot` skips only the blocks up to that.
- A notice with 16 proofs of one kind makes the receiver page through that peer's proofs (`ProofListRequest`), from at most 4 peers at once. It fetches those that fit its retention or are newer than a stored one.
  A random window of old proofs in each notice was rejected: a node could not tell when it is complete. A node is not ready during a listing for 15 s after its start and after each verified old proof,
  so false lists cannot keep it unready.

## Cost and limits

Two new mesh messages, which a chain with fewer than 16 fraud proofs never sends. A node with an unfillable gap asks a few hosts for 32 blocks at each of its ends and inside it, once a minute.
The window inside a gap moves down by 32 blocks in each pass, and asks for the buckets of at most 32,000 transfers, so it can pass a short run between large lost blocks.
A gateway is ready before it has the old blocks and proofs.

## Tests

`TestOldBlocksThatNoProducerStoresAreRebuiltFromHosts`, `TestBlockBetweenTwoThatHostsHaveLostIsRebuilt`, `TestGatewaysFetchEveryOldBlockThatTheyShouldKeep`, `TestHeartbeatsClaimEveryStoredBlockAndNoMissingOne`,
`TestReplacingEveryDiskInTurnLosesNoFraudProof` and `TestFalseProofListsDelayReadinessOnlyAfterTheStart`.
