# Cheap and prompt refusals

## Problem

[Shedding by queueing delay](load-shedding.md) left a gateway of one core far from its targets at three times its capacity. A timeline at 9,000 phones a second showed why:

- The accept loop also wrote the refusals, got 12% of the core and fell behind. The kernel's queue of 4,096 stayed full, so even `/metrics` timed out, and 43% of the phones timed out. The arrival queue saw none of that wait.
- A refusal cost about 29 µs against 200 for a served phone, and a refused phone came back every 2 to 4 s.
- `bench` suspended every phone after 1.5 s at 12,000 a second, also one whose receipt was about to arrive. That part of the collapse was the generator's.

With a cost of s for a served phone and r for a refusal, k times the capacity and a requests for each phone leave a goodput of (s - k a r) / (s - r) of the peak.

## Options

| Option | Outcome |
|---|---|
| Accept bare descriptors, and register only started ones with the runtime's poller. Send the refusal with `MSG_MORE`, so that it shares a packet with the close | Chosen. A refusal is four system calls |
| `net.FileConn` for the started ones | By reading: about 15 more system calls for each served phone. A `net.Conn` on `os.File` needs two |
| Only the queue's goroutine refuses | Chosen. The accept loop then keeps the kernel's queue empty |
| Date each arrival by `TCP_INFO` | Not built. After a pause of the process it would refuse every waiting connection, although no core is busy |
| The retry delay is the overload's duration so far, from 2 to 10 s | Chosen. It needs no rate, and a short overload keeps its short delay. The Go client granted only 4 s |
| Timeouts of 750 and 50 ms, as before | Replaced. The short one emptied the queue, which restored the long one: seconds with 11,000 queued connections and no refusal alternated with bursts of refusals |
| Keep the short timeout while refusals continue | By argument: each block's answers take over 50 ms, so a sustainable load would be refused for ever |
| **While refusing, keep only what the recent rate of starts serves in 750 ms** | Chosen. One limit holds in both states, and the delay falls as the overload grows |
| `TCP_DEFER_ACCEPT` | Not built. A transfer that follows its connection's start now takes a turn of its own, on every system |

Two faults turned a busy client into errors. A shed connection without a request was closed, and one with a large body was reset, which `overload` counts as unanswered. Only a whole request is now refused on the bare socket.
And 12,000 connections that a starved generator had opened early all submitted at once, past the queue.

## Batches

**Wrong guess: that 15 to 18% of the transfers get no refusal.** `timed_out` also counts a transfer that was refused at once, and admitted too late on a resend. With 80,000/s offered to 33,000/s, 13% timed out, and 0.2% were never refused.
That is now `unanswered`. Those transfers entered behind a nonce gap in the first second, and their senders' earlier nonces were refused. They fill the gap area until their eviction.

**Wrong guess: that producers refuse forwarded transfers.** Only the pool's capacity applies to those, and none was dropped in these runs. A follower fetched what still waited in its own verification queue ([transfer-cost.md](transfer-cost.md)).

A refusal in a batch costs a producer about 3 µs, a tenth of its time at seven times the capacity. So nothing is refused before it is parsed.

**The backlog ignored the size of a full block.** With 10 buckets a block holds 30,720 transfers, but producers admitted 240,000. In `overload`, admitted transfers had a p99 of 7.8 s while each block was final after 340 ms.

**The going fee fell between blocks.** In `fee-flood` on a starved machine it was `min_fee` after 5 of 30 blocks of the flood. Wallets that signed then were refused or queued behind the flood, for 8 to 12 s. It now lasts 5 s.

### One estimator in place of two: not kept

[The final rate](backlog-by-final-rate.md) corrects the stages' estimate, because the stages omit the hand-over between leaders. Counting ordering from when a block could have started should have made that correction unnecessary.
The fluid model with log-normal noise on each stage, 150,000/s offered to about 40,000/s, 1 s blocks and 20 seeds gave these delays of admitted transfers:

| Noise; hand-over for each transfer | Both estimators: p50, p99 | Stages only |
|---|---|---|
| None; 10 µs | 3.1, 3.3 s | 3.1, 3.5 s |
| σ 0.3; 10 µs | 3.2, 5.3 s | 3.4, 5.7 s |
| σ 0.6; 20 µs | 3.8, 11.3 s | 4.4, 12.1 s |

Where the hand-over was the only bottleneck, the mean delay was 9.8 s against a target of 3. It depends on the parent's size and was charged to the child, so sizes oscillated.
The model also shows that the p99 of 5 s is three blocks of varying length, and that the first 5 s of a flood are worse, at 6 to 9 s, because of the assumed capacity.

## The Go sender

A partly refused batch ended its request, so the sender resubmitted the admitted transfers too, after a backoff that grew although receipts arrived. It now streams, and resends only the refused part. Its gain was not measured.
The TypeScript wallet still resubmits all open transfers, because React Native's `fetch` does not stream.

## Figures

Three alternating runs each on 32 AMD EPYC cores without AVX-512, with three networks side by side. Both builds have the new generator, and neither holds the going fee.
The phones pay through a gateway of one core. The rows with `scripts/overload` lost up to 6% of their CPU time to the hypervisor. The changes were not measured apart.

