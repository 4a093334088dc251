# A damaged certificate in a snapshot became the head

An independent test of the operator's tools noticed that a changed bit in the certificate of `state.snapshot` went undetected. The state's root covers the rest of the file.
After a restore, that certificate becomes the head, which the node then serves and builds on.

It is now verified before it becomes the head, at the cost of one signature check. Verifying it at every start was rejected: behind a stored head it is not used, and a refusal would cost the database.
`TestDamagedCertificateOfASnapshotDoesNotBecomeTheHead` shows it.
