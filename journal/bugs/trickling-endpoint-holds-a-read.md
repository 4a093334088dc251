# One endpoint at 40 kbit/s held a read for minutes

**Found by** an independent test of the fix for [slow links](wallets-starve-on-slow-links.md).

**Symptoms.** A censor that named a false epoch and padded its page kept a wallet from requesting a list. A padded history page stopped a watch whose clock was wrong. A watch stayed on a slow source during a backlog.

**Cause.** Arriving bytes extended a timeout without a limit, and only a probe could end the download. No probe helps once the other endpoints have given answers that do not end the read, or if the read has one endpoint.

**Fix**, in both request layers:

- Once an attempt has ended after a whole answer, bytes add at most 4 times the median duration of such answers to a request. They add 60 s more unless those endpoints outnumber the remaining ones, so that one quick liar cannot end an honest download at 128 kbit/s.
- When a probe's attempt ends early, the next endpoint continues the probe. Otherwise each endpoint would wait for a probe of its own.
- Any producer may serve a backlog's pages, and in TypeScript the later pages of a long poll.
- Bytes add at most 60 s to a page that must come from one particular endpoint among several.

**Rejected.** A fixed limit fails honest pages on a slow link, or lets each page take that long. A limit from the largest true page is 54 s for epochs at 40 kbit/s, and depends on the pool's size.

**Cost.** If most endpoints quickly answer that they lack the data, the one that has it gets little more than the plain timeout, also on a slow link. TypeScript then shortens its pages, and Go does not.
A read in which no endpoint ever completes an answer is still bounded only by its size limit.

**Tests.** `TestPaddedPageIsBoundedByTheOtherAnswers`, `TestBacklogPartsLeaveAnEndpointThatBecomesSlow`, and the last two tests of `sdk/typescript/test/slow-link.test.ts`.
