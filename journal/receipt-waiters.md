# Waiting for receipts

## Problem

Every block woke every waiting request, which then repeated its lookup through a worker pool and the mempool's lock. On a devnet with 100 ms blocks and 400,000 stored
transfers, 5,000 requests for unknown IDs took a producer from 0.44 to 3.2 cores, and payments' p99 from 173 to 301 ms.

## Design

A request registers its IDs, looks them up once, and sleeps. The published block probes the registry once per transfer, and stores an index in each watch.
The request's own goroutine builds the proofs. With the same 5,000 waiters the producer used 0.48 cores against another producer's 0.45, and p99 was 150 ms
(182 without waiters; one run each on shared cores).

## From publication to the last response

`go test ./internal/ledger/query -bench Publish -benchtime 20x`, medians of three alternating runs on 8 cores that also run the clients. An eighth of the block's
transfers wait on the node, each request on a new connection.

| Block | Requests | Result trees built on demand | Built while votes are collected (chosen) |
|---|---|---|---|
| 500 | 62 of 1 | 1.7 to 2.1 ms | 1.5 to 2.3 ms |
| 5,000 | 625 of 1 | 13.9 to 16.0 ms | 12.1 to 14.2 ms |
| 7,500 | 9 of 100 | 5.0 to 5.8 ms | 2.0 to 2.4 ms |
| 75,000 | 9 of 1,000 | 45 to 51 ms | 19 to 22 ms |

A single-transfer request on a new connection takes 530 to 730 µs of CPU with its client, without the signature check. System calls are 44% of that and the handler 13%.
Writing, reading and closing are about 25%, which alone would take 11 ms for 625 requests on 8 cores: the measured time is near that floor. A transfer in a batch takes
18 to 31 µs with its client.

Tried and dropped: net/http splits a response after 4 KB, so a receipt takes two writes. Joining them saved about 5% of the CPU time, within the noise, and no latency.

## Oldest first

With 1 s blocks, two gateways took 58 ms at the median and 128 at p99 to answer a block's 5,000 phones, nearly all of it in system calls. They woke in block order, so a
phone that had waited the whole interval could also be answered last. They now wake in order of arrival. The work is the same, and so is the median.

| `--gateways 2`, `bench --phones`, 20 s, shared machine | Receipt p99 | Slowest finality | Receipt p99 minus that and the interval |
|---|---|---|---|
| Oldest first | 1,155 | 156 | -1 |
| Block order | 1,227 | 201 | 26 |
| Oldest first | 1,188 | 194 | -6 |

Subscriptions still wake in block order, since a gateway does not know when another's phone paid.
