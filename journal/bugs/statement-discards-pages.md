# One refused page discarded a whole statement (Go client)

**Found by** reports of a watch behind a rate limit, which never caught up with 2,500 payments, and of statements behind a load balancer, of which 8 in 60 failed.

**Cause.** A later page was requested once, and its failure restarted at the first page. The first page lacked the retry that `GetAccount` has for a node that is a block behind.

**Fix.** A later page is repeated for up to 10 s after a status of 408, 429 or 5xx, with its `Retry-After`. The first page shares `retryWhileBehind` with `GetAccount`.

**Cost.** An endpoint that keeps refusing a later page delays the next one by up to 10 s.

**Test.** `TestStatementSurvivesPassingRefusalsOfAnyPage`.
