# Overload

The sections up to "Open" describe 0.1. "One rule" replaces its limits, and [admission-by-delay.md](admission-by-delay.md) has the current rule.

## Problem

In 0.1.0 `bucketchain-chaos run overload` failed on 16 saturated cores, and 990 hosts finalized 15,500/s of 50,000/s offered.
The mempool admitted 180,000 transfers whatever the blocks carried. Every admitted transfer is verified by every producer, which
profiles showed to be half of a producer's CPU time under the flood, so the excess delayed the blocks that should drain it.

All figures are from 16 cores of a 32-core AMD EPYC virtual machine, with every node and client on them. Other jobs used the
other 16, and equal runs differ by up to 20%.

## Every run of the scenario

The scenario did not change. The bounds are a mean interval of 1,250 ms, a gap of 3,000 ms and 5,000 transfers/s.

| Version | Mean interval | Longest gap | Goodput | Result |
|---|---|---|---|---|
| 0.1.0 | 2,233, 1,804 | 6,432, 5,352 | 5,249, 6,052 | Failed twice, also on unanswered requests |
| 1. Admission stops at two block limits, while the HTTP and sizing changes were in progress | 1,348, 1,063 | 3,751, 1,957 | 8,300, 8,007 | Failed, passed |
| 2. The same, complete (26b29ea) | 1,128, 1,196, 1,185 | 3,473, 3,389, 3,150 | 8,303, 8,148, 8,077 | Failed three times |
| 3. The second block counts only with a recently reached size | 1,160, 1,190, 1,148 | 2,528, 3,018, 3,044 | 8,159, 8,381, 9,126 | Passed, failed twice |
| 4. Admission starts at half a block after a pause | 1,236, 1,177 | 2,243, 2,103 | 10,316, 9,720 | Passed twice. Another run was interrupted |
| 5. Growth bounded by recent estimates; half a block only under a flood (847eeda) | 1,048, 1,079, 1,069, 1,128 | 2,252, 2,288, 1,969, 2,059 | 14,076, 11,823, 10,928, 10,337 | Passed four times |
| 6. A block may exceed its limit by a quarter | 1,029 | 2,177 | 12,099 | Passed |
| 7. Parallel `Finalize` (394dec2) | 1,124, 1,088, 1,068 | 1,800, 1,856, 2,057 | 10,969, 13,133, 12,670 | Passed three times, then twice through `scripts/fault-scenarios` |

Faster signature verification arrived between the two runs of version 4, so versions before and after it are not comparable in goodput.

## Causes

**The first block of the flood made the gap.** A small block is committed early in its interval, so a next block of 2 s is a gap of 3 s.
That block had about 19,000 transfers, as estimated without the flood, and competed with the verification of as many again, 10,000 new
connections and the refusals. Starting at half a block fixed it (version 4), but would refuse a sustainable step to 50,000/s. So the
slow start applies only while submissions exceed 1.5 block limits per interval, when refusals are unavoidable.

**The limit oscillated, which made the mean late.** Sizes ran 8,600, 18,400, 10,000, and 7,400, 19,300, 9,900. A lower limit pauses
admission, the next block is fast without that competition, and its estimate is twice too high. Growth now stops at the second lowest of six
estimates. That also replaced the hysteresis at 7/8 of the estimate, which gave up an eighth of the capacity.

**A timely block of under 10,000 transfers no longer lowers the limit.** On a large network an empty block is much faster than the
intercept of the others, so nominal blocks would leave a limit far below the capacity. This comes from a model
(`TestStepToASustainableRateIsNeverRefused`), and was not measured on separate machines.

**Near the capacity, the limit added a second to receipts.** With 2 producers and one host on 3 cores, 50,000 transfers take about 720 ms from
build to receipts. The cycle was 950 ms, because the next height waits for `mempool.Finalize`, and the limit settled at 46,000. Fair selection
then left a few transfers of every batch for the next block.

| `bench --rate 50000 --duration 15s`, no refusal in any run | Receipt p50 | Receipt p99 |
|---|---|---|
| Version 5 | 2,306, 2,490, 2,376 | 2,900, 3,064, 3,002 |
| Version 6 | 1,722, 2,380, 1,825, 1,790 | 2,798, 3,203, 2,900, 2,818 |
| Version 7 | 1,315, 1,399, 1,706, 1,395 | 1,872, 2,068, 2,851, 2,028 |

`Finalize` of 50,000 fell from 90–116 to 63–68 ms in `BenchmarkBlock` on 8 cores, and from 150–260 to 90–210 ms in a producer, which includes
waits for the lock. The quarter first applied to every round, and `TestBlocksShrinkWhenLargeOnesTimeOut` showed that it undid the
shrinking after a timeout. It now applies only to round 0. The cycle here is still 800 to 1,000 ms, and in the run with 2,851 the limit cut several blocks.

