# `submitPayment` gave the sponsor a transfer that could execute

**Found by** an independent test of sponsors in TypeScript.

**How it showed.** An app's own `Sponsor` refused, and later posted the transfer with its signature added. The money moved after `sponsor_refused`.

**Cause.** `replaceDraft` returned the signed transfer, whose type hid the signature. Only the HTTP sponsor cleared it.

**Fix.** It returns the transfer with a zero signature, as Go does. That costs nothing.

**Test.** `submitPayment gives the sponsor no transfer that can execute`.
