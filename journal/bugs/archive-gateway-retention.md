# An archive gateway applied the wrong retention to its records

A review of the node's start found this by reading. The retention of certificates and votes was chosen from `gateway.archive` before the block store was open.

- A directory that stayed an archive after `archive` was turned off kept its blocks, and deleted its certificates and void certificates, which `audit` needs.
- With `archive`, the defaults replaced the whole `[retention]` table, so a raised `sealed_fraud_size` had no effect and fraud proofs were deleted at 256 MiB.

The gateway now lifts only the two counts, and does so if the opened block store is an archive. It costs nothing.
`TestDirectoryThatStaysAnArchiveKeepsItsCertificates` shows the first case. `TestArchiveGatewayKeepsItsConfiguredRetentionSizes` shows the second.