## Beyond the peak

8 producers, 8 hosts, 20,000 checkers, 100 buckets, 1 million accounts, 100 ms blocks, and `bench --duration 15s --timeout 15s`. The rate
counts the transfers in the blocks of those 15 s. "Off" is the same binary with only the mempool's capacity as a limit.

| Offered per second | Version 5: off | on | Version 7: off | on |
|---|---|---|---|---|
| 12,000 (12 s) | 11,943 | 11,966 | | |
| 15,000 (12 s for version 5) | 14,659 | 14,650 | 14,886 | 14,878 |
| 20,000 | 15,377 | 14,979 | 18,669 | 17,870 |
| Its receipt p99 | 4,841 | 11,289 | 1,915 | 4,399 |
| 45,000 | 10,715 | 13,810 | 12,583 | 14,626 |

Each is one run. At 45,000/s the rate is still 8 and 18% below that at 20,000/s: the generator and the refusals use the same cores.
At 30,000/s with a 30 s timeout, 0.1.0 and version 2 had given a `final_per_second` of 9,983 and 7,983 (3 million accounts), and versions 4 (10 s timeout) and 5 gave 7,249 and 12,708.

The limit costs latency when the load exceeds the peak only briefly: a queue of 180,000 absorbs that, whereas a refused nonce stalls its sender
until a retry. `final_per_second` understates the block rate under overload, because `bench` collects the receipts of a partly refused
batch only with its next retry, and counts none after the timeout.

At 5,000/s with 1 s blocks, nothing was refused when two producers were killed (two runs) or all hosts were paused for 2.5 s (two runs).
A pause of 3.5 s gave a gap of 6.5 s and 966 refused submissions, all final after a retry. That exceeds the 5 s after which finality counts as stalled.

## Smaller changes

Their gains were not measured separately.

- Waiting transfers were evicted after 3 blocks, which at 100 ms is less than a retry delay, so they were verified again and again. The grace is now also 30 s.
  `TestJunkLeavesRoomForOthersAndIsEvicted` therefore runs 30 blocks of a second in place of 3.
- Requests of up to 64 transfers have their own reserve and alternate with large ones. With versions 1 to 7, 82 to 90% of the other senders'
  transfers were final during the flood, against 12 and 21% in 0.1.0.
- `encoding/json` was most of the cost of a refusal, so a compact batch is parsed without it.
- Requests lost their connection in two ways: `net/http` closes it when a large body is refused unread, and started the read timeout when a
  client's pool opened it. The body is now drained, and the timeout starts at the first byte.
- The bound in `TestBlockLimitIsLearnedFromTimelyBlocksAndOutlastsAPause` went from 1 to 1.1 s, and it learns from three blocks in place of one.
  The limit now aims at 31/32 of the interval and not 7/8, and one timely block at most halves it. The bound is 1 s again (journal/release-check.md).

## Tried and dropped

Admitting a waiting transfer by its distance from the sender's next nonce, in place of the sender's count, should let retries close gaps
faster. In a seeded model the backlog drained in 53 s in place of 55. One run at 30,000/s gave 9,573/s against 12,708/s, on a machine that
was busier then. With no gain shown, it was removed.

## Open

- A network that has had no large block for about 100 s has no estimate. Its first burst is admitted up to the mempool's capacity, and one block is long.
  In the scenario, the first phase supplies the estimate.
- About a quarter of the transfers verified at twice the peak wait behind a refused nonce.
- The limits have not run on separate machines, nor the scenario on 32 cores since 0.1.0.

## One rule

The limits above had grown to a fitted fixed cost, three kinds of growth bound, an excess quarter, a flood detector and two saturation
refusals that ignored fees. The replacement: **a block holds what takes 1 s at the mean rate of the last three blocks, at least 10,000, and a
transfer is admitted unless 2.5 such blocks pay at least as much.** A block's rate includes its fixed cost, so the limit approaches the
right size from below and needs no flood detector. Each figure below is one run on 16 cores, with the machine's other half busy.

| Version | `overload`: mean interval, ms | Longest gap | Goodput | Result |
|---|---|---|---|---|
| Fastest of three rates, with a fixed cost worth 1,000 transfers | 1,288 | 2,775 | 12,507 | Failed |
| Mean of three, no fixed cost (chosen) | 1,117 | 1,857 | 11,642 | Passed |

The maximum was meant to ignore stalls, but with noisy durations it makes the typical block late. The fixed cost was meant to let an idle network
accept a burst, and gave the flood a first block of 27,193 transfers and 2.9 s. A target that grows for small blocks, in place of the floor,
was rejected by computation: it carries 3,000 transfers a second when a fault makes every block take 1.5 s.

The rule costs a slow start with 1 s blocks, which 0.1 did not have. In the model of `sizing_test.go`, only the first 4 s of a step from 5,000
to 50,000 a second may have refusals. With short blocks the limit grows several times over in each block.

