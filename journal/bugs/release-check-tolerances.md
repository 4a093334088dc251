# The release check tolerated more than the promises do

## Found by

A review of the checks' history, and an independent test of the core that ran `releasecheck` with ten stricter checks. The nodes' faults that those found were
fixed separately, but the release check would not have caught their return.

## Causes and fixes

Each tolerance had been added after a run failed, and was wider than its reason.

| Tolerance | Reason | Now |
|---|---|---|
| A node could be ready for twice the stall timeout | Slack | The stall timeout plus the maximum lag, which are the documented rules. Within one process, the stall timeout exactly |
| `hasJustLearned` exempted a node that had just fetched an old block. Only `/readyz` had to notice a halt | Such a node was ready | Removed. Every status counts |
| `halt_refuses_new_transfers` skipped gateways | A stalled gateway passed on the answer of a producer that had resumed | The chain's own halt applies to gateways and producers, whatever their status |
| A host could report a lower number while it was not ready | Wiped hosts do | Only after a wipe of that host |
| One producer could answer `not_found` for a receipt | It may lack the block | Only if its status shows that |
| An unready node could serve a balance of any age | Freshness is no guarantee | It may lack only the blocks in flight |
| Only each client's last statement had to succeed | Statements fail during outages | A failure needs an outage of each of the client's endpoints |

Three checks are new: a ready node's number covers the receipts and balances that it served, a pending transfer has status 202, and an event stream skips no certificate.

## Tolerances that stay

- **The stale time at 100 ms is 3.1 s, and not the 1 s of release 0.1.0.** The documented stall timeout is at least 2 s.
- **A working quorum has twice the stall timeout for a block.** No promise bounds that time, and the fault scenarios bound the gaps.
- **`ready_host_votes` matches votes by checker.** The record keeps only a vote's first read, and the signature names its host.
- **`ready_host_votes` omits the sweep's poll.** The full CI failed once at 100 ms, seed 2: three wiped hosts became ready, after restoring their buckets, at the last poll of the load. The sweep's poll 3 s later extended that series by 30 blocks whose votes nothing reads. The saved record passes now, with 55 series checked, not 58. Nobody else has checked this change.
- **The simulation's repeated probe** applies only to a receipt outside the producer's retention ([simulation.md](../simulation.md#the-second-run-of-100000-seeds)).

## Why statements failed

Two runs had 25 failures, each during a fault. In 22 no endpoint gave a valid answer, because all of the client's endpoints were killed or paused.
In 3 finality had halted, and the Go wallet said so. None broke a promise.

## Failed attempts

- The testers' checks added 700 ms for polling and scheduling. That is a guess, which a busy machine can exceed. The limits here use only documented times, and measure from a
  client's first sight of a block, which a slow checker can only postpone.
- The first bound on balances allowed no missing block, and failed in an even partition. A block in flight had become final on one side, and the other four producers served its
  parent for 12 s. More producers than can be faulty at one number exclude a later seal, but not the finality of an earlier one. They were not ready, and each answer had its number.

## Cost

Records have version 2, so `--check` refuses older ones. In five runs on four saturated cores, the oldest block of a ready node was 6,027 ms old against 7,000, and 2,312 against 3,100.

## Tests

`TestEveryPromiseFailsOnDoctoredRecord` has a record that breaks each rule, and `TestDocumentedBehaviorPasses` the nearest ones that do not.
A build whose stall timeout is 7 s in place of 5 s, which is within the old limit of 10 s, had 162 violations of `no_stale_read_as_current`.
