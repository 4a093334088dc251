# What a transfer costs

## Problem

At full size, producers capped the chain at 103,400 transfers/s ([where-the-time-goes.md](where-the-time-goes.md)). The target of 200,000 allows 40 µs a transfer on 8 cores, and 5 µs in any serial step.

## Method

`perf record -e cpu-clock -g` ran for 10 s on real processes, after 6 s of load, and each sample was assigned to a stage by its stack. The network was
`devnet --producers 4 --hosts 1 --gateways 1 --checkers 2000 --buckets 100 --accounts 3000000` with `GOMAXPROCS=8`, under `bench --rate 40000`.
The machine was a Xeon (Emerald Rapids) virtual machine with a load average of 20 to 150 on 32 cores, where one binary's CPU time varied by a third. Only paired runs and ratios mean much.

## Before the changes

| µs a transfer, at 9ea90537 | Producer | Host of every bucket | Gateway |
|---|---|---|---|
| Signatures | 6.7 | 4.3 | |
| Execution: load, hash, encode, commit | 2.1, 3.1, 1.2, 0.6 | 4.8 | 2.1, 3.4, 1.5, 0.3 |
| Mempool: hashes, account reads, admission, selection, finalization | 0.6, 0.8, 1.6, 0.2, 1.1 | | |
| HTTP, for a quarter of the transfers | 3.9 | | |
| Transport, relay and feed | 1.8 | 1.5 | 0.9 |
| Scheduler and its monitor thread | 3.3 | 0.3 | 0.5 |
| Transaction index | 1.1 | | 1.3 |
| Writing bodies or buckets | 0.6 | 0.5 | 0.3 |
| Garbage collection | 0.8 | 0.6 | 0.5 |
| Total, with the rest | 30.6 | 12.4 | 11.4 |
| Allocated bytes | 6,200 | 2,900 | 3,600 |

The mean fits the budget. Two things do not show in it. While the heap grows to its working size, page faults add 6 µs, and 10 with large buckets. And some costs rise with the backlog, so that an overload feeds itself.

## Changes

| Change | Why | Alone |
|---|---|---|
| Forwarded transfers wait up to 10 ms to be sent, and as long to be verified, in jobs of up to 1,024 | Each message of about 50 was its own job, with an equation's fixed cost and two thread wakeups | A producer's user time fell from 2.57, 2.39 and 2.45 times the host's to 2.31 and 2.19. Blocks of 100 ms add at most 2 ms |
| A selection waits for the producer's verification queue | After 50 ms it fetched the missing transfers, though they were in that queue, and verified them twice. One conflicting transfer now delays a vote until the queue has drained | A test with a queue of 120 ms: 3 fetches before, none after. No run on one machine fetched, before or after |
| A submission's stream keeps its watch | Every 500 ms it looked up and registered each pending transfer again. With 5 s blocks, that was 9 of a producer's 66 µs | A wait of 10 s makes 2 lookups in place of 22. With receipts in 1.4 s, no gain showed |
| A lookup by ID has its own mutex, and finalization reads accounts on all cores | A request took the pool's read lock for each transfer, so each chunk of a writer waited until every reader had run. Finalizing 200,000 took about 1 s, and the next commit waits for it | Without readers, `BenchmarkBlock` shows no gain: 1,081 and 860 ns against 785 and 895 |
| A lookup starts from a table by key prefix | It walked 22 levels. The table has at most half a byte for each account, and is built at the start | `BenchmarkRead1000Keys/GetAccounts`: 598, 371 and 377 ns against 209, 287 and 209 |
| A body file is written through one buffer, and a long message is encoded in place | Each made four copies of a block, which has 84 MB with long memos | Not timed |
| [AVX2 kernels](avx2-signature-verification.md) | Signatures were half of the time on processors without IFMA | 14.5 µs against 8.1 |

With all of them, one run of the first method gave a producer 29.3 µs and 5,400 bytes while the unchanged host took 13.2. Its user time is then 2.04 times the host's, against 2.39 to 2.57 before.
Signatures still take 5.9 µs, probably because requests of about 10 transfers are verified alone.

With 3 producers of `GOMAXPROCS=2` at 50,000/s, which is 200,000 on 8 cores, three alternating runs gave 32,294, 49,362 and 48,891 final a second before the stream's, the mutex's and the body file's changes, and 46,807, 50,000 and 50,000 after them.
The median build was longer after them: 392 to 458 ms against 208 to 321. The load average differed by run, and two later concurrent pairs gave 422 and 407 against 245 and 526.

## On 32 otherwise idle cores

AMD EPYC without IFMA, batches, 14 to 20 s of load and no audit. "After" includes every change of that day. The three producers had `GOMAXPROCS=8`, and each served a third of the requests.

