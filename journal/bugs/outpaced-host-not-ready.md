# A slow host is not ready with 100 ms blocks

A lead from reading the [readiness rule](ready-without-voting.md), tried on simulated time with ten hosts and 100 ms blocks, at depths 1 and 2.

| One host has | Votes on about 70 blocks | Ready |
|---|---|---|
| 20 to 300 ms of delay on every link | 69 or more messages | Always |
| 20 or 50 ms for each verification and write | 47 or more | Always |
| 100 ms for each | 2 to 4 | At times |
| 150 or 300 ms for each | None after it was slowed | Never |

Distance does not matter, because the certificate is as late as the header. A host that needs more than two blocks to verify one drops that work when the next block is final, and really casts no vote.
"Not ready" is then the right answer, so the rule stays. It votes, and is ready, as soon as finality needs its stake.

What was wrong is that `detail` gave no cause. It now says that blocks become final before the host has received and verified its buckets. `TestOutpacedHostNamesTheCauseAndVotesOnceFinalityNeedsIt` shows all three cases.
