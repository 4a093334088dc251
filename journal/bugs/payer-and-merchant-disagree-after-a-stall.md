# After a stall, a payer's result differed from the merchant's

**Found by** an independent test of payment requests, in both clients.

| How it showed | Cause | Fix |
|---|---|---|
| The payer saw success, and the merchant `late` | A transfer expires by block number, and nothing compared its receipt with the request's time | `Send` returns `ErrPaidLate`, `payInvoice` throws `paid_late`, and the command exits with 1 |
| An open request was refused as expired | The deadline's number counted from the latest header, and the current number from an older proof, as if no block had been late | The estimate only triggers a read of the latest block. Its timestamp decides |

**Rejected.** Preventing the late payment needs an expiry by time in the transfer, which is a change of the protocol. Wrapping `ErrTooLate`: that error says that no money moved.

**Cost.** A caller can now get an error with a final payment. A request near its expiry takes one more read.

**Tests.** `TestPayerLearnsThatAStallMadeItsPaymentLate`, `TestRunningSenderRefusesAnInvoiceOnlyByTheChainsTime`, and the same cases in `invoice.test.ts`.
