# Gateways

docs/gateways.md has the design, the current figures and their method. This entry has the decisions, each change's gain and the failed runs.

## The problem

Phones could only talk to the producers. A producer accepted 1,024 event streams, none filtered by address, so a recipient had to poll the
consensus machines. Only producers held the ledger.

## Decisions

These alternatives were rejected on paper, not built.

| Decision | Alternative | Reason |
|---|---|---|
| Follow over the HTTP API | Join the mesh | A gateway then needs no key, and stays off the nodes' event loops |
| Execute a sealed block while hosts vote | Fetch it once it is final | Execution leaves the receipt's critical path |
| Two feeds, and each batch to two upstreams | One, with failover | A slow or censoring upstream delays nothing. It doubles that traffic |
| A subscription is a long poll of the history | A stream | It needs no streaming in a phone or proxy and no state on the node. Its account proof reveals an omission |
| Reuse the producers' syncer, with rebuilding from hosts | A second catch-up path | One mechanism |

## Memory and garbage collection

| A waiting subscription | KB with TLS |
|---|---|
| In net/http, HTTP/2 | 88 |
| In net/http, HTTP/1.1 | 61 |
| Parked, with two goroutines | 28 |
| Parked, without a goroutine | 14 to 17 |

The first three are from the commit that introduced parking. The last is the growth of resident memory on the machines below, where two goroutines took 21 to 24.

## Runs on separate machines

Four gateways with 56,000 phones, 5,000 payments/s, 50,000 reads/s and 100 ms blocks. Batched `bench` had a receipt p99 of 166 ms. One run a row, in this order,
so differences of 10 ms mean little.

| Change | Receipt p50 / p99 | Notification p50 / p99 | Gateway cores |
|---|---|---|---|
| At first, with 7 of 8 generators | 145 / 265 | 156 / 299 | 4.28 |
| `GOGC=1500` in the generators | 153 / 280 | 168 / 326 | 4.51 |
| No goroutine for a parked request, and `gc_percent` 150 in place of 60 | 143 / 228 | 153 / 252 | 3.96 |
| More look-up workers, no second verification of a balance, pooled proof writers, and `gc_percent` 100 | 144 / 221 | 149 / 231 | 3.64 |

**Wrong guess:** that the generators' collections made the tail. Removing them gained nothing. The gateway's profile had 18% in marking, and 8.5%
in scanning the stacks of 28,000 goroutines. The parking change and its `gc_percent` were not measured apart. 150 took 47 KB a connection under load, so it became 100.

A goroutine had existed to notice a client that leaves. Without any check, a departed phone would hold its descriptor for up to 30 s. One `poll` of all parked
descriptors each second is portable, unlike epoll. Its cost at 100,000 connections is not measured.

The largest remaining cost of a payment is its TLS handshake, 18% of the gateway's time, half of it the hybrid key exchange. Session resumption was not tried.

### Reads

With half of the cores as look-up workers, balances stayed at 29,000 to 33,000 a second while the process used under 5 of 8 cores. A released slot goes to a
goroutine that is runnable but not running, so the pool idles. Verifying the proof that the node had just built took another 8.6%.

| Look-up workers, after removing that verification | Balances/s, 12 s on different machines |
|---|---|
| 8 | 39,800 |
| 16 | 60,100 |
| 32 | 54,600 |

Old receipts rose from 8,900 to 18,000 and 23,000 a second, but those runs sampled blocks differently. Pages did not gain: 885 with two bulk workers and 800 with four, on other accounts.
Each entry of a page reads its bucket, and hashes that bucket's IDs and results again. Storing those trees is the next step.

### A killed gateway

In the first run, notifications took 11 s, 13 s and once at least 15 s, while the slowest receipt took 1.4 s. Readers saw timeouts from that gateway, so
probably some of its 13,500 closing packets were lost, and those phones waited for their polls to end. Gateways serve no HTTP/2, so the client's pings did not apply. With TCP
probes after 5 idle seconds, the slowest notification took 5.4 s. Polls of 8 s would also help browsers, but would cost a gateway with 100,000 phones 12,500 requests a second.

### Starting together

Four gateways installed a snapshot of 3,000,000 accounts in 25 to 31 s, and eight of ten took 70 to 82 s. Their logs all named the first upstream, which gives all gateways a quarter
of a core. Each gateway now shuffles its upstreams. That was not measured again.

### Invalid runs

Generators that rounded the start time on their own started 5 s apart in one run, which was discarded. Several machines at times ran far slower than the others. One was replaced
after the first two runs, and one was left out of the last ones, after it had missed the start of the first run with a killed gateway.

## Following from the hosts

`exit-without-producers` once proved 98 of 100 balances, on a machine with a load average near 190. The probable cause is that the gateway fell over 500 ms behind and answered `not_ready`, as it should.
The Go client gave up at once, although it already repeated a read whose answer was older than its own block. It now treats both alike.
