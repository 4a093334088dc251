# Generating the load of phones

## Problem

`bench` sent batches, so it hid the retries, polls and list requests with which phones turn a stall into a collapse. At 5,000 phones a
second with a timeout of 15 s, a halt leaves 75,000 phones open. One process had 20,000 descriptors.

All figures are single runs on a shared AMD EPYC virtual machine, with the generator and the nodes on the same 16 cores.

## What happens to phones that do not fit

| Option | Send lag p99 in a halt | Why |
|---|---|---|
| An `http.Transport` for each phone; later connections wait for a slot | 15.8 s | Every phone kept 3 to 5 goroutines, and timed out in the generator's own queue |
| Suspend the oldest phone, kept in an LRU cache | 11.3 s | 16% of the CPU time was in `runtime.adjustsudogs` |
| Also one goroutine per request, a ring without a lock, 10,000 retries/s and `GOGC=400` (chosen) | 0.4 s and 0.7 s; 9.1 s while the machine was short of memory | |

The first guess for `adjustsudogs` was page faults, and was wrong. Go 1.26 links a goroutine that waits for a mutex to that mutex's
whole queue, and shrinking its stack walks the queue. Thousands of waiters therefore cost quadratic time.

Each step by itself, against test servers that hold submissions and then refuse them, 100,000 phones on 8 cores:

| Step | Requests | CPU seconds | Peak MB | Time waiting for mutexes |
|---|---|---|---|---|
| Suspension, with `http.Transport` | 557,000 | 256 | 2,082 | |
| One goroutine per request | 667,000 | 225 | 1,086 | 15 h (with `GOGC=400`) |
| At most 10,000 retries/s | 470,000 | 229 | 851 | 6 h |
| The ring | 521,000 | 233 | 1,010 | 0.7 h |
| `GOGC=400` | 455,000 | 157 | 2,351 | |

Two properties of the load also kept a recovered chain slow. Resending every abandoned transfer filled the blocks, so a phone's transfer
is now resent only if a later one needs its nonce. And with uniformly drawn senders, 5% of new transfers followed an earlier one of their
sender, which may belong to a suspended phone, so `--sender-skew 0` now takes the accounts in turn.

Resuming phones up to 7/8 of the limit, in place of half, made them displace new ones: the p99 after a 10 s halt rose from 2.4 to 15 s.

On a healthy chain (4 producers, 4 hosts, 10 ms interval), `bench --phones --rate 5000 --duration 30s` used 3.1 cores, with a send lag p99 of 3.4 ms.

## Batches

Three alternating runs of 8 s on that chain, in ms:

| Batch window | Send lag p50 | Receipt p50 | Receipt p99 |
|---|---|---|---|
| 4 ms | 2.8 | 52, 50, 47 | 86, 81, 68 |
| 1 ms (chosen) | 1.0 | 51, 47, 46 | 83, 167, 74 |

At 50,000/s against one producer, offering and verifying took 1.4 cores: 28 µs a transfer, of which JSON decoding is 13. That predicts 2.8
cores for 100,000/s. The generator offered 100,000/s from 8 cores with a send lag p50 of 1 ms, but the producer, which shared them, collapsed.

## The retry rules in detail

| Requests go to another producer when theirs | After |
|---|---|
| Refuses connections or is not ready | At once |
| Leaves a status poll unanswered | The [Go client's](../docs/go-client.md) answer delay, measured on the polls |
| Stays behind the latest verified block | 4 answer delays |
| Gives no receipt | The Go client's receipt delay, a block interval and an answer delay; doubled at each retry, up to 10 s |

A request learns its refusals at once, and then waits for its other transfers. A transfer that is refused as `overloaded` or `sender_limit`, and cannot be pending, joins one of
16 queues, by its sender. Each queue resends in nonce order, one admission at a time. Senders whose next transfer is past half of `--timeout` (30 s) go last. When most of a request
is refused, the queue pauses for `retry_after_ms` and changes the producer.

A transfer is still resent after its timeout if its sender has a later one, which waits for its nonce. It stays counted as refused or timed out.

In a halt, the phones would need more than one machine has. The generator then suspends some, so that new transfers still leave on time.
A suspended phone starts its policy again after 2 to 6 s if there is room. `suspension_count` counts this; add generators to lower it.

| Limit | Value | Suspended phone |
|---|---|---|
| Connections, and running phones | 7/8 of the limit on open files, at most 28,000 | One that overload has refused, or else the oldest |
| Requests other than a transfer's first | `--max-retry-rate`, 10,000/s | The one that exceeds it |
