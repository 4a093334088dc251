# An old certificate made a producer ready two blocks behind

Superseded by [head-age-rule.md](../head-age-rule.md).

CI's `partition` scenario found this once, at pipeline depth 2: after a cut of 2 s, a producer was ready at number 2 while number 4 was final. Which message arrived first was not logged.
A test reproduces the result with the certificate of number 3, which a sealed header names. Any new certificate made the served head count as recent, although that head was the overdue one.

A head that lacked confirmations now stays stale until the next block is committed. Requiring the highest certificate's block instead was rejected: under load a producer is always a block behind that.
The cost is that reads are refused for one more commit after a partition. `TestOldCertificateAfterAPartitionDoesNotMakeTheServedHeadCurrent` shows it.
