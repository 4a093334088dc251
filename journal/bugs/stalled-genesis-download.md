# A seed that stalls within its response delays a first start by 40 s

Open. An earlier fix covered only a seed that sends no response header, and its notes named this case. A test with a body that stops halfway reproduced it.
A leaf or gateway asks one seed at a time, so that downloads do not share a slow link. The first response byte stops the timer that asks the next seed, which leaves only the request timeout of 40 s.

**Tried and undone:** asking the next seed after 1 s without a byte. An independent test of that change gave a gateway a link of 2 Mbit/s with an outage of 1.5 s every 10 s. Each outage started another download,
the three shared the link, and all reached the timeout in every round. There was no genesis after 172 s, against 25 s before. That is worse than a delay of 40 s at a first start.

A minimum rate was rejected: on a slow link it would start every download at once, and a dishonest seed can pad its answer at any rate. A complete fix must resume partial downloads, which the route does not support.

`TestKnownBugSeedThatStallsWithinItsResponseDelaysTheGenesis` shows the delay. `TestGenesisDownloadsFollowTheProgressOfTheirBodies` shows that a slow or pausing download keeps the link to itself.
