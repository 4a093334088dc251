# Cut-off producers confirmed a head below their own seal

Superseded by [head-age-rule.md](../head-age-rule.md).

Found by an independent record of requests under faults. Three of eight producers were cut off after a block's seal and before its certificate. The other nodes made it final.
For the whole partition the three, and their gateway, served the previous balances, and `producer backup` succeeded.

An overdue head counted as the latest if over a third of the producers had it, since the others are too few to seal a later block. That ignored the shares that these producers had already released.

## Fix

A heartbeat says whether its sender may have contributed to a seal above its head. The write-ahead log tells that, also after a restart. An overdue head needs over a third of the producers as before, and one of:

| Evidence | Keeps balances readable while |
|---|---|
| Over a third of the producers exclude a seal | Producers are down, with or without hosts |
| Every producer confirms the head, so none has a certificate. None may have restarted since its precommit | Hosts are down |
| The producer has heard a pool quorum within a block interval plus 3 s, so it would get the votes or the certificate | A producer is absent, and a block is slow or the others have stopped |

It queries silent hosts only while it needs the last. A head from the disk also counted as recent for an interval plus 500 ms after a start, and no longer does.

The first version lacked the condition on restarts. An independent test cut every node's power after the producers had sent a certificate and before they had synced it, and they then confirmed
the previous head (`TestRestartedProducersWithASealConfirmNoHeadWithoutHosts`). A producer that only followed the instance, and alone built and lost a certificate, is still not covered.

## Cost and limits

With a sealed block, an absent producer and a third of the stake absent, reads get `not_ready`. No node can tell that from a partition whose other side finishes the block.

Producers that are cut off with a sealed block serve the previous one for up to an interval plus 3 s. They continue to if their side has a pool quorum of which too few hosts can vote, and the other side
completes the certificate with votes that left before the partition. `TestKnownBugProducersWithAPoolQuorumThatCannotVoteServeThePreviousBlock` shows that. Counting only hosts that have not voted
would close it, and would refuse reads near the end of every slow block while one producer is down.

## Tests

`TestCutOffProducersConfirmNoHeadBelowTheirSeal` and `TestBalancesStayReadableInAHaltThatExcludesALaterBlock`.
