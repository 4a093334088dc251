# A node that was behind confirmed an old head

Superseded by [head-age-rule.md](../head-age-rule.md).

## How it showed

Independent tests of the core and of gateways cut a gateway off from all but one upstream with an empty disk. It served old balances with status 200 for as long as that upstream answered.
A test of the operator's tools restored one producer while no host ran, and it served the backup's balances.

## Cause

Once a block was overdue, any producer or host with at most the gateway's number confirmed its head. A producer likewise counted peers with empty disks.

## Fix

A confirmation needs the same number, from the status or from a later certificate of that upstream. The upstream must be a ready producer or gateway, or be a producer that still serves a balance, which it does
in a halt only while other producers confirm its head. A host cannot tell a halt from its own isolation, so hosts count only with a third of the stake ([ready-host-confirms-an-overdue-head.md](ready-host-confirms-an-overdue-head.md)).
Two versions also accepted most of the gateway's own hosts, because it may list only 150 of 1,000. An independent retest fooled a restarted gateway with one host, and a gateway that was cut off together
with most of its hosts served old balances without end. No count below a third of the stake excludes a later block, so that rule is gone (`TestHostsWithLessThanAThirdOfTheStakeConfirmNoHead`).
The first version also required hosts at exactly the same number, so a gateway that alone had the last certificate served nothing. They may now be the pipeline depth behind.

A producer counts only producers that vote, itself included. One that has lost its disk abstains until the hosts have answered or the chain has advanced.
A retest kept the ordering logs and removed only the databases, so a producer whose log begins above its store no longer counts as voting either (`TestProducersBehindTheirLogsConfirmNoHead`).

A later independent test of gateways showed more cases, all because a confirmation had no age:

| Case | Old balances for | Now |
|---|---|---|
| A gateway was cut off, and kept the statuses of its hosts | 5 s | A confirmation lasts 1.5 s. Hosts are polled every 500 ms while no source supplies one |
| Two gateways listed each other, and lost their producer | The stall timeout | A gateway's status has the age of its own confirmation, and passes on no younger one. A hop count was rejected: it ends a cycle only after 16 polls |
| Gateways in several regions listed each other, and lost their producers. An independent record of requests found it | 5 to 12 s | A gateway's age omitted its time in transit, and now includes the poll's round trip (`TestGatewaysConfirmationAgesInTransit`). In a halt, a gateway 500 ms from its only upstream gateway can refuse reads |
| The only upstream was a gateway that was catching up | As long as that took | A new head counts only with a current upstream's answer of the last 1.5 s that is at most 500 ms of blocks ahead. The first version took an answer of any age and number, or none, which a retest broke with a congested link. The head's timestamp was rejected, because a steady lag looks like a wrong clock |

## Cost and limits

A producer that is not ready gets one balance read from each gateway every 500 ms. Without such a source, each of its hosts gets two status requests a second. A gateway with only hosts may refuse reads for up to 500 ms at the start of a halt.
A gateway of release 0.2.0 states no age, so it confirms only a head that has just arrived ([confirmation-without-an-age.md](confirmation-without-an-age.md)). In a halt, a producer with a round trip over 750 ms confirms nothing.
While heads arrive, a confirmation may have spent 4 s in other gateways, which allows a chain of 8. The second version ignored that age there, and a retest kept two gateways ready 9 s behind.
The first version paused 500 ms after each poll, which an independent retest showed to refuse reads from a round trip of 500 ms on. A gateway behind another now also serves reads in a halt.
Without any producer, a gateway that lists less than a third of the stake refuses balances while a block is overdue.
It still serves `/v1/certificates/latest` while it is not current, as every node does. That answer claims no recency, and wallets need it to tell a halt from an outage, as a successor's tools do to find the last block.
An answer can itself be 2 s in transit, so a congested link still gave balances up to 2.9 s old.

## Still open: hosts that have voted

The same record showed a gateway that was cut off with a third of the stake, whose votes for the next block had already left. The other side completed that certificate, and the gateway served the block before it
until the partition ended. It lags by at most the pipeline depth, since the chain halts there. Counting only hosts that have not voted would fix it, and was rejected: producers that stop for good usually leave
such a block, and the gateway sees exactly the same then. It would never again serve a balance in the case for which it lists hosts. `TestKnownBugHostsThatHaveVotedConfirmThePreviousBlock` shows it.

## Tests

`TestOnlyACurrentUpstreamAtTheHeadConfirmsIt`, `TestNewHeadNeedsACurrentUpstreamNearIt`, `TestGatewaysThatListEachOtherCannotRenewAConfirmation`, `TestHostsArePolledOftenOnlyWhileTheyAreNeeded` and `TestProducersWithEmptyDisksConfirmNoHead`.
