# Admission by delay

## Problem

At full size the chain carried 17,100 receipts/s of 50,000 offered, with half of the producers' cores idle. One block of 50,908 took 1.8 s, and the next
three were cut to 10,000. The old rule ([overload.md](overload.md)) sized a block by the sum of its stages, although two blocks overlap. It took the lower of two
estimates, and a flood detector replaced the measurements by those of whatever small blocks came before. One sender's burst of 400,000 stopped at 58,000.

## The rule

The capacity is what the slowest stage handles in one period. A block holds one capacity, and the backlog `pipeline_depth` + 1. A block's stage time is
F + n c with both unknown, so it gives a lower bound (F = 0) and an upper bound (F = 300 ms). The estimate moves only when a bound forces it.

| Option | Outcome |
|---|---|
| Refuse while the oldest transfer is older than the target | By argument: a flood from idle gets the target times its own rate admitted |
| A window of the delivered rate times the target, as in TCP | By computation: with 1 s blocks a step from 5,000/s to 100,000/s is refused for three blocks |
| Take F from the fastest recent block | By computation: an empty block skips the relay, so 5,000 transfers extrapolate to 47,000/s where 116,000/s is right |
| Floor: the highest of three lower bounds | On contended cores the backlog limit jumped between 72,000 and 161,000 while blocks carried 30,000/s. Certificates arrive in bunches, and the second looks fast |
| Floor: their median | The model refused 12,000 transfers of a step to 100,000/s, because a raise came one block later |
| **A lower bound counts only within its parent's upper bound** | Chosen. The model refuses none |
| A fourth stage for the pipeline's slots, the time to the certificate over the depth | Dropped: the time between certificates already covers it, and one stall made two slow blocks |
| Any slow block of 5,000 bounds the capacity | In the model, a 9 s stall at the nominal load then refused 1,050 transfers. A block now needs 7,500 |

The assumed 80,000/s is a trade-off. The arrival rate does not tell a sustainable step from a flood, and a slower network pays with one long block:
`overload` had a gap of 2,704 ms against its bound of 3,000, with the portable verifier. Letting a block's ordering time bound its child did not help: 2,920 ms.
The signal that does differ is the queue of forwarded transfers, which grows only if verification alone saturates the cores. While it holds over a quarter of the verified count,
a block takes only the proven capacity: 1,801, 1,775, 1,665 and 2,788 ms, and 2,773 on 16 contended cores. The long ones are unexplained. With an eighth, which is the threshold now: 1,961, 1,622, 1,628 and 1,734 ms.
A faster network postpones part of its first two blocks. A stage whose fixed cost exceeds the period, as under a lasting fault, still drives the capacity to its floor.

## Nonce gaps

Wrong guess: that a nearly full backlog identifies overload well enough to refuse gaps. Once most busy senders have a refused nonce, the remaining traffic no longer fills the backlog.
At 100,000/s offered, 134,000 transfers were then verified and left waiting. With an area of a sixteenth of the backlog limit, 7,000 to 15,000 wait.

The first version of that was metastable. A stall of one producer filled the area, and `bench` retried a transfer whose request it had aborted only after 1 to 4 s,
so its sender's gap stayed. A refusal by the mempool proves that the transfer is not pending there, so it now joins the ordered resends.

Each transfer that fills a gap moves the sender's waiting ones in their array. The limit of 8,192 nonces ahead bounds that at about 450 KB.

## Order within a block

Max-min fairness put a busy sender's second transfer behind every other sender's first. Under overload only the quarter for the oldest served it, after up to 12 blocks, and a
request waits for its last transfer. With the backlog bounded by delay, arrival order keeps the target for everyone. Only senders with over a sixteenth of a block still take turns.

Selection now includes senders that wait for funds, and then follows the credits of the transfers that are certain to succeed. A credit from a transfer that may fail funds nothing.

## Refusals in a stream

A request that waits for its admitted transfers would report its refusals a target delay late, and they may be the nonces that others wait for. So the refusals come first, on a line of their own.
With only one more line, a transfer behind a nonce gap held back its whole request: at 60,000/s the p99 from a certificate to its receipts was 11.9 s. Receipts now follow every 500 ms.
It is a parameter, because clients of 0.3.0 rely on the immediate answer. The order of resends was chosen by argument: strictly oldest first spends the capacity on
transfers that have timed out, and newest first starves the busiest senders, whose gaps are the oldest. `bench` now takes the oldest within half of the timeout.

A refusal still decodes and hashes its transfer, about 3 µs on one producer, because fee priority and idempotent retries need both. Only a full verification queue refuses a request unparsed.

## Figures

Single runs on a 32-core AMD EPYC virtual machine that ran nothing else. The hard cases have 4 producers and 2 hosts on 9 cores, a generator on 3, and 100 ms blocks; two ran side by side.
"First" has the rule with the last floor, the gap area, the stream, dependent transfers and newest-first resends, which were not measured apart. "Second" adds arrival order,
the resend order and the fix of the metastable gaps. It ran on another machine, with the portable verifier, so the columns do not isolate its gain.

