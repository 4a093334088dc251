# Notifications for a backend

**Problem.** `wallet watch` follows one address with one long poll. A wallet company has 100,000, and its backend expects webhooks.

| Question | Options | Choice |
|---|---|---|
| How to find the payments | A proved statement for each address: 100,000 polls, and an underpaid fee can hide a credit. An endpoint's filter: it can omit payments unnoticed. Whole blocks | Whole blocks. The header commits to every ID and result, so nothing can be omitted. At 5,000 transfers/s that is about 1 MB/s |
| One request for a payment or for a block | A block's ID would stand for other payments after the address file changes | A payment, with the transfer's ID |
| A queue of undelivered webhooks | The chain already stores them | None, until [a failing webhook](bugs/notify-failing-webhook.md) needed one. The position stays until a block is acknowledged, so one payment that the receiver always refuses delays all later blocks. Skipping it would lose it |
| The signature | An own header; Standard Webhooks | The standard, since receivers have libraries for it. Neither client needs code |
| A first run that fails and is restarted | Start at the latest block, as the first watch once did; search by the first call's time | The time, stored before any request. A block's timestamp precedes its finality, so a payment that was sent after the call is later unless the local clock is ahead |
| A rewritten address file | A signal to reload, which a backend can forget; a check of the file before each block | The check. A reader can see a truncated file, so no address is forgotten during a run |

## Measurement

A devnet with 20,000 checkers on 2 hosts, 100 buckets, 1 million accounts and 1 s blocks, on 16 cores of a busy AMD EPYC. The file held 100,000 addresses, and `bench` offered 5,000 transfers/s for 20 s.
The time runs from a producer's `certificate` event to the webhook's arrival on loopback. The notifier was then killed and restarted 8 times in 12 s of further load, and the receiver's IDs were compared with the blocks.

| Run | Webhooks timed | p50 / p99, ms | Payments in all | Missing | Repeated |
|---|---|---|---|---|---|
| 1 | 11,299 | 24 / 71 | 16,909 | 0 | 0 |
| 2 | 10,001 | 24 / 52 | 16,027 | 0 | 64 |

Not measured: a receiver across a real link, where 32 requests at once carry 32 payments for each round trip.
