# A graceful stop ignored the stake on leaves

Found by an independent record of requests under faults, on 8 producers, 4 mesh hosts and 12 leaves. At SIGTERM every producer stopped at once, with a sealed block that was not final.
A restore that follows such a stop risks [a sealed block that nobody has](sealed-block-without-data.md).

A producer waits for its block only while a pool quorum is connected, and it counted direct connections. A leaf has one to only a few producers.

It now counts every host to which it has a route. If the leaves are down, a stop therefore takes the whole 5 s. `TestGracefulStopFinishesItsBlockWithStakeOnLeaves` fails without this.
