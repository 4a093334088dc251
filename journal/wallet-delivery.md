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
