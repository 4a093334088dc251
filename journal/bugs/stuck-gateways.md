# Gateways that crashed or got stuck

Independent tests of gateways, a check of users' reports and a code review found these causes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A backfill during a halt ended with "too many open files", and so did every later start | Each answer added an index file, and only a commit started the merge | A backfill merges above 40 files, and maintenance also runs on a timer. A start opens at most 80 and indexes the rest again | `TestBackfillWithoutMaintenanceBoundsTheOpenFiles`, `TestStoreIsMaintainedWithoutACommit` |
| After a rolling restart of the producers, gateways that list each other fed only each other, up to 500 ms late | They pass on fetched blocks, which kept every watchdog alive | A gateway that has to fetch a block replaces its older feed, at most once per feed timeout | `TestFetchedBlockReplacesAFeed` |
| One gateway's slow download kept another from catching up for up to an hour | The shared snapshot was below its head, and it never asked for blocks | After such an offer it prefers blocks until it is current | `TestGatewayAheadOfTheSharedSnapshotFetchesBlocks` |
| A gateway never started behind a load balancer | Only the node that sent the manifest has the chunks | An empty answer for a chunk is repeated at once, up to 64 times | `TestChunkArrivesThroughALoadBalancer` |
| After two invalid buckets, a gateway refused reads for 30 s | A sealed block that does not execute banned its sender's certificates too, and every producer pushes it | Only that feed's bodies are ignored, for 1 s | `TestInvalidSealedBlockDelaysNoLaterBlock` |
| Full blocks with listed transfers came 500 ms late | The bound on a pushed body omitted listed transfers | It includes them | `TestFullBlockWithListedTransfersIsTakenFromAFeed` |
| A snapshot never finished at 2 Mbit/s | 16 chunks shared the link, so each timed out, and abandoned requests competed with the next attempt | The window shrinks to 4 and 1 after slow attempts, and a new attempt cancels the old requests | `TestNewDownloadCancelsTheLastOnesChunkRequests` |
| A graceful stop closed waiting subscriptions without an answer | The server no longer accepted their connections | They get 503 `not_ready`, and the stop waits up to 1 s for that write | The shutdown check in the test of pipelined subscriptions, which had required the bare close |

Keeping one feed on a producer was rejected: gateways that list each other and only another gateway form the same cycle.
A balancer that always sends a gateway to a node without the snapshot, such as one by least connections with a lasting tie, still fails the download.