| Condition | Result |
|---|---|
| 100 ms blocks, 2 producers and a host, 5,000/s stepping to 50,000/s for 10 s | No refusal. Worst 10 s p99 499 ms |
| 1 s blocks, 4 producers, 5 of 10 hosts paused for 10 s, 5,000/s in batches | p99 is normal for transfers sent 2 s after the repair. 5,924 refusals, all final after a retry |
| `fee-flood` | Wallets at the going fee: p99 2,408 ms. The load at `min_fee`: p50 11.9 s |
| 1 s blocks, one producer and 2 hosts that share 100 Mbit/s, 14,000/s for 30 s | Blocks stay at the floor and carry 8,000/s. `bench` counts 4,626/s within its 10 s timeout |

With 100 ms blocks, 4 producers on 10 cores, a host on one core and the generator on five:

| Offered per second | In blocks, per second | `final_per_second`, 10 s timeout |
|---|---|---|
| 18,000 | 18,000 | 17,972 |
| 20,000 | 19,600 | 18,532 |
| 36,000 | 16,500 | 10,263 |
| 84,000, after two other overloads | 11,500 | 6,176 |

So at about twice the peak, blocks carry 84% of it, against a goal of 90%. The host is then idle a third of the time, because at depth 1 it waits
while a large block is built and ordered. Refusals cost a producer a quarter of a core. `bench` counts less, because it resends a transfer after
its timeout, and a producer cannot tell that retry from a new transfer. With every process on shared cores, 70,000/s offered gave 21,000 to 29,600
in blocks, where 30,000/s was sustained.

`fallback-storm` failed in one run, with its generator 6 s late at the median, so that run shows nothing about admission.

The forwarding delay is now a fiftieth of the block interval, at most 5 ms. Its gain was not measured. At 16,000/s, signatures are 44% of a producer's CPU time.

## Two estimates

The mean of three blocks had passed only weakened tests: it refused a step at 1 s blocks for 4 s and the nominal load after a stall of 4 s, and
followed alternating durations. One number cannot be both a bold admission limit and a cautious block size. `sizing.go` now admits by the higher of
two measurements, and sizes an overloaded block by the lower of two estimates. The tests of 0.1 are back, with two differences: an idle network takes
60,000 transfers in its first block and not 100,000, and a flood starts with a small block but not with half the backlog.

One run each, on 32 shared cores. The bounds are a gap of 3,000 ms and a wallet p99 of 4,000 ms.

| Version | `overload` gap at 1 s | At 100 ms | `fee-flood` p99 |
|---|---|---|---|
| Mean of three | Passed | 3,086 | Passed |
| Two estimates | 3,655 | | 3,031 |
| Also the arrival rate | 1,921 | 1,215 | 2,015 |

Wrong guess: that the pending count alone shows a flood. One that starts 0.3 s before a build looks like an ordinary block, which took 2.7 s for
30,720 transfers. So the flood detector of 0.1 is back, as a condition on the block only. A step from 5,000 to 50,000/s at 100 ms had no refusal and a worst p99 of 878 ms.

## Twice the peak

On 109 machines 150,000/s offered gave 35,000/s in blocks, against 75,000/s sustained. It reproduces with 4 producers and 2 hosts of 4 cores each,
a generator of 8, 1 million accounts and 100 ms blocks. That network sustained 45,000/s and, when the machine was quieter, 56,000/s. Each row is one run of
`bench --rate 90000 --duration 22s --timeout 5s`, and adds to the row above.

| Change | In blocks, 4 to 20 s | In the last 4 s | Receipts/s | Proposal timeouts |
|---|---|---|---|---|
| None | 32,200 | 22,300 | 5,400 | 1 to 4 |
| Two estimates, a budget for stored lookups, 450,000 cached transfers in place of 150,000 | 33,900 | 35,100 | 3,600 | 6 to 8 |
| Queued submissions merge up to 512; timeouts allow for the whole backlog | 31,900 | 31,500 | 10,100 | 0 or 1 |
| `bench` resends in nonce order | 36,100 | 35,400 | 22,800 | 0 or 1 |

The changes within a row were not separated, except in runs that other jobs spoiled. The causes:

- **Stored lookups.** A client retries a partly refused batch after up to 4 s, when its accepted transfers have left the blocks in memory. Each then read and
  hashed a bucket twice: 26% of a producer's CPU time and 65% of its submission workers'. Afterwards the lookups were about 3%.
- **The submission queue overflowed with its workers two thirds idle.** They waited for the scheduler at each lock, once for every request. The
  random refusals opened more nonce gaps, and the mempool ran empty.
