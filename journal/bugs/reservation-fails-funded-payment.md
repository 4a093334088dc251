# A reservation's fee made a funded payment fail

**Found by** an independent test of the clients. Eight concurrent Go `Send` calls whose amounts and fees equalled the balance ended with one `failed`. TypeScript paid all eight.

**Cause.** Go signed the reservation without checking that the balance covered its fee too.

**Fix.** If the balance covers the waiting requests only without that fee, they are signed one at a time.

**Rejected.** Omitting the reservation whenever the known balance is short. That balance lacks later credits, so an account that spends its income would pay one order a block.

**Test.** `TestConcurrentPaymentsCanSpendTheWholeBalance`.
