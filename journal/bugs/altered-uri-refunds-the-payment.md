# `refund` returned the true payment under an altered URI

**Found by** an independent test of payment requests. The manual had warned of it.

**Cause.** The URI is unsigned, and the command judged each transfer by it.

**Fix.** `wallet request` stores each URI under its chain, recipient and reference, and `refund` and `request-status` refuse other terms.
Without a stored URI, `refund` returns a transfer only if the merchant keeps an earlier one of the same amount. Anything else needs `--own-uri`, or `--all`, whose result does not depend on the amount or the expiry.

**Rejected.** Trusting any URI that some transfer pays: the customer sends 1 more, and alters the amount to 1. Signing the URI: a backend that issues requests holds no key.

**Cost.** A backend that makes its own URIs passes `--own-uri`. Each request of the command leaves a file of about 200 bytes.

**Test.** `TestRefundKeepsTheTruePaymentWhateverItsInputs`.

**A replaced request.** An independent test of the fix issued a reference again, and then refunded the first URI with `--own-uri`, as advised. That returned the payment of the second.
A transfer that pays any issued URI is now kept, unless the given one has its own payment (`TestRefundOfAReplacedRequestKeepsThePaymentOfItsReplacement`).
