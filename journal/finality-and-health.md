# One finality tracker and one health monitor

## Conflicts

Each role had its own checks. A producer ignored a fork below its head and forgot its alarm at a restart. A host ignored a void certificate below
its head, compared a certificate that filled a gap only with its head, and made the certificate of a proven fraud its head before it raised the alarm.

| Question | Choice | Rejected |
|---|---|---|
| Where is a new head checked? | In memory, against the last 16 certificates and void certificates and the index of fraud proofs | A read and a write on the loop, as hosts did: both were on every block's critical path |
| Where is anything older checked? | Outside the loop, in the queue that also writes, so a check sees every earlier head | Concurrent checks, which can miss an unwritten head |
| Is every old certificate verified? | Only if it would conflict or fill a gap, so replaying valid ones costs four reads and no pairing | Verifying first |
| Does a node follow the chain after an alarm? | No. Across a gap it cannot tell which fork a certificate extends | Following, as hosts did |
| Where is the alarm? | In the database, with the certificates that justify it, which go to each peer that connects. A host also keeps it in its signing record, which moves with its keys | Only in the signing record, which producers lack and a recovering host may not have |

## Readiness

A block's timestamp may be 30 s ahead, and the next blocks then advance by 1 ms each. A node's own clock may be wrong by any amount.

| Estimate of the head's age | Outcome |
|---|---|
| Wall clock minus timestamp | The old alert metric. It is negative after a future timestamp |
| Monotonic time since arrival | Right for a halt, but a block that was queued during a pause looks new |
| Delay above the minimum of a recent window | Rejected on paper: one future timestamp becomes the minimum and makes every later block late, so one producer could make all nodes report a stall |
| Time since arrival, plus the amount by which header time fell behind monotonic time in one step | Chosen. A timestamp can only add to the age |

Only the first term decides `stalled`. The block that ends a halt has an old timestamp, and a producer must admit transfers once it has served that block's receipts.

The monitor takes the highest verified certificate, not the last committed block. A node that catches up therefore reports one late head, where it
used to report a sequence of old blocks that could look like a live chain under a fast clock.

The stall timeouts were max(4 intervals, 2 s) on hosts and 3 intervals + 2 s on producers. max(4 intervals + 1 s, 2 s) keeps the producers' 5 s at
one block a second, and is within the release check's 10 intervals from 200 ms on.

One case stays open. A node that starts during a halt, with a clock that is behind by about the age of the block that it fetches, is ready until the stall timeout.

## The conditions in detail

Producers and hosts follow one rule, on monotonic time. A node is ready unless one of these holds, and `detail` says which.

| Not ready while | Ends |
|---|---|
| Finality is stalled: no new final block for 4 block intervals plus 1 s, and at least 2 s. `detail` and a log line every 10 s say whether the height is sealed, and name the producers and hosts that the node cannot reach | With the next block |
| The node has no final block that its disk lacked at the start | With the next block |
| The latest block arrived over an interval plus 1 s later than its timestamp suggests, so it may have been queued | With a current block, or after 3 s of blocks with a steady delay, as with a clock that is ahead |
| The process is paused for over 1 s | 300 ms after it resumes, once it has a current block |
| The node's clock is so far behind the latest timestamp that it cannot vote | When the clock is corrected |
| A producer is too slow: for 6 s, more producers than can be faulty have skipped its turns because it answered their heartbeats late. It also refuses new transfers with `not_ready`, so that wallets move on at once | At most 3 s after it keeps up again |
| A producer is restoring old blocks that its retention asks for and another producer stores | When it has them, after 15 s in which that producer supplies none, or after 10 minutes in which it is silent. So replace a disk only while every producer is ready |
| An archive producer lacks old blocks, and has not heard from another producer since its start | When it has heard every producer, or 10 minutes after its start |
| A producer or host is fetching fraud proofs that are older than the newest 16, as after a disk replacement | When its peers list no further one, or after 15 s without a verified one |
| A host has sent no vote since its start, or none on the final blocks of one stall timeout | With its next vote |
| Two thirds of the producers are silent for 600 ms, or over 750 ms of blocks ahead of this one | With their heartbeats or blocks |
| A host has a stop statement whose last number no pool quorum of hosts stores yet | When they have answered |
| A producer has had no heartbeats from a quorum of producers for 2 s. It also refuses new transfers | With the next heartbeats |
| The node is catching up, recovering, or has stopped signing, which includes a host at the last number of its stop statement | See `detail` |

A producer refuses new transfers with `not_ready` while its latest block is older than the stall timeout, also after a restart.
