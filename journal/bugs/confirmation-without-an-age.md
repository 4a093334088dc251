# A gateway of 0.2.0 renewed the confirmation of an old head

Superseded by [head-age-rule.md](../head-age-rule.md).

Found by reading. A gateway of release 0.2.0 states no `confirmation_age_ms`, and is ready while any of its upstream gateways is. Its answer counted as a new confirmation.
So a gateway in a cycle with one of them served old balances until the stall timeout, after both had lost their producers.

Such an answer now counts as 1.5 s old. That confirms a head that has just arrived, and no overdue one. The old gateway then loses its own confirmation too, unless its cycle has only gateways of 0.2.0.
Ignoring the answer was rejected: during an upgrade, a gateway behind an old one would serve nothing.

A gateway whose only upstreams run 0.2.0 refuses reads while a block is over 500 ms late, and fewer gateways can be chained behind it.
`TestUpstreamWithoutAConfirmationAgeConfirmsOnlyANewHead` shows it. One case of `TestOnlyACurrentUpstreamAtTheHeadConfirmsIt` required the old behavior, and now requires the refusal.
