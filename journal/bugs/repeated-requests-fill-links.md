# Repeated requests filled the link that their answers needed

**Found by** independent tests of the limits and of the nodes, on real processes with limited links. Each collapse outlasted its trigger.

| Case | Before | After, one run on a busy machine |
|---|---|---|
| 8 producers at 22% of 20 Mbit/s, and one burst of 20,000 transfers | 1 or 2 blocks from 35 to 60 s later | The burst is final within 12 s, then a block a second |
| A gateway at 5 of 20 Mbit/s, paused for 30 s | 34 to 69 blocks behind after 75 s | Current after 10 s |
| A gateway on a link of 5 times the chain's rate, down for 20 s | Never ready | Ready after 10 s |
| The same link, with producers that refuse it | 59 blocks behind after 90 s | Ready, at 1.8 times the chain's rate |

**Cause.** Every loop repeated its request on a timer that ignored the link, every holder answered each repetition, and nothing cancelled one.

**Fix.** The queue that would hold the duplicate drops it, so a new caller gets the rule with its message type (`wire.GetRepetition`, `hasLargeAnswer`).

| Where | Rule |
|---|---|
| A mesh connection | An answer is dropped while an equal one is queued. It holds one `Blocks`. A requested body is dropped while any part of a proposal is queued for that peer |
| A gateway's upstream | One of equal requests is in flight. A request for blocks cancels the last one |
| Requests for blocks and bodies | Arriving bytes postpone the timeout, at most eightfold, which replaces a source that trickles. A late answer is still used. A slow answer shrinks the next request, down to one block |
| Rebuilding from hosts | Repeats wait three times the time in which the last block got half of its transfers. That time also sizes the window, and selects one host for each bucket in place of two |
| A gateway over 2 s behind | It asks no host while a source sends. Sources that supply under 1.5 times the chain's blocks in 10 s lose that for 30 s, unless it is slower with hosts |

Dropping is message loss, which every exchange already retries, so no safety argument changes. A gateway that is current still asks hosts after 600 ms, whatever its sources send.

An independent test of the fix found three regressions. A trickling source got 8 s of every rotation, so a slow answer now ranks its source last for eight times its duration.
With a round trip of 600 ms, a request that had shrunk to one block never grew, so its size now follows the time from the first byte. Sources at 1.15 times the chain's rate kept idle hosts unused, hence the 1.5.
With such sources a restarted gateway still needs 10 to 19 s where it needed 2, because of their trial period.

**Rejected.**
- Sending short IDs ahead of forwarded transfers. The receiver would request the transfers that are right behind them.
- Answering each body request once for each connection. A requester can evict a candidate, and then needs the body again.
- Counting any bytes from hosts as progress. One dishonest host could then postpone every repeat. Only verified buckets count, and a minority cannot delay half of them.
- Letting sources and hosts both send while the lag persists. On a link of four times the chain's rate, two feeds and two copies leave nothing to catch up with.

**Not changed.** Surveys repeat small messages, and epoch proofs are requested from a new sample of peers every 250 ms; only the copies at one peer are dropped. A frame that has begun on a mesh connection cannot be aborted without a new protocol version.

**Tests.** `TestAnswerIsDroppedOnlyWhileAnEarlierOneIsQueued`, `TestEqualRequestsForBucketsShareOneAnswer`, `TestNewRequestForBlocksCancelsTheLastOne`, `TestRequestForBlocksLastsWhileItsAnswerArrives`,
`TestSlowSourceGetsLittleOfTheTimeAndRequestsGrowAgain`, `TestFarGatewayAsksHostsOnlyIfItsSourcesDoNotReduceTheLag` and `TestRebuilderRequestsAtMostTwoCopiesOnASlowLink`. No fault scenario limits a link yet.
