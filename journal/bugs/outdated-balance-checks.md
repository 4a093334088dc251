# Batches overdrew the account, and fees burned

Independent tests of both clients found batches that were paid in part while their other rows failed: after one failed read, behind an open payment,
and when the going fee spent the funds of the last row. The guard against a high fee compared with the balance from before the wallet's last payment.

## Cause

Each check had its own idea of the balance: a cached one, one without the open payments, or none after a failed read. The surcharge for the going fee
counted only the requests that were being signed.

## Fix

The available balance is that of a verified read, less every transfer that the store has signed for later nonces. A batch and a high fee need a read during the
call, which is retried and then made through checkers. A batch is checked with the other running ones, and again before each reservation and group. A shortfall or
a `failed` receipt makes it read again and stop. The surcharge comes from what all waiting requests leave. A gap filler expires with the payments behind it.

The first version judged by a batch's last row whether its reservation was paid for. An independent test put a paid row last, and an exactly funded batch was refused.

**TypeScript** also subtracts the checked payments of running calls for single and queued payments. Signing stops after 5 s and sends what it has, so a slow `Signer` makes progress.
A repeated batch sends its stored rows first, which had filled the 1,280 slots. Its tests are `funds.test.ts` and `queue.test.ts`.

**Cost.** A batch that no producer and no host gives a balance signs nothing. If producers refuse the read, it starts about 5 blocks later.

**Tests.** `client/balance_test.go`.