| Load | Final a second, at 9ea90537 | After |
|---|---|---|
| 3 producers and 1 host, 1 s blocks, 200,000/s | 89,372 and 80,554, with 103,833 and 4,795 fetched transfers | 110,790, with 123 fetched |
| The same, 100 ms blocks, 120,000/s | | All, with a receipt p99 of 309 ms |
| 8 producers and 8 hosts, 1 s blocks, 60,000/s | | 56,040; 0.8% were refused or had no receipt in 8 s. The hypervisor withheld 60 s of CPU time |

One earlier and two later runs of the first row exceeded the script's limit of 45 s, and have no result. Its producers used 5.5 of their 8 cores, and the median commit took 37 ms, so what binds there is not established.

## Large buckets

With 30 million accounts, uniform traffic and memos of 256 bytes, a transfer has 1,076 bytes of payload (`BenchmarkExecute`, plus the memo). So 190,000/s fill 100 buckets of 2 MB, which is the layout `large-buckets.json`.
One run had blocks of that size every 5 s. It showed the stream's and the lock's costs above. The code also had a hard limit: each gateway's feed reserved a whole frame from the 256 MB for responses, though all share it.
A block of 80 MB would have ended the fourth feed, and refused receipts meanwhile. Feeds now reserve nothing.

## What gained nothing, or was not built

| Option | Result |
|---|---|
| Huge pages for the heap, by advising 8 GB at the start | Page faults fell from 0.2 to 0.01 a transfer. In two paired runs, user and kernel µs were 26.1 + 3.0 and 25.3 + 3.1 without, and 24.4 + 3.4 and 23.8 + 5.2 with them. A third pair was overloaded, and worse with them |
| Setting the fields of path nodes and branch writes in place, and prefetching in the commit | 248 and 278 ms for 50,000 transfers, against 253 and 254. The profile's hot copy was only where earlier cache misses surfaced |
| The leader selects only transfers of some age | Not built. Every transfer would wait for the slowest queue, and waiting for the own queue removes the double work too |
| Storing transfers when the selection resolves | Not built. The keys hold the header's hash, which is not known yet, and ordering fills under half of a 1 s interval |
| A cheaper index | Not built. It is four fifths of storage, but 4% of a producer, and in the background |
| One hash of a host's payload in place of three | Not built. Each takes 0.5 of 12 µs, hosts were 60% idle, and the verifier's own check is a safety rule |

The loss at 120,000/s with 100 ms blocks is still unexplained. The repeated lookups are a candidate for its depth, but the better commit had them too.

## Single requests and batches

A request costs more than a signature check, so a busy client should batch. Four verification workers accept 31,000 to 38,000 transfers/s in single requests, and 161,000 in requests of 50
(`go test ./internal/serving/httpserver -run xxx -bench Submit -cpu 16` on a shared 32-core machine, without a mempool).

## Allocation, the mempool's lock and catching up

A heap profile of 2 producers at 80,000/s showed 6,700 to 7,200 bytes a transfer. The largest parts were receipts for half of the transfers (1,000), payloads (600), change sets (560) and the growth of the execution's scratch memory (400).
In a profile at 200,000/s, the mempool's lock was held for about 60% of the time. Half of the releases ran in admission, between a commit and its `Finalize`, without a prefetch.

| Change | Alone |
|---|---|
| A commit passes its change set's memory to later blocks, and paths are allocated at their expected size | `BenchmarkExecuteOnUncommittedParent` with 200,000 transfers: 338 MB a block against 243, and 1,113 against 676 for the first. The time is unchanged: 167, 193 and 192 ms against 171, 192 and 184 |
| A queue holds its nonces, and admission prefetches what it releases | `BenchmarkBlock` admits in 1,632, 1,699 and 1,851 ns against 1,545, 1,815 and 1,714, so no gain is established. That benchmark has one goroutine, on a Xeon with one large cache |
| A node that lacks 2 million transfers takes a snapshot | With 2.7 million missing at 30,000/s, a wiped producer followed the chain after 2 s and was ready after 16. With 1.1 million, which it executed, that took 5 and 8 s |

| Not built | Reason |
|---|---|
| A heap that is made resident at the start | It was written and dropped, because touching the memory beforehand gained nothing on separate machines. [The block limit](declared-capacity.md) made a first load slow |
| Pools for payloads and messages | The relay and the send queues hold them for an unknown time. Collection takes 6% of a producer's CPU time |
| Readiness before the retained history is fetched | Replacing disks one after another could then lose blocks |

On 32 idle cores without AVX-512, 8 producers and 8 hosts at 60,000/s for 30 s finalized 48,863 a second at 68457867, with 176,399 refused or late and a producer of 2.9 GB.
With every change of that day all were final, with a p99 of 1,960 ms and 1.9 GB. That is one run each, near the machine's capacity, where one late block starts an overload. The older commit also ran first, on memory that was never used.
