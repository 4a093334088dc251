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

## Upstreams in detail

| Upstream | Use |
|---|---|
| Producers and other gateways | The nearest and one at another site push each sealed block, which the gateway executes while hosts vote, and then its certificate. Nothing of a block is served before that. A feed that is late for 2 s plus three blocks is replaced, and so is the older one if the gateway has had to fetch a block. Each batch of transfers goes to the nearest and a random remote one, at most 2 ms plus 1% of the block interval (up to 10 ms) after it arrives, and to another after 250 ms in which neither answers any batch |
| Hosts | Their certificates reveal lagging feeds. If the gateway does not gain on the chain for 600 ms, it rebuilds the blocks from their stored buckets. It does the same for older blocks that no other upstream stores |

A gateway checks a transfer's signature once, so a retry costs a lookup. During a stall it refuses transfers itself.

## Capacity tables

These runs used AMD EPYC virtual machines: gateways and load generators of 8 cores, 4 producers of 4 cores, and 4 hosts of 2 cores with 400 checkers.
The chain had 4 buckets and 3,000,000 accounts, so a certificate is 2.4 KB smaller than with 20,000 checkers. The network was tunnelled in user space,
which took about one core of a loaded gateway, with a 2 ms round trip and a 60,000-byte MTU. Processors differed by up to a factor of 2.

Each run lasted 30 s and verified every answer. Every payment opened a TLS connection with a full handshake, and went to a subscribed
phone. Reads were balances on open TLS connections. The batched runs went straight to the producers, without TLS.

Each of N generators ran:

```text
GOGC=1500 bucketchain bench --genesis FILE --endpoints URL,... --phones --connected C --rate R --duration 30s \
  --sender-skew 0 --recipient-skew 0 --partitions N --partition I --start-at T --samples FILE
go run ./experiments/gateway-reads -genesis FILE -endpoints GATEWAY_URL,... -kind balance -rate READS -start-at T
```

**The target of 1,000,000 connections was not measured.** The machines allowed a process 20,000 open files, so each gateway held about 14,400 and not 100,000.
That also lowers the load: a phone repeats its poll every 25 s.

### Ten gateways

143,000 to 144,000 subscribed phones, 5,000 payments/s and 50,000 reads/s. A cell lists each run, in ms. A gateway used 2.3 to 2.7 cores.

| Measurement | Batched | Phones | Target | Met |
|---|---|---|---|---|
| 1 s blocks: receipt p99 | 1,204 | 1,221; 1,219 | Batched plus 50 | Yes |
| Notification p99 | | 1,235; 1,235 | The same | Yes |
| Finality p50 | 188 | 192; 191 | Within 10% | Yes |
| 100 ms blocks: receipt p99 | 166; 167 | **272**; **1,026**; 193 | Batched plus 50 | In one run of three |
| Notification p99 | | **271**; **1,017**; 193 | The same | In one run of three |
| Finality p50 | 45; 48 | 47; **63**; 47 | Within 10% | In two runs of three |

In each of the two slow runs one generator of 12 fell behind its schedule. The other eleven had a receipt p99 of 182 to 216 ms, and of 236 to 258 ms.
The third run and those with 1 s blocks left out the second of those two machines.

| Growth of a gateway's resident memory, for each connection | KB | Target |
|---|---|---|
| Phones connected | 14 to 17 | 40 |
| Under the load, with its caches and garbage | 28 to **44** | 40 |

Neither figure has the kernel's socket memory.

### A killed gateway

One of the ten, with 14,400 phones, got SIGKILL 12 s into that load, with 100 ms blocks. In that one run no payment was missed or repeated. The slowest receipt took 1.3 s
and the slowest notification 5.4 s, against a target of 10 s. The Go client's TCP probes detect a silent gateway within 8 s. A browser or React Native
has no such probe, so there a machine that fails without closing its connections delays a notification until the poll times out, after over 25 s.

### One gateway and four

With 100 ms blocks and 14,000 phones for each gateway. Four carry 3.5 times the load of one, which is the target. Every gateway executes every block.

| Gateways | Payments/s | Reads/s offered | Reads/s served | Receipt p99, ms | Notification p99, ms |
|---|---|---|---|---|---|
| 1 | 1,500 | 15,000 | 15,000 | 202 | 218 |
| 1 | 2,000 | 20,000 | 20,000 | 283 | 326 |
| 1 | 2,400 | 24,000 | **18,700** | 348 | 421 |
| 4 | 5,000 | 50,000 | 50,000 | 221 | 231 |
| 4 | 7,000 | 70,000 | 69,900 | 309 | 362 |
| 4 | 8,000 | 80,000 | **65,800** | 373 | 450 |

### Reads

One gateway, one kind of read at a time and one run each, while the chain ran at 2,400 transfers/s. It stored 0.9 million transfers, and not the target's
100 million. [Stored history](../docs/performance.md#stored-history) has that size. These runs had half of this release's block cache and page workers,
and read three stored values for an old receipt, where this release reads two.

| Read | Per second | Target |
|---|---|---|
| Balance | 54,000 | 50,000 |
| Old receipt | **23,000** | 30,000 |
| History page of 20 | **800** | 1,000 |
