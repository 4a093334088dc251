# An evicted transfer stayed `listed` at its host

A lead from reading the pending table, reproduced in a test with real hosts and producers. A listed transfer that leaves the table without a receipt keeps its list readable, and nothing looks for its receipt.
That happens on an eviction, when its client has left, and after 50 failed lookups. `GET /v1/transactions/{id}` then answered `listed` for good, also long after the transfer had executed.

From the list's deadline on, the host now answers `not_found` and says to submit the transfer again, which finds its receipt. Before the deadline `listed` is true, and stays.
An earlier `not_found` was rejected: clients would poll without a server wait while the host is overloaded. Continuing the lookups was rejected, because the table's size is what bounds them.

It costs nothing. `TestEvictedTransferIsNotListedAfterItsDeadline` and `TestTransferIsNotListedAfterItsReceiptLookupsHaveFailed` show it.
