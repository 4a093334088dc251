# How a wallet delivers a payment

**Problem.** Every wallet asked three hosts for a list after 1.5 s or the first round of refusals, so a stall produced a flood of lists.
A payment also took three requests (nonce, submit, wait), and fixed delays made a paused producer cost 300 ms or more.

**Noticing a paused producer with one request.** A timer on the receipt alone must exceed 1.5 intervals, or it hedges healthy payments.
`Expect: 100-continue` makes any released node acknowledge when it starts to read the body, and the client does not wait for that before
it sends. Behind a proxy that acknowledges by itself, only the receipt timer remains.

A scratch program made 1,000 `Fork(...).Deliver` calls a second for 10 s in each condition, on a default devnet and busy cores. Times are in ms.

| Blocks | One of 4 producers | Requests per payment | Median of its phones | Median of the others | p99 of its phones | p99 of the others |
|---|---|---|---|---|---|---|
| 50 ms | Healthy | 1.01 | 64 | 64 | 99 | 100 |
| 50 ms | Paused | 1.32 | 115 | 63 | 491 | 435 |
| 50 ms | Stopped for 200 ms of every 250 | 1.59 | 265 | 195 | 485 | 415 |
| 1 s | Healthy | 1.00 | 691 | 681 | 1,264 | 1,231 |
| 1 s | Paused | 1.25 | 854 | 733 | 1,408 | 1,276 |
| 1 s | Stopped for 200 ms of every 250 | 1.12 | 900 | 783 | 1,637 | 1,456 |

The rest of the tail hits all phones alike, so it is the chain's and not the client's.

**When to ask for a list.**

| Rule | Verdict |
|---|---|
| Two verified blocks have passed | Not enough by argument: every wallet that waited through a stall qualifies at the same moment |
| The chain keeps half of its pace | Not built: producers that stay slow would prevent lists for good |
| Two blocks, then as long again as the wallet waited for them | Built and wrong: one endpoint that hung the polls made a censored payment take 8 to 9 s on a healthy test chain |
| Two blocks, then as long as the verified numbers lag behind the interval, at most 20 s | Chosen |

The price is a later list on a chain that is both slow and censoring. In `list-flood` on saturated cores, with blocks about 1.3 s apart, the
slowest list took 7.8 and 12.6 s, against 2.3 s in version 0.1 on an idle machine. A due list then still waited for the next poll.
It no longer does, which was not timed. `TestKnownBugSlowChainPostponesTheListOfACensoredWallet` shows the delay. It stays because a wallet sees the same
from a slow chain that censors it and from one that drains a backlog, where lists prolong the stall: late blocks without its transfer.

Refusals with 429 or 503 no longer count as censorship, since a stall causes them. A denied read of the account still does, because no
slow producer denies one, and a list that is ignored halts the chain before two blocks can pass.

**Skipping the nonce read** made a payment `replaced` when a second device had paid in between. The sender therefore signs again in
that case, once the history proves that the order is unpaid.

**Liveness.** Only a rising number proves progress, but waiting for one would add half an interval to every first balance. A timestamp
that agrees with the local clock is accepted at once. Any other makes the client wait for a block, and learn the clocks' offset from it.

## The delivery policy

The Go and TypeScript clients use these timers. `docs/clients.md` has the summary.

Each client keeps its own random order of the endpoints, with its `PreferredEndpoints` first: name the nearest gateways there. One that
fails or is overdue goes last for 10 s. An overdue request stays open while the next endpoint is asked.

| Overdue after the measured time for | At first | At least |
|---|---|---|
| A read, or the `100 Continue` of a submission | 300 ms | An eighth of the block interval, from 50 to 300 ms (`HedgeDelay`) |
| A receipt | 1.5 intervals plus 300 ms | 1.5 intervals |
| A page of history | 1 s | 300 ms |

The measured time is the smoothed mean plus three mean deviations, and at least 1.25 times the mean.

| Event | Reaction |
|---|---|
| A producer is unreachable, silent or gives a false answer | The next one is asked at once |
| A producer refuses the transfer, or its receipt is overdue | The next one is asked at once the first time, and then one per backoff step |
| Overload refuses a part of a batch | That part is resent after `retry_after_ms`, while the request waits for the rest |
| Two producers have refused with `not_ready`, or the only one has | Later requests wait at their producers for the end of the stall (`stall=wait`) |
| A producer holds a request, for up to 14 s in a stall | It gets no second one, and while two hold one nobody does, until blocks have passed the transfer by. Before `InclusionDelay` has elapsed, that lasts at most twice the receipt's delay plus 2 s |
| No receipt after the longest of 1.5 s, one interval plus 500 ms, and the measured time (`InclusionDelay`) | Producers and hosts in turn are asked for the latest block, one per backoff step. A producer that is overloaded, or holds the request in a stall, is asked less often |
| More verified blocks than the pipeline depth have passed the transfer by, or one whose timestamp is 150 ms after the submission | Three hosts are asked for an inclusion list, with a proof of funds if there is one |
| By then the chain has fallen behind its interval by over one block plus 500 ms | The list waits as long as that excess, at most 20 s, so that a stalled chain can drain its backlog |
| Every producer denies the account's read with a 4xx status other than 408 and 429 | The list is requested at once |

A backoff step starts at 500 ms and doubles up to 4 s. Each wait is a random 0.5 to 1.5 steps, and an endpoint gets no request within its `Retry-After`, up to 10 s.

`Client.Deliver` applies this policy to a transfer that the caller has signed, and stores no payment. `Client.Fork` makes a
client with its own connections and endpoint order that shares the verified blocks, for load generators.
