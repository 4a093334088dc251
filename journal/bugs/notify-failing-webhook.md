# One failing webhook stopped all later ones

**Found by** independent tests of the connectors and of integrations.

| Trigger | Cause | Fix |
|---|---|---|
| A payer's memo that the receiver refuses, such as U+0000 | The position waited for every webhook of a block | After 5 s the webhook moves to a file in `notify-queue/`. U+0000 becomes U+FFFD |
| A receiver with a rate limit | 32 deliveries retried independently, and their retries kept the limit exceeded | `Retry-After` pauses all requests |
| A URL with a trailing CR, a space or an `@` | One form was checked and another used, and the parser's error held the password | One function parses it, and its error omits the URL |

A status does not say whether the receiver is down or refuses this content: a crash behind a proxy gives 502 for both. Only a failed dial cannot depend on the content, so only that keeps the order without a limit.
While the queue has an entry, a webhook moves there at its first failure. Otherwise a payer could cost every block 5 s.

An independent test of this fix found two more ways to block. A queued webhook's `Retry-After` paused everything again at each pass, so it now pauses only the queue.
A receiver that hung on one address cost 15 s for each block that paid it, so that address's webhooks now bypass the ordered path until one is answered.

**Rejected.** Sending the next webhook as a probe, and queueing only if that succeeds: many refused ones in a row defeat it. Dropping a webhook after some attempts: that loses it.

**Cost.** An outage of over 5 s behind a proxy that answers now gives up the order. In return it no longer needs the blocks to be retained.

**Tests.** `TestFailingWebhooksDelayOthersOnlyOnce`, `TestWebhookThatKeepsFailingIsKeptAndBlocksNoOther`, `TestReceiversPauseAppliesToEveryWebhook` and `TestWebhookURLIsUsedAsItIsChecked`.