- **Proposal timeouts** allowed 10 µs for each transfer of the block, while the verification of a tenfold backlog competed with it.
- **Nonce gaps.** Half of the skewed traffic comes from senders that send again within a retry delay. With independent retries those advance by a few
  nonces for each delay, and the retries grow without bound. Wrong guess: that verifying the waiting transfers is the cost. The waiting area bounds that.

Signatures were never verified before a refusal, except for the stored lookups.

With `--rate 100000 --duration 20s` and the default timeout, one run each:

| Version | In blocks, 4 to 20 s | Receipts of 2 million | `final_per_second` |
|---|---|---|---|
| The last row above | 42,500 | 1,036,000 | 22,000 |
| A transfer that may be pending joins no resend queue | 51,500 | 1,507,000 | 31,000 |

The machine's load differed between the two, so not all of that gain is the change's. 51,500 is 92% of the 56,000/s that the network sustained. That
run left a third of the producers' cores idle, so the peak is higher and the goal of 90% is not shown. Refusals and second requests take about a fifth of a producer's CPU time here.

`scripts/benchmark 50000 15s --block-interval 100ms`, one run each, gave 31,400 receipts/s with a p99 of 12.6 s, and 0.1.1 gave 31,300 with 19.9 s. Neither lost a transfer.

**Open: the backlog drains slowly.** After the load ends, blocks carry about 25,000/s while the producers are half idle and the waiting area stays full. The likely
cause is that a full waiting area drops forwarded transfers, so each producer holds a different part of a busy sender's nonces. Forwarding a local transfer again when it
becomes executable might fix that. It was not tried.

## A flood that hides itself

`overload` failed in CI at 4517d2e, with a gap of 3,220 ms. On 16 cores it gave 2,874, 4,047, 2,144 and 4,367. A trace of the second run showed three causes:

- The arrival rate counts what reaches admission. With saturated cores that fell to 35,000/s of the 100,000/s offered, so the leader saw no flood at its build.
- The last blocks of the previous phase had drained a backlog with no admission beside them. They measured 33,000, and up to 60,000 in other runs, where 15,000/s is sustainable.
- A detected flood limited only the block. Admission went on to 3.5 capacities: 122,000 verifications on every producer, beside a block of 24,889 that took 3.3 s.

| Option | Longest gap on 16 cores, ms | Outcome |
|---|---|---|
| In place of the arrival rate, a forwarded transfer that waits 100 ms lowers the capacity until the next block | 2,970, 2,032, 1,684 | Dropped. Producers kept up while the hosts were short of cores, and the old capacity returned after one block |
| A flood replaces the measurements by the last two estimates, and one block cannot raise the capacity | 1,852, 1,560, 2,132, 1,598, 1,598, 2,078 | `TestFloodAfterAPauseStartsWithHalfABlock` failed: the backlog limit recovered too slowly |
| The same, but one block may raise it up to the arrival rate | See below | Chosen. The condition on the block is gone, and no existing test changed |

The second row and the following comparison used a temporary build with a flood of 5 s at a random phase. The two halves of the fix were not measured separately.
Ten alternating runs on 32 quiet cores gave 1,434 to 2,397 before, with a median of 1,886, and 1,348 to 1,855 after, with a median of 1,554.

It costs nothing that three alternating runs show. At 40,000/s with 100 ms blocks, nothing was refused, and the receipt p99 was 1,370, 1,219 and 652 ms before and 1,468, 679 and 714 after.
`fallback-storm` passed three times with each version on 32 cores, with a worst recovered p99 of 1,409 before and 1,350 after. With the new version on half of a busy machine it
failed with 6,750; it uses 18 cores on average.

## The scenarios' bounds and figures

`overload` runs 8 producers and 10 hosts. For 8 s, two senders submit 100,000 nonces each, one of them behind a gap, while
10,000 connections read a balance once a second. Then, for 30 s, the same happens while 100,000 senders submit once a second.

| Expectation | Bound |
|---|---|
| Blocks on time | Mean interval at most 1.25 s, no gap above 3 s |
| Goodput | At least 5,000 final transfers/s |
| Other senders (the load) | First phase: 95% final within 5 s. Second phase: a final share of at least half of the flood's |
| Explicit refusals | Every request gets a result or an error code within 10 s |
| Memory | The mempool stays within its capacity, and a producer within 2,000 MB |

`scripts/fault-scenarios` runs it alone, in about 55 s. One run of `bucketchain-chaos run overload`, with all 18 nodes and the clients on
32 Intel Xeon cores:

| Figure under the flood | Measured |
|---|---|
| Mean block interval | 1,050 ms |
| Longest gap | 1,452 ms |
| Goodput | 26,521 transfers/s |
| Other senders' transfers that were final during it | 87% |

`fee-flood` sends the same flood in requests of 50 transfers, while 20 wallets pay the [going fee](../docs/http-api.md#fees-and-order). Their
receipt p99 must be within 4 s. One run on the same cores gave 1,925 ms.
