# Wallets never caught up on a slow link, or behind a slow endpoint

**Found by** an independent test of the clients, with a pool of 20,000 behind links of 128 to 512 kbit/s.

| Symptom | Cause |
|---|---|
| A Go wallet that had missed 18 epochs never paid, and stored none of them | One page of up to 64 epochs, requested from four endpoints at once, had a fixed 10 s |
| A Go watch never reported a backlog, and a new store never paid | Hedges and timeouts ignored arriving bytes. A first page that took seconds also counted as an old head |
| A phone's watch repeated one page forever | Arriving bytes added at most 20 s to a timeout, and the page needed 29 s |
| One endpoint held a phone for 13 s an epoch | All pages were one attempt, which was not hedged after its first answer |
| After a search of over 2 minutes, a wallet signed an expired transfer | The expiry followed from the read before the search |

**Fix**, with the same rules in both request layers:

- Each byte of a page, a block or a genesis counts as progress for 0.25 ms, up to 4 s ahead. That time is exempt from timeouts, and no hedge starts in it.
- A probe tells a slow link from a slow endpoint. After 2 s, 5 s, 12.5 s and so on, the next endpoint is asked for a quarter of that age, and at least 0.5 s. Whichever download is behind and would stay behind is then cancelled.
- Concurrent calls share one download of epochs, in pages of 8 that fail over singly. A short page keeps its epochs and moves on to the next endpoint.
- Go's search starts with pages of 50, until one arrives within 2 s of its first byte. Counting from the request kept them short at an endpoint that only answers late. The later pages of a Go statement may come from another endpoint, and if the result then fails, the first endpoint is read again alone.
- TypeScript shortens its pages after a slow one, since React Native shows no arriving bytes.
- A phone's interrupted search continues at its furthest cursor with any endpoint. Two endpoints that took turns used to read each page once each.
- A wallet reads its account again after a long search or catch-up.

**Rejected.** A least rate alone, as TypeScript had, keeps any endpoint that sends just above it, and fails downloads that share the link. Counting all of a client's bytes as progress would disable the timeouts of a busy one.
The first version also counted small answers. Producers that all sent junk would then have kept a wallet from the hosts for minutes, so those are hedged as before, also while they wait for epochs.
The long poll of a watch keeps its fixed timeout, because no probe would replace its endpoint.

**Cost.** Probes take up to a fifth of a slow link. If every endpoint sends junk for a page at over 32 kbit/s, only the size limit or the caller ends the read.

The limits of the extension are in [trickling-endpoint-holds-a-read.md](trickling-endpoint-holds-a-read.md).

**Tests.** `client/slow_link_test.go` and `sdk/typescript/test/slow-link.test.ts`: 30 epochs and 500 payments at 128 kbit/s within twice their bytes' time, and past an endpoint at 16 or 160 kbit/s.
