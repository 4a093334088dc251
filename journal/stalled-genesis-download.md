# A seed that stalled within its response delayed a first start by 40 s

An earlier fix covered only a seed that sends no response header, and its notes named this case. A test with a body that stops halfway reproduced it.
A leaf or gateway asks one seed at a time, so that downloads do not share a slow link. The first response byte stopped the timer that asks the next seed, which left only the request timeout of 40 s.

Each part of the body now restarts that timer, so 1 s without a byte asks the next seed too. The stalled download continues, and may still finish first.
A minimum rate was rejected: on a slow link it would start every download at once, and a dishonest seed can pad its answer at any rate. Such a seed can still take 40 s.

`TestGenesisDownloadsFollowTheProgressOfTheirBodies` shows it, and that a slow download keeps the link to itself.
