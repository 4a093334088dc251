# Shedding phones by queueing delay

**Problem.** A gateway limited connections and waiters, not delay. With one core and about four times its capacity it gave 311 receipts a
second, against a peak of 2,650. Late phones resubmitted and polled on every backoff step, so a 10 s stall left a p99 of 7.6 s from 10 to 20 s after it.

## The server

| Option | Verdict |
|---|---|
| A limit on requests in progress | Not built. A slow client holds a slot without using a core, and a waiter uses none until its block is final |
| The kernel's accept queue | Not built. It costs nothing, but an overflow drops SYNs, so a phone learns neither a cause nor a retry time |
| The count of runnable goroutines | Chosen. It is the work that waits for a core, whatever made it. A block that wakes 3,000 waiters closes the queue until they are answered, with no rule about waiters |
| Last in, first out | Not built. Below capacity, the oldest arrival would wait for the whole busy period, and be refused |
| A fixed timeout | Not built. Answering a block's waiters takes about half a second near capacity, and in an overload every admitted phone would wait that long |
| 750 ms, or 50 ms once the queue has not drained for 1.5 s | Chosen |

A connection waits in the queue before it has a goroutine, and its refusal is one read, one write and a close. A transfer on a reused
connection waits in the same queue before its body is parsed.

A halted producer must refuse new transfers. A long poll of the latest certificate would have let a refused phone wait on one request,
but wakes every phone at once and needs a third request for the transfer. With `stall=wait` the retry itself waits, unparsed, and the server releases such
retries only while no new arrival is queued. `max_blocks` lets a wait outlast a stall and still end soon when blocks pass the transfer by.

A gateway verified each retry again, and in a stall forwarded each new transfer to every upstream to learn the refusal. With 2,400 phones a second it also made
about 500 batches a second, of 5 transfers each. It now collects transfers for 1% of the block interval.

## The clients

A delivery sends no second request to a producer that holds one, and none at all while two do, until verified blocks have passed the transfer by.
Polls were not replaced by a long poll: an endpoint that holds one looks like a halt, so a censor could delay the list by the poll's timeout.
Hosts are polled at the same times as before or earlier. Only polls of a producer that holds the request, or is overloaded, are omitted.

## Measurements

AMD EPYC virtual machine, 4 producers, 2 hosts, 2,000 checkers, 1 s blocks, `bench --phones --sender-skew 0 --max-retry-rate 20000`. Every process had a limit of
20,000 open files. Figures are single runs. "Shared" runs had 30 to 70 runnable threads of other work on the 32 cores, so they show large differences only.

| Change | Load | Before | After |
|---|---|---|---|
| The queue and single verification alone, old phones, shared | 4,000/s on one core | 1,518 receipts/s | 1,522 |
| Also held requests and longer batches, idle machine | 5,000/s on one core | 1,365 receipts/s | 2,118 |
| Longer batches and the vector verifier, shared | 2,400/s on one core | 96 to 98% of the core | 82 to 92% |
| The stall refusal on the gateway alone, shared | 2,400/s in a stall | 1,500 to 2,200 transfers forwarded a second | 0 |
| The generator's ports, with the stall refusal, shared | 9,000/s on one core | 742 receipts/s | 1,825 |

| A 10 s stall, all changes, shared | Receipt p99 |
|---|---|
| 5,000/s on four cores, sent 4 to 14 s after it | 1,335 ms |
| The same with phones that resubmit every 1.5 s whatever the answer (a scratch policy) | 1,130 ms |
| 2,400/s on one core, sent 10 to 20 s after it | 5,898 ms, against a target of 1,500 |

The generator with the old port search gave only 151 receipts a second at 9,000/s on the idle machine, and sent 14 s late. Since it suspends a phone after about 2 s at that rate,
the gateway forwarded 4,300 transfers a second of which most lost their client. Four generators with 2,500/s each, on the shared machine, sent 20 s late and showed no
clear difference: 1,317 receipts a second from the old nodes, and 1,396 and 1,980 from the new. So the goodput at three and ten times the capacity is not established.

On 16 shared cores, `fallback-storm` recovered to a p99 of 1,151 to 1,255 ms against a limit of 1,555, and `list-flood` had a longest gap of 2,677 ms of 3,000.

## Wrong guesses

- That the gateway caused the whole collapse. The queue alone gained nothing, because the generator had collapsed too: `perf` showed 54% of its time in
  `__inet_hash_connect`. Linux tries every even port before an odd one, so above 14,000 connections to one server each `connect` searched them all.
  The gateway sent 21,000 receipts in a run in which the generator recorded 9,500.