| Case | Before | First | Second |
|---|---|---|---|
| One sender, 400,000 in 2 s: receipts | 58,000 | 400,000, p99 12.2 s | |
| 45,000 to 50,000/s for 20 s: in blocks per second; receipts within 10 s | 22,723; 216,982 | 29,183; 402,402 | 33,645; 628,614 |
| 80,000 to 100,000/s | 22,548; 353,993 | 22,046; 331,211 | 31,682; 514,070 |
| 200,000/s | 26,016; 373,215 | 33,684; 555,054 | |
| `scripts/benchmark 60000`, 20 s and then 15 s: final per second; receipt p50 | 29,742; 15.9 s | 33,076; 5.0 s | 45,459; 4.4 s, with 3% idle |

With receipts streamed as they become final, also on the portable verifier:

| Case | Result |
|---|---|
| One sender | 400,000, p99 6.2 s |
| 30,000/s | All final, p99 520 and 356 ms in its two windows |
| 100,000/s | 33,170 in blocks per second; 659,936 receipts within 10 s, against 514,070 with one line of receipts. 124,375 admitted ones were later |
| `scripts/benchmark 35000 20s` | All final, receipt p50 1,225 and p99 1,765 ms, 21% idle |
| `scripts/benchmark 60000 30s` | **Missed**: 38,646/s, and 110,069 of 1.8 million without a receipt in 30 s, with 5% idle. Sixteen nodes verify every signature, which is 45% of a producer's CPU time |

`final_per_second` understates an overload, because it divides by the load's duration plus the timeout. Three of the four benchmark machines were checked, and none had AVX-512 IFMA.

Chains of five dependent transfers with 1 s blocks have a p99 of 1,061 ms, against 4,956 ms. Only the change of selection bears on that.

## Serial cost

`BenchmarkBlock` with 125,000 pending on 4 contended cores holds the exclusive lock for 2.0 µs a transfer, and 1.8 with the recipients' counters prefetched. The trie reads, 2 µs, are outside it.
The event loop used 0.2 µs of CPU time a transfer at 60,000/s. Its earlier 3.0 µs was wall time on saturated cores. JSON decoding is 5 µs of the generator's 27, and about 1% of the whole network's cost, so it stays.

## Alternating with release 0.3.0

Three runs of each on a quiet machine of 32 AMD EPYC cores without AVX-512, at 2702a12. So the vector verifier has no part in these gains.

| Case | 0.3.0 | Now |
|---|---|---|
| `scripts/benchmark 60000 20s`, audited: final per second | 31,647, 31,548, 32,298 | 38,630, 41,808, 41,579 |
| Its receipt p50, s | 18.0, 15.9, 14.6 | 6.3, 6.2, 8.1 |
| Its receipt p99, s | 29.8, 27.6, 26.2 | 25.0, 18.8, 24.2 |
| Its finality p50, ms | 769, 746, 732 | **1,567, 1,571, 1,528** |
| One sender, 400,000 in 2 s: receipts | 101,600, 78,400, 81,984 | 400,000 each time, with a p99 of 7.7, 6.5 and 6.6 s |
| Chains of five dependent transfers: p99, ms | 4,973 each time | 1,069, 1,061, 1,065 |

Finality under overload doubled, because the same load goes into fewer and larger blocks.

## The limits in detail

The **capacity** is the count of transfers that the slowest of ordering, certification and commit handles in one period, and a block holds at most that many.
Producers measure it on loaded blocks. It is at least 10,000, and 80,000 a second after a minute without such a block. One slow block does not take it below the rate of the block before. While verification lags, a block holds only what the last one proved.
While a backlog stands, its limit also follows the rate at which the last four blocks became final.
Admission compares the 4 leading bits of fees, so outbidding a fee above 15 takes up to 12.5% more.

| Limit | Value | Code | `cause` |
|---|---|---|---|
| Backlog: pending transfers that can execute and pay at least as much | `pipeline_depth` + 1 such blocks, or what that rate gives in as many periods | `overloaded` | `backlog` |
| Reserve beyond that for requests of up to 64 transfers | A sixteenth of it on each producer | `overloaded` | `backlog` |
| All pending transfers | `mempool_transfers` in `[producer]`: by default three full blocks | `overloaded` | `backlog` |
| Transfers that wait for an earlier nonce | A sixteenth of the backlog limit, at least 4,096, and up to 8,192 nonces ahead | `overloaded` | `nonce_gap` |
| Transfers that wait for an account or the funds for their fee | With those, a third of `mempool_transfers` | `overloaded`, `unknown_sender` | `unfunded` |
| One sender | Twice the remaining space | `sender_limit` | `sender_share` |
| Transfers that wait for verification; beyond it a request is refused unparsed | `max_queued_transfers` | `overloaded` | `queue` |
| Resubmitted transfers whose nonce is used, in a block that is no longer in memory | A quarter of a core for lookups, after a burst of 2 s | `overloaded` | `queue` |

While the backlog is over 31/32 full, no new transfer may wait. Resend after `retry_after_ms`, in nonce order from `expected_nonce`. A transfer that closes a nonce gap is exempt from the backlog limit.

Cheaper transfers that can execute count against no limit: at 21/16 of `mempool_transfers`, new transfers evict the cheapest. A waiting transfer is evicted after 60 blocks and 60 s, or after 3 blocks and
30 s while over a quarter of the space for such transfers is in use. A request that waited for an evicted transfer at a producer ends with the status `refused` and the cause `dropped`.
The metrics `bucketchain_producer_backlog_limit_transfers` and `bucketchain_mempool_evicted_transfers_total` show the limit and the evictions.
