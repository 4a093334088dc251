# A producer did not reload its highest certificate

A lead from reading the code. A producer syncs a certificate before it serves the block's receipts, and writes the block afterwards. After a crash in between, `producer export` refuses the
older state and tells the operator to let the producer catch up. But a start ignored that certificate, so a producer without peers never caught up, although its disk had both the body and the certificate.

`Producer.Start` now accepts the stored certificate, and the block is committed from the stored body. The certificate does not count as a block that arrived after the start, so it
does not make the producer ready. `TestLoneProducerCommitsTheBlockOfItsStoredCertificate` fails without this.

A gateway stores no body before a block is final, so it needs an upstream in any case, which also supplies the certificate.
