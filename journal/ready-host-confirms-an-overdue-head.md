# One ready host confirmed a cut-off gateway's overdue head

An independent record of requests under faults cut a gateway off together with 30% of the stake. It served the previous block's balances for 4.0 to 4.3 s after the next block was final, against a documented 1.5 s.

A host that is cut off stays ready until its stall timeout, and any ready upstream confirmed a head. That bypassed the rule that hosts count only with a third of the stake ([stale-head-confirmations.md](stale-head-confirmations.md)).
One ready host now confirms only a head that is not overdue.

**Cost.** A gateway that reaches no producer or gateway, and hosts with less than a third of the stake, refuses reads once a block is 500 ms late instead of after the stall timeout.

`TestOnlyACurrentUpstreamAtTheHeadConfirmsIt` shows it. `TestPollRateFollowsTheRoleAndTheNeedForHosts` relied on one ready host, and now lists every host, with the same assertions.
