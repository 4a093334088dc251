# A censored phone never reached the hosts

**Found by** a code review and an independent test of the TypeScript client, both on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| One expired transfer kept every later payment `queued` while producers refused the wallet | Its expiry needs an account proof, and a checker proves only a sender that it has just listed. The wallet listed a probe only for its very first read | `checkAccount` lists a probe when the read fails and a transfer is overdue, as the Go client does |
| With one lagging host first in the client's order, a payment was `halted` on a live chain and got no list | Every poll asked the same host, and an old certificate is a valid answer | Each poll starts at the next endpoint. Before it reports a halt, the wallet asks up to 8 producers and 8 checkers for a newer block |

Asking every endpoint in every poll was not built: each waiting phone would send 16 requests a poll for as long as a halt lasts.

**Cost.** One round of up to 16 requests when a call first sees a halt, and one inclusion list for the proof of an expiry.

**Tests.** `a lagging checker neither shows as a halt...` and `a transfer that expired offline does not block...` in `sdk/typescript/test/delivery.test.ts`.
