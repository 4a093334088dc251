# The example shop marked an order as paid by a refunded transfer, or not at all

**Found by** an independent test of the example with `notify`.

**Cause.** The shop kept the first webhook, although those of a block are concurrent. It also looked up the raw memo, while the ledger compares its canonical form. A webhook had neither the order nor that form.

**Fix.** A webhook has `index` and `canonical_memo`. The shop keeps the earliest transfer, and its reconciliation stores the proved one.

**Cost.** Two more fields in each webhook.

**Test.** `TestOrderIsPaidByTheFirstTransferInAnyOrderOfWebhooks`.
