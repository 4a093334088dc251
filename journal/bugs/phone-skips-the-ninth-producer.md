# A phone with 8 producers did not ask its archive

**Found by** an independent test of the clients, on real processes and without a fault. With 8 pruning producers and an archive, one new client in nine got a truncated history or `incomplete_history`.

**Cause.** A read tried 8 producers, in a random order. That limit suits only a value that any producer has.

**Fix.** Histories, statements, the wallet's search and receipts ask every producer.

**Cost.** Such a read that fails takes longer with more than 8 producers.

**Tests.** `histories and receipts come from an archive that follows 8 pruning producers`.
