# An archive producer called the certificate of a stored block pruned

**Found by** an independent test of the clients. A notifier that was further behind than `certificate_count` waited for an archive, although the producer served each block.

**Cause.** `GET /v1/certificates/{number}` answered `pruned` from the records before it tried the block, which holds its certificate.

**Fix.** It tries the block first. `TestEveryFailureHasAStableCode` expected the wrong answer of a producer, and now expects it of a host.

**Test.** `TestProducerServesTheCertificateOfEachStoredBlock`.
