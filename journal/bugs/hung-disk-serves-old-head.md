# Producers with hung disks served the state before a final block

Superseded by [head-age-rule.md](../head-age-rule.md).

Found by an independent record of requests under faults. The file systems of three of eight producers froze between a block's seal and its commit. They had verified the certificate, and still served
the previous balances for as long as the disks hung. Their `detail` said that the height had no sealed header.

A producer may serve one block below a certificate while it commits that block. That allowance had no time limit once the write had started, and the three confirmed each other's head.

It now ends one block interval plus 500 ms after the certificate, and `detail` names the disk. A producer that has applied a later outcome no longer confirms another's head.
`TestProducersWithHungDisksServeNoHeadBelowTheirCertificate` fails without this.
