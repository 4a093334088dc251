# A full `ListForward` could exceed its size limit

**Found by** a lead from a reading of the code, which the test below confirmed.

**Symptom.** With 32,768 checkers and 512 backup committees, 64 funded transfers gave a message above 1 MiB, which the author refuses as malformed. With the default 20,000 checkers and 100 buckets it has about 0.6 MB, so the defaults were not affected.

**Cause.** Each proof of funds has its own copy of a certificate, and only the count of candidates was bounded.

**Fix.** The forwarder splits the candidates by size. Sending each certificate once would change a released message.

**Test.** `TestFullForwardWithBackupCommitteesDecodes`.
