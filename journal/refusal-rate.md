# A limit on the rate of refusals

## Problem

A gateway of one core, whose peak is about 4,300 phones a second, gave 34 to 133 receipts a second at 30,000. It also took over 10 s to recover from a stall, and batches seemed to collapse too.
No cause was confirmed. So each process got its own cores, and its CPU time, requests by status, listen overflows and SYN retransmissions were sampled every second.

Figures are single runs on 32 AMD EPYC cores unless stated, with 4 producers, 2 hosts, 1 s blocks and 20,000 open files a process. The gateway had `GOMAXPROCS=4`. Some runs lost up to 3% of their CPU time to the hypervisor, and those with over 10% are omitted.

## Phones at seven times the peak

Both ends collapsed, for different reasons.

- **The gateway.** A refusal costs 30 to 35 µs, and a served phone 230. It refused 26,000 to 34,000 connections a second, which took the whole core, and started about 400.
- **The generator** needs 0.35 to 0.45 ms for each phone, so 30,000 a second saturate 11 cores and sometimes 15. It then sends seconds late, and closes connections before their request. It also suspended its oldest phone after 0.6 s, usually one that awaited its receipt.
  Three generators are worse than one. Their connections probably exhaust the 28,000 ephemeral ports: `connect` took 29% of the CPU time of one that was saturated.

The accept loop now takes at most 10,000 connections a second for each core that cause a refusal. The rest stay in the kernel, which drops their SYNs, and a client asks its next endpoint after its hedge delay.
`TCP_DEFER_ACCEPT` keeps a connection without a request in the kernel for a second, because such a connection passed the queue and cost as much as a refusal. Its gain was not measured alone.
The generator first suspends phones that are refused or cannot connect, unless their retry awaits its response.

Receipts a second, from the last 6 s of 9, with the new generator on 15 cores (27 for the last row, 11 for the last column). Most of these builds also had the marked retries that are described below:

| Refusals a second | 30,000 phones/s, send lag p99 under 2 s | The same, with a saturated generator | 13,000 phones/s |
|---|---|---|---|
| No limit | 290, 335 | 460, 782 | 2,441, 2,667 |
| **10,000** | 1,432 | 0, 1,151 | 2,512, 3,153 |
| 6,000 | 2,087 | | |
| 5,000 | 2,933 | | |

A lower limit serves more, but leaves phones without an answer sooner. With 10,000, three times the peak still gets its refusals, with a p99 of 1.3 to 1.4 s, and 2 to 5% of the phones get no answer. At 30,000 a second, 60% get none.
Probes on new connections are dropped like phones then. The limit counts the cores that the process has at its start. `scripts/overload` pins its gateway later, and so now sets `GOMAXPROCS=1` for phones.

**What stands in the way.** Keeping 90% of the peak while refusing twice as many needs a refusal of a twentieth of a served phone, and at ten times the peak a ninetieth. It costs a seventh, nearly all in four system calls.
So one node can meet either target, but not both. More gateways, or a proxy in front, can.

## Recovery after a stall

A stall of 10 s at 2,400 phones a second leaves 24,000 phones. At 230 µs each, and with 45% of the core to spare, they take 12 s. The gateway's core is 99% busy for that long.
Finality resumes in the first second, which also answers the 12,000 admitted phones. The rest return in waves, 2 to 3 s apart, and each wave displaces new payments.

| Variant | Time from the stall's end to a p99 under 1.5 s |
|---|---|
| Unchanged | Over 16 s. 12 s on a busy Intel Xeon |
| Phones ask for no lists. Those took 2 to 3.7 cores on the two hosts | 13 s |
| `GOMAXPROCS=1` on the gateway's one core | 10 s |
| Three generators, which suspend no phone, on the Xeon | Over 15 s |
| **Four cores and 5,000 phones/s** | 2 s |
| The same, with phones that resubmit every 1.5 s whatever the answer (a scratch policy) | 2 s |

So the gateway's spare CPU time stands in the way, and neither the generator nor the chain does. Its profile is flat: socket writes 11%, allocation 10%, the scheduler 15%, stack growth 6%, signatures 3%.

| Tried and dropped | Outcome |
|---|---|
| Clients mark retries, which get one start in eight while first attempts wait | Worst p99 from 10 to 20 s after the stall: 13 and 10 s, against 12 and 12 s, on a slower machine. First attempts were still refused |
| Raw system calls for reads and writes; one early growth of each stack | 81 to 89% of the core at 2,400/s, against 80 and 93% |
| Last in, first out in an overload | 2,236 receipts/s at 13,000/s, against 3,153 |
| Postponing lists by a refusal's retry time | By argument: a censor could then delay every list by 10 s at no cost |

## Batches

**Wrong guess: that the chain collapses.** On 4 cores that sustain 20,000/s, 75,000/s offered for 24 s left 21,100 to 21,600/s in blocks. Receipts within 8 s were 20,200/s with uniform senders, and 17,600/s with the default skew,
where a busy sender's late transfers must be final before its new ones. Admitted transfers had a median of 3.4 to 4.0 s. A run of 12 s mostly measures the start, when blocks of the assumed capacity are up to 5 s apart.
Assuming 25,000/s in place of 80,000 did not help afterwards: 11,400 receipts/s.

`refusal_ms` also counted the refusal of a resend that followed an admission. Without those, the p99 is 1.5 to 1.8 s. The probable cause is the verification queue, which is bounded by a count and not by a delay. Ten times the capacity was not measured again.

## Other hard cases

One run each on 12 cores of a busy Intel Xeon: one sender's 400,000 transfers in 2 s all had a receipt, with a p99 of 6.3 s, and chains of five dependent transfers had a p99 of 1,057 ms.
