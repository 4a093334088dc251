# One slow, silent or false endpoint blocked the TypeScript client

**Found by** an independent test of the TypeScript client on real processes, and a code review.

| Symptom | Cause | Fix |
|---|---|---|
| A response that stalled in its body hung the wallet and the watch past every timeout, on Node.js 20 and 22 | With `redirect: 'error'`, their `fetch` loses the signal in a garbage collection | The request races the client's own timer, which also cancels the body's reader |
| Empty pages with a cursor kept a restored phone from paying, and a lone surrogate as cursor threw `URIError` | The search followed up to 1,000 cursors without any progress | The last transaction of each page is verified, and its position must fall. A search that runs out of time penalizes its endpoint. Cursors are validated in one place |
| An account with over 100,000 newer transfers could never pay after a restore | The same limit of 1,000 pages, and each call began at the newest page | There is no page limit, and the next call continues at the last cursor |
| The first `open` waited 65 s for each silent endpoint | The genesis download had no hedge | It is hedged after 3 s, then 6 s, and so on |
| On a slow link, hedged pages made each other time out | The hedge and the timeout ignored arriving bytes | Each 16 bytes of a page or genesis add 1 ms to both, up to 20 s and 60 s. Their hedge delays double |
| By the code, as shown in Go: a rate limit restarted a long history at its first page, and a statement failed behind a load balancer | Neither request was repeated | A later page is repeated for 10 s after 408, 429 or 5xx, and a first page while the endpoints are behind |
| Valid pages of a pool of over 55,000 checkers were refused | Pages had the limit of 1 MiB of one receipt | They have the Go client's 16 MiB |
| A page with a full or disabled `localStorage` could not open a client on another storage | The lock's workaround for Chromium always wrote to it | The lock goes on without its revision |

A failover for each page, as in the Go client, was not built: one endpoint's cursor could then make an honest one look incomplete.

**Cost.** One more certificate is verified for each history page. An endpoint that sends junk at 128 kbit/s delays a page by up to 20 s, and the genesis by 60 s.

**Tests.** `sdk/typescript/test/slow-endpoints.test.ts`. The review's script for large pages now gets both pages and pays. It still fails, because it also expects a
statement of an account that the genesis funded, without `start`, for which `unexplained_balance` is the documented answer.
