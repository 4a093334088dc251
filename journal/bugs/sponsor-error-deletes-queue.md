# A sponsor's temporary 4xx deleted a phone's queued payments

**Found by** an independent test of the clients. A sponsor restarted with a new key and answered 422, or its proxy answered 404 while it was down. `resumePayments` removed every queued payment.

**Cause.** TypeScript took every 4xx but 408 and 429 as a refusal. Go takes only 403.

**Fix.** Only 403 is a refusal. After any other failure the payments stay queued, and the next attempt reads the sponsor's key again.

**Test.** `only status 403 of a sponsor service removes a payment`.
