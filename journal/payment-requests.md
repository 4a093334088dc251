# Payment requests

## Problem

A shop had to dictate an address, an amount and an order ID. Nothing stopped a payment after the offer had ended, and nothing showed that two people had paid one order.

## Choices

**The reference is the memo, and the idempotency key derives from the recipient and the reference.** The existing 16-byte reference hashes the sender's key, so a merchant cannot look an order up by it: it would have to try every open order against every payment.
The memo is a direct index. The recipient is in the key because two shops both have an `order-1`. The amount and the expiry are not, so a request that is issued again with other terms conflicts in place of being paid twice.
The first prefix was `invoice/`. A released app may well use `invoice/ADDRESS/N` for its own keys, which the TypeScript wallet would then have treated as expired requests. Hence `bucketchain-request/`.

**References are ASCII without spaces.** Unicode memos have a canonical form that has changed twice, and each change could pay an order twice. Without spaces, the memo `refund of ID` can never pay an invoice.

**The unit is in the chain's configuration.** Solana Pay and BIP 21 put decimal amounts in the URI, because their units are fixed. Here a `decimals` parameter would let a request show 1,000,000 as 1.00. An app could pin the unit beside the genesis hash, but the command line and the explorer have no such pin. Chains of version 2 have no configuration, and show counts.

**The chain's time decides the expiry.** The first idea was the local clock, but payments are promised to work with any clock, and a phone that is 5.5 hours ahead would refuse every request. The deadline becomes a block number, from the latest verified header and the interval.
A lagging endpoint or a slow chain can therefore let a late payment through. The merchant sees it as `late`. An expiry in milliseconds in the transfer would be exact, and would change a released signed format.

The check comes after the search of the history. Before it, a second device would report "expired" for a request that the account has paid.

**The phone stores deadlines beside its state.** A payment that is queued offline is signed after a restart, so an expiry in memory is not enough. A field in the queue and in each open record (which can be queued again) needs a fourth storage version and its migration.
A separate list needs none. It fails safe: a request's key without an entry counts as expired, so entries can be dropped once they have passed.

**A refund cannot hit the true payment, even with missing receipts.** `paid` is the first qualifying transfer among those given. Leaving receipts out can only promote a duplicate, which delays its refund.

## What changed on the way

The first interface matched one invoice against a list of receipts. Writing the shop's reconciliation showed that this is quadratic in a day's orders, with a hash for each pair. `InvoiceLedger` indexes the receipts once.

A truncated URI was a worry, since `amount=1250` cut to `amount=12` still parses. The chain is last and has a fixed length, and both clients test every prefix.

## A predecessor's request

`request-status` and `refund` refused a request of an earlier chain, so a duplicate from just before a successor genesis could not be refunded. They now read the statement of every chain from the request's to the pinned one.
Each ends at the number that its successor names, so a reverted payment is not refunded. The hash of that block is compared too: after two final blocks with one number, an honest archive of the other branch caused the refund of a payment that the successor lacked. Receipt files in place of archives were rejected: they cannot show that no earlier chain has the refund.
