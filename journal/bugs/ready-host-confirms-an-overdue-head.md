# One ready host confirmed a cut-off gateway's overdue head

Superseded by [head-age-rule.md](../head-age-rule.md).

An independent record of requests under faults cut a gateway off together with 30% of the stake. It served the previous block's balances for 4.0 to 4.3 s after the next block was final, against a documented 1.5 s.

A host that is cut off stays ready until its stall timeout, and any ready upstream confirmed a head. That bypassed the rule that hosts count only with a third of the stake ([stale-head-confirmations.md](stale-head-confirmations.md)).
One ready host now confirms only a head that is not overdue.

**Cost.** A gateway that reaches no producer or gateway, and hosts with less than a third of the stake, refuses reads once a block is 500 ms late instead of after the stall timeout.
An independent retest gave gateways that reach only hosts a link with 15% packet loss and 100 ms of delay, in four noisy runs each. Refused reads rose from 23% to 56% with 30% of the stake, and from 11% to 22% with 40%. Without loss there were none.

`TestOnlyACurrentUpstreamAtTheHeadConfirmsIt` shows it. `TestPollRateFollowsTheRoleAndTheNeedForHosts` relied on one ready host, and now has one case with every host and one with a new head. That retest found two mutations that passed without the second.
