# One working uplink did not suffice

Found by independent tests of inclusion lists and leaves, which closed a leaf's links with TCP proxies.

| Symptom | Cause | Fix |
|---|---|---|
| Leaves with only their pinned uplink never voted, and with 40% of the stake finality halted | No path of a producer's message included the pinned host | A mesh host that lacks a link to the leaf also passes the envelope to the pinned host. Multicast bucket data is exempt, since the leaf pulls it |
| Leaves with different single uplinks got no list | A leaf's four paths all fell back to its one uplink, and only the first was kept. That one leads to the recipient's pinned host | Paths between leaves are merged by their assigned uplink, not by their fallback |
| A first start took 40 s for each silent seed | Seeds were asked for the genesis one at a time | The next is asked too after 1 s without a response header |

With 4 producers and 6 mesh hosts, 4 leaves with only the pinned uplink voted in 40 of 40 blocks, against 0. With 5 leaves on different single uplinks,
32 of 106 confirmed lists had an author on a leaf, against 0 of 80. Those leaves have 45% of the stake. Each figure is from one run.

While every link works, no node sends an added copy. A message from a producer to a stopped leaf costs one more, and a leaf with missing links sends no more than one with all.
A single unpinned uplink is on the paths of about 2 in 5 messages, so such a leaf depends on repetitions.

Rejected: passing an envelope around all 8 uplinks, which makes every message to a stopped leaf cost 8 hops in place of 2; and asking all seeds at once, which divides a home link among
several downloads of a large genesis. A seed that stops in the middle of its response still costs the request's timeout of 40 s.

`TestProducerReachesALeafThroughAnyOneUplink`, `TestLeavesWithDifferentSingleUplinksReachEachOther` and `TestSilentUpstreamDoesNotDelayTheGenesisUntilItsTimeout` fail without the fixes.

## Uplinks that stay connected and drop envelopes

A review of that fix found that no node sees a missing link then. So seven such uplinks cut a leaf off from the other producers, and finality halted if it was needed.

The router now adds the pinned host's path to a message to or from a producer that its sender repeats: the same bytes, first sent at least 250 ms ago, with no gap above 5 s.
Vote requests, pulls, their answers and votes are all repeated until they succeed. Multicast bucket data is exempt.

| Cost | Size |
|---|---|
| Without faults | A hash and a cache entry for each such message, and no copy |
| While votes are overdue | One more path for each repetition |
| A block that needs such a leaf | About 7 s on simulated time, since each step waits for its repetition. The leaf misses the blocks that do not need it |

Rejected: always using the pinned host, which puts every leaf's blocks on it; a request by a leaf that hears nothing, which its uplinks prevent by passing on some other
message; and keeping the path for a while after a repetition, which loads the pinned hosts of a network that is merely slow.

`TestRepetitionsPassThroughThePinnedHostIfTheOtherUplinksDropEnvelopes` and `TestLeafVotesWhileItsUnpinnedUplinksDropEveryMessage` fail without the fix.
`TestNoProducerMessageTakesThePinnedPathWithoutFaults` guards its cost, and `TestKnownBugLeafWhoseUnpinnedUplinksDropEnvelopesSlowsFinality` shows the 7 s.

With this change, the [fair queues](imposed-work.md), the [sequence notices](bugs/sequence-after-an-earlier-clock.md) and the [default pinned hosts](bugs/default-pinned-hosts.md), no simulated seed with leaves failed:
1,000 from 3,001,000 at depth 1, and 1,000 from 3,002,000 at depth 2. Nor did 1,000 from 3,003,000 at depth 2, with the survey delay too.