| Case | Before | After |
|---|---|---|
| `scripts/overload 3400 phones`, about the peak: receipts/s | 1,447, 3,291, 2,978 | 3,296, 3,390, 2,743 |
| 12,000 phones/s for 20 s: receipts/s in the last two thirds | 105, 312, 497 | 2,441, 2,668, 3,454 |
| Its phones without any answer, of 240,000 | 195,060, 186,425, 183,173 | 0 each time |
| Its first refusal, p99 in s | 9.8, 9.9, 9.8 | 1.3, 1.3, 1.4 |
| `scripts/overload 30000 phones`: receipts/s | 32, 0, 0 | 112, 133, 34 |
| 2,400 phones/s, 10 to 20 s after a stall of 10 s: p99 in s | 6.5, 6.8, 4.9 | 4.2, 7.1, 4.1 |
| `scripts/overload 100000 batches`: receipts/s | 7,268, 0, 21,374 | 14,817, 15,637, 13,134 |
| Its first refusal, p99 in s | 2.3, 9.0, 1.6 | 4.2, 4.1, 4.5 |
| `scripts/overload 180000 batches`: receipts/s | 3,605, 3,252, 19,740 | 25,970, 16,286, 18,558 |
| Its first refusal, p99 in s | 6.4, 5.2, 3.6 | 1.2, 2.6, 3.6 |

In every run of the script, the p99 was at most 1.11 s from 3 s after the load's last retry. The rows of batches show noise and no gain: no change bears on them with 100 buckets. Their peak was not measured.

## What stands in the way

[A later entry](refusal-rate.md) measures these causes, and limits the rate of refusals.

- **Ten times a gateway's capacity.** Refusals go before starts, and at 30,000 a second they probably take most of the core. The generator also suspended nearly every phone. Untried: a least share for starts, which leaves the excess to the kernel without an answer.
- **One core after a stall.** The retries of late phones make new ones late. Starting new payments before `stall=wait` and polls gave a p99 of 1.3, 5.4 and 15 s against 2.0, 3.6 and 13.9 s on a machine with a load average of 70 to 190. It was not kept, and needs a quiet machine.
- **The first flood on a slow network.** Producers admit up to 240,000 before any block has bounded the capacity, which is over 10 s of work for 4 cores. That probably causes the admitted p99 of 5 to 16 s.
- **Refused phones ask hosts for lists**, as censored ones must. Each of 2 hosts then used 2 to 3 cores and gave few receipts.

## The limits of the HTTP server in detail

| Limit | Value | Setting |
|---|---|---|
| Listening address | Loopback | `address` |
| HTTPS | Off | `tls_certificate_file`, `tls_key_file`; read at start |
| Addresses that may connect | All | `allowed_clients` |
| Origins allowed by CORS | None | `cors_origins`, such as `"https://wallet.example"`; `"*"` allows all |
| Time to send a request | 5 s from its first byte, and 1 s more for each KiB of a body that keeps arriving | `read_timeout_ms` |
| Connections, and requests in progress | 32,768 | `max_connections`. At most 7/8 of the limit on open files, less about 100, 2 for each node or upstream, and on a gateway up to 656 more |
| Waiting requests | 24,576; a batch counts once per 32 transfers | `max_waiters` |
| Waiting [subscriptions](../docs/http-api.md#subscriptions) | 15/16 of the connections | |
| Event streams | 1,024 | `max_event_streams` |
| Transfers waiting for signature verification | 16,384 | `max_queued_transfers` |
| Cores for look-ups; half as many for verification, or up to 2 if that is more; half as many for blocks, votes and pages, or all on a gateway | Half of the cores; all on a gateway | `worker_count` |
| Wait for one of those cores | 1 s | |
| Headers | 8 KiB, plus up to 4 KiB of read buffer | |
| Body | 1 MiB of transfers, 512 KiB for an inclusion request, 9 MiB for a fraud proof | |
| Memory for all bodies above 16 KiB | 64 MiB of requests, 48 MiB of fraud proofs, 256 MiB of responses | |
| Verification of submitted fraud proofs | One at a time, a fifth of a core | |
| Time to read a response, including any wait | 60 s; 30 s for each event | |
| Idle or unused connection | 2 min; 1 s if a new connection needs its slot, or at once if over half of the slots are idle, except for 8 that have read `/metrics` | |

A node answers its waiting requests before it starts new ones. While its cores are busy, new connections and transfers wait, and those that cannot start within 750 ms
are refused unparsed, with `overloaded` and the cause `queue`. The retry time is the overload's duration so far, from 2 to 10 s. `bucketchain_http_refused_connections_total` counts the connections. `/healthz`, `/readyz`, `/metrics` and `/v1/status` are served instead.
With any `cors_origins`, every origin can read the refusal of a connection. Over HTTPS the connection is only closed.

`go test ./internal/serving/httpserver -run xxx -bench Submit -cpu 16` saturates 4 verification workers from 256 loopback clients, with real
signature checks and no mempool. On a shared 32-core machine that also ran the clients:

| Transfers per request | Accepted per second | Refused per second |
|---|---|---|
| 1 | 31,000 to 38,000 | 0 |
| 50 | 161,000 | 0 |
| 1,000 | 116,000 | 1,680,000 |