- That a profile would show a large item. Under overload 40% of the gateway's time is in the kernel, of which writes are 10%, and closes and accepts about 6% each. Context switches
  and `sysmon` take about 10%, with `GOMAXPROCS=4` on one core. Allocation takes 9%, stack growth 4%, and signatures and account reads together under 5%.
- That an overloaded producer never needs a poll. Hosts may lag, and a test found it. It is now polled if a host's answer was not enough.

## What stands in the way

- **One core after a stall.** 24,000 phones accumulate, and a core that serves about 3,400 a second has 1,000 to spare. Held requests would halve their cost, but neither the
  generator nor the gateway can hold 24,000 connections with 20,000 files. The generator suspended 22,000 phones, which came back as new ones and asked for lists.
- **90% of the peak in an overload.** By the profile, a refusal costs about 45 µs of system calls against 300 µs for a phone, and a refused phone returns about three times. At three times the capacity, first refusals alone
  take 30% of the core, and at ten times more than all of it. Raw `accept4` would save about a third of that. More needs a refusal in the kernel, which has no cause or retry time, or a proxy in front.
- **Refusals within 1 s.** At 9,000 phones a second, one core refused only 1,200 to 2,300 a second. The accept loop competes for that core, so the rest probably waited in the kernel's
  queue, which the arrival queue does not see. The next step is to date each arrival by `TCP_INFO`, so that this wait counts too.
- **Lists.** A refused phone sees blocks pass it by, and asks three hosts for a list, as a censored one must. Each host then used 1.6 cores, and shed the rest.

## Faults that a review found

| Fault | Fix | Rejected |
|---|---|---|
| `wallet send` exited at one 429 or 502 during any read before the signature | The commands repeat the whole call, which is idempotent, until `--timeout` | A retry inside `Sender`: a censored history would then block until the context ends, instead of giving `ErrIncompleteHistory` |
| With a long inclusion delay, two hung producers delayed a payment until their requests timed out | Go counts a held request only until it is due, while it does not poll. TypeScript, which always polls, fails over once blocks pass the transfer by | Early polls in Go, which a long delay has so far avoided |
| A new connection could evict a scraper's idle one, and the full node then refused the scraper | The first 8 connections that read `/metrics` are never evicted | Spare slots for probes: at `accept` the request may not have arrived, or is encrypted |
| A stream restarted its count of `max_blocks` every 500 ms | The last block is fixed at the start of the wait | |

## Open: a small sender in a flood on a slow network

A devnet of 4 producers, 2 hosts and a gateway shared 2 cores of a busy machine, under `bench --rate 30000 --duration 15s --timeout 10s`. Each `wallet send` started about 6 s into the flood.

| Build | Through the gateway | With producers and hosts | Runs |
|---|---|---|---|
| 0.3.0 | 2.2 to 3.9 s | 1.9 to 7.9 s | 3 |
| Admission by delay, and shedding | 18 to 23 s | 5.7 to 13.6 s | 4 |
| Also exempting a gateway's requests from the arrival queue (not kept) | 12 to 23 s | 6.1 to 12.4 s | 3 |

Wrong guess: that producers shed the gateway's batches. Most were admitted, behind 110,000 to 125,000 executable transfers that are selected by age, while the backlog limit stayed at its assumed 240,000.
The probable cause is that lagging verification limits the blocks but not the backlog. Untried: derive the backlog limit from the block limit, or reserve a part of each block for small requests.

Deriving the backlog limit from the block limit was then tried, with two such devnets side by side on a machine that also ran fault scenarios. Through the gateway a payment took 1.7, 6.8 and 6.3 s without the change, and 2.6, 1.9 and 3.3 s with it.
With all endpoints it took 1.8, 7.0 and 7.0 s, and 2.6, 1.8 and 7.3 s. Neither build showed the 20 s, and the receipts of the flood varied tenfold between runs, so the change was not kept. It needs a quiet machine, and a check that it refuses no sustainable step.

## Slow uploads and slow upstreams

A batch of 1,000 transfers needs 10 s at 256 kbit/s, and a node gave a request 5 s, so the wallet repeated it for ever. Smaller requests would have fixed one client, and needed a search for the size.
A node now keeps reading while a body arrives at 1 KiB/s, and both clients allow that time. A slow sender can hold a connection longer, within its address's share of the connections and of the request memory.

A gateway opened a connection for each batch that a slow upstream held, outside its budget of open files. The connections now come from two pools, which the budget includes. Submissions have their own, because one limit would queue the status and the blocks behind them.

The first version divided the pool equally among the upstreams. Every test passed, and at full size the median receipt took 2.2 s: hosts are upstreams too, so each producer got one connection, and so one batch for each round trip.
