# Receipts stayed slow for 12 s after a stall

Found by CI: `fallback-storm` failed in about every second run on a shared virtual machine, with a p99 of up to 7,643 ms against a limit of 1,528.
The hypervisor took up to 30% of the CPU time there, in bursts of about 7 s. A passing run had only 30 to 100 ms to spare, so any burst decided the result.

## Causes

Per-second latencies from the run's history, CPU profiles of a host and a mutex profile of the generator showed two.

**Hosts listed and proved transfers whose clients had left.** A wallet asks three hosts for a list after 1.5 s, and disconnects when a producer gives it the receipt, mostly within a second.
A host ignored the disconnect. It dropped such a transfer after 2 to 3 s without a request, and kept up to 34 of them for two minutes. That sufficed for 8 lists a second, and each listed
transfer made hosts replay a bucket for its proof. From 8 to 11 s after a repair, the ten one-core hosts used 5 to 6 cores where the blocks needed under 3. The slower votes kept receipts above 1.5 s, so more wallets asked.

**Every result of the Go client waited for one mutex.** `saveProgress` held it while it read the store, which the fix for conflicts that another process has stored had added. The generator's phones share
one client, and this was 80% of their time at mutexes. Receipts that had arrived were recorded up to 5 s late. A server that shares a client among requests had the same queue, with a file read in it.

## Fix

- A waiting request that disconnects withdraws its transfer. Once more clients of a class have done so than the host keeps abandoned transfers, less than 3 s apart, the host drops a withdrawn transfer at once,
  and forwards a new one after 1 s. A censoring producer has seen the transfer and can submit it too, so only a transfer with a single submission can be withdrawn, and only from its address.
- `saveProgress` takes the mutex only if the latest block or the stored record has changed.
- The generator's connection slots are a channel. The mutex of the semaphore was its second longest queue.

No limit, timing, workload or seed of the scenario changed.

**Cost.** Anyone with funds can keep the funded class crowded, which delays each list by 1 s. Requests without a proof of funds affect only their own class.

## Results

Four alternating runs of each build on a quiet 32-core machine, which all passed. Medians in ms:

| Build | Healthy p99 | Worst recovered p99 |
|---|---|---|
| 2fd91f6 | 1,261 | 1,381 |
| 7896ab3 | 1,210 | 1,327 |

So a quiet machine gains about 50 ms, and the limit, which follows the healthy p99, falls as much. On the shared machine, one profile each showed that the hosts' list work ends about 8 s after a repair instead of 12,
and that the generator waits a seventeenth as long at mutexes. Two runs passed there with 130 ms or more to spare, at a raised priority beside other tests. Three others failed while those tests left few cores idle.

**What remains.** With over 10% of the CPU time lost for most of a measurement, four of four runs failed, two of them already in the healthy phase. The generator, with its 10 cores of mostly system calls, falls behind first.
One of those runs limited it to 14 threads, which did not help. The scenario needs its 32 cores.

## Wrong guesses

- That stolen CPU time was the whole cause. It was the trigger, and the two queues multiplied it.
- That alternating blocks of 9,000 and 3,000 transfers came from the block limit. That is at least 10,000. A late block's receipts delayed the submissions for the next one.
- That withdrawals could replace the postponement of transfers that the host has verified in a block. An independent check of the replaced test showed that only the postponement covers a client that leaves
  without a disconnect or has submitted twice. The rule and its test are back.
- Marking a transfer as paused at every disconnect was not built: a producer could have paused a censored transfer without end.

## Tests

One of the tests of `inclusion_withdrawal_test.go` in `internal/checker` fails if
any one condition of the rule is removed. `TestOnlyADisconnectWithdrawsAnInclusionRequest` in `httpserver` and `TestSlowReadOfTheStoreDelaysNoOtherCallOnTheSameBlock` in `client` fail without their fixes.

## The scenarios' figures

In `fallback-storm`, 5,000 [phones](../docs/bench.md#phones) a second pay through 4 producers and 10 one-core hosts, and half of the hosts are paused three times.
Released phones follow the policy of version 0.1: they ask three hosts for a list after 1.5 s, whatever the chain does. They send no proof of funds and no status polls.
In `gateway-outage`, the only gateway of a network with 50 ms blocks is down for 5 s, and its 500 phones a second ask for lists.

The transfers that are sent from 8 to 13 s after each repair must have a receipt p99 within 250 ms of the healthy one. Two runs of
`bucketchain-chaos run SCENARIO` on a shared 32-core AMD EPYC virtual machine:

| Scenario | Phase | Receipt p99 of the first run, ms | Of the second, ms |
|---|---|---|---|
| `fallback-storm` | Healthy | 1,225 | 1,210 |
| | After 10 s, released phones | 1,276 | 1,274 |
| | After 30 s, released phones | 1,292 | 1,307 |
| | After 30 s, current phones | 1,296 | 1,395 |
| `gateway-outage` | Healthy | 85 | 76 |
| | After 5 s | 82 | 77 |

With a limit of 20,000 open files the generator suspends most waiting phones, and a host gets 600 to 1,500 list requests a second during a halt.
A phone gives up after 15 s, so most of those that start during a 30 s halt get no receipt. The default rate needs nearly all 32 cores and can fail
beside other work.
