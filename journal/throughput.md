# Throughput

Figures come from `scripts/benchmark` on a dedicated VM with 32 AMD EPYC vCPUs, unless marked as shared. Every run of
the script passed the audit. Hosts sign with summed keys. Runs last 6 to 15 s, so none shows sustained load.

## The problem

    PRODUCER_CORES=6 scripts/benchmark 50000 10s --producers 4 --hosts 1

The first run of `baseline` gave 11,202 transfers a second and 57,946 timeouts, with producers at 1.8 of their 6 cores.
A profile and the refusal counters on a shared machine pointed to this sequence:

1. The mempool read each sender's account under its exclusive lock, one trie walk at a time. `Add` and `Finalize`
   together took 2.4 s of a 6 s profile.
2. A stall queued more than 4,096 forwarded transfers per peer, and the producer refused submissions.
3. Each refusal left a nonce gap. With skewed senders nearly every later batch had a transfer behind a gap.
4. A partly refused batch waited up to 2.6 s before it reported the refusal, which delayed the retry.

## Changes

| Change | Evidence |
|---|---|
| Read accounts in batches, before taking the lock | Alone, shared machine, 2 producers, one run each: 21,287 to 25,104 a second; `Finalize` 1.05 to 0.62 s per 6 s. `Add` did not shrink, and the run still collapsed |
| Look up a receipt in the head block first, without the mempool's lock | Not measured alone. With the other changes, the `receipt` stage's p50 fell from 194-225 ms to 79-84 ms |
| Refuse at a backlog of 65,536 / producer count per peer, not 4,096 | Not measured alone. A real overload is refused later |
| Answer a batch with a retryable refusal without waiting | Not measured alone |

The same command for 8 s, alternating, in run order:

| Version | Final per second | Receipt p99, ms | Finality p99, ms | Timed out |
|---|---|---|---|---|
| `baseline`, first run on the VM | 10,720 | 30,000 | 1,927 | 33,991 |
| changed | 50,000 | 1,759 | 702 | 0 |
| `baseline` | 47,333 | 2,025 | 740 | 0 |
| changed | 49,972 | 1,763 | 642 | 0 |
| `baseline` | 50,000 | 1,913 | 697 | 0 |
| changed | 49,029 | 1,866 | 732 | 0 |

The first guess was that `baseline` could not reach the rate. It can: both of its collapses at this size were first
runs on a fresh VM whose vCPUs also waited for the hypervisor. The gain on a warm VM is about 200 ms of p99. The changed
version's only first run on a fresh VM had no refusal or timeout but a p99 of 4,456 ms, with system time at up to 26%
of the machine. The next run had at most 5% and 1,790 ms. First-touch page faults of the 2 GB heaps are the likely cause.

## Other conditions

One run each, with 8 producers, 8 hosts, 20,000 checkers, 100 buckets and 3 million accounts. Times are in ms.

| Arguments | Final per second | Receipt p99 | Finality p50 / p99 | Note |
|---|---|---|---|---|
| `5000 6s --block-interval 100ms` | 5,000 | 184 | 59 / 81 | `baseline`, 8 s: 189 |
| `40000 6s --block-interval 100ms` | 25,706 | 5,054 | 762 / 1,257 | `baseline`, 8 s: 15,896 a second. Misses the goal of 37,000 |
| `5000 6s` | 5,000 | 1,212 | 176 / 222 | `baseline`, 8 s: 202 / 260. No change targeted finality |
| `5000 6s --set producer.full_proposal_bodies=true` | 5,000 | 1,217 | 188 / 217 | Ordering p50 52 against 37; a producer sends 18 against 13 Mbit/s |
| `5000 6s --set checker.sign_per_checker=true` | 5,000 | 3,527 | 1,726 / 1,853 | 2,500 checkers per host |

On a shared machine, `5000 15s --producers 1 --hosts 1 --accounts N` needs 825 MB with 3 million accounts and 3,993 MB
with 30 million. The build stage's p50 / p99 goes from 11 / 26 ms to 14 / 31 ms.

`go test ./protocol -run '^$' -bench VerifyCertificate -cpu 1` gives 5.66 ms for 2,957 bytes, so merging the seal and the
votes into one multi-pairing was not tried.

## Rooflines

For a block of 50,000 transfers on 6 cores per node. Each bound is measured CPU cost divided by cores, so it bounds
scheduling and not the algorithms.

| Stage | Cost | Bound, ms | Measured p50, ms |
|---|---|---|---|
| Build | About 10 µs per transfer | 85 | 108-113 |
| Ordering | The same execution, and three syncs of about 3 ms | 95 | 138-150 |
| Seal | One sync, one signature and one pairing check | About 5 | 5-6 |
| Relay, verification and votes, one host with every bucket | 30 µs per transfer | 250 | 297-316 |
| Certificate | One pairing check | About 2 | 2-3 |

Ed25519 verification is 59% of a host's CPU time and 33% of a producer's. With 8 hosts, each holds a member of every
committee, so on one machine all 16 nodes verify every signature. At 30 µs per transfer on a host and 46 µs on a
producer, 37,000 a second needs 22 cores before the generator and the per-block work. The measured peak used 27 cores in
the nodes, with system time at 16 to 30% of the machine.

## The peak with 100 ms blocks

The goal is 37,000 a second with 8 producers and 8 hosts on 32 vCPUs, which allows 865 µs of CPU time per transfer for all
processes. The best run used 137 core-seconds on producers and 103 on hosts for 320,000 transfers, or 750 µs each, and the
generator up to 90 µs more. In profiles, signatures were 30 to 50% of both roles (`signature-verification.md`), and nothing else
but a block's execution exceeded a tenth. **The goal is missed with the default relay**, and met in most runs with `direct` (next section).

Each table is one VM, with its rows alternating. Runs last 8 s. The VMs' speed drifts by more than most changes gain, so compare
within a column. The first two tables have no audit and a timeout of 10 s.

| 45,000/s offered | Final per second | A host's CPU time, s |
|---|---|---|
| 0da76bd | 17,476 (cold VM), 25,878, 32,950 | 23.0, 19.9, 17.2 |
| 50a3518 | 26,871, 30,255, 31,334 | 17.7, 16.4, 16.4 |
| With `GOMAXPROCS=4` | 28,869, 28,936, 29,831 | 14.8, 14.6, 14.9 |
| With `GOMAXPROCS=8`, and forwarded transfers held for 20 ms or until 512 wait | 27,689, 30,957, 31,575 | 16.4, 15.2, 15.1 |

| 40,000/s offered; each row adds to the last | Final per second | A producer's CPU time, s | Its page faults, thousands |
|---|---|---|---|
| 607976f | 21,382 (cold VM), 31,194, 32,543 | 27.0, 20.5, 19.3 | 248 to 292 |
| `GOMAXPROCS=8`, and jobs of 512 forwarded transfers (both chosen) | 27,868, 27,996, 37,293 | 20.9, 20.2, 17.1 | 261 to 277 |
| Huge pages for the Go heap | 25,907, 34,228, 37,054 | 22.0, 18.2, 17.4 | 40 to 42 |
| Profile-guided optimization | 27,931, 34,727, 35,861 | 20.8, 18.4, 17.7 | 54 to 67 |

Fewer assumed cores save a host 7 to 16%, probably through larger signature batches. The larger jobs were not measured alone; their computed
gain is 2 µs of a producer's 55. It was a wrong guess that page faults were a large cost: huge pages removed 85% of them and changed
no time beyond the noise. Neither they nor the profile were kept.

The final comparison ran `scripts/benchmark RATE 8s --block-interval 100ms` on two VMs. Every audit passed, and no transfer timed out.

| Measurement | 0da76bd | c114a7d |
|---|---|---|
| 5,000/s, first VM: receipt p99, ms | 177, 198, 180 | 171, 186, 174 |
| The same: cores per host | 0.73, 0.75, 0.73 | 0.45, 0.49, 0.46 |
| The same: cores per producer | 0.78, 0.80, 0.78 | 0.72, 0.80, 0.73 |
| 38,000/s, first VM: final per second | 28,125, 28,985, 30,247 | 18,599, 30,444, 23,553 |
| Seconds that the vCPUs waited for the hypervisor, over both rates | 7, 55, 48 | 214, 74, 96 |
| 38,000/s, second VM: final per second | 25,017, 28,458, 32,717 | 30,936, 33,687, 33,251 |
| Seconds that the vCPUs waited | 20, 6, 0 | 11, 7, 2 |
| The same without the mempool's backlog limit | | 32,886, 35,928, 33,218 |

The first VM's comparison is confounded by the waits. Its two slow runs also sent 7,501 and 9,305 requests against 4,361, and
used fewer cores. That suggests that slow blocks lowered the backlog limit, and the generator's retry delays then left the cores
idle. On the second VM the limit cost 0 to 6%.

## The backlog limit and the direct relay

All runs are `scripts/benchmark RATE 8s --block-interval 100ms` unless stated, and passed the audit. Cells hold transfers per second
and, in parentheses, receipt p99 in ms. "Current" is 2353e78 or f2d8712, which have the same code.

**There is no throughput regression against 0da76bd.** Fewer cores stood in for a slow VM. The versions alternate.

| Condition | 0da76bd | Current | Current with `direct` |
|---|---|---|---|
| 38,000/s, 32 cores | 24,798 (6,234) | 30,667 (4,284), 31,865 (3,211) | 34,855 (1,827) |
| 38,000/s, 24 cores | 20,090 (8,585) | 23,840 (8,077) | |
| The same, second VM | 19,099 (10,469), 27,627 (4,964), 26,814 (5,104) | 28,691 (5,661), 29,900 (5,169), 32,114 (3,772) | |
| 42,000/s, 32 cores, second VM | 28,458 (5,628), 32,917 (4,059), 33,411 (4,006) | 32,188 (4,137), 36,122 (3,506), 39,370 (1,413) | 39,924 (1,479), 39,934 (1,593), 40,142 (1,190) |

**The suspected sequence exists, and cost about 1 s of 12.** In an instrumented run on 24 cores (25,119/s), refusals began in the fourth second.
Resends and retries raised the estimated submission rate to 55,000 to 70,000, which selects the limit of a flood. At the end, 5,536
transfers of 87 senders waited behind refused nonces while blocks were nearly empty.

Two changes were tried: **A** leaves resends of pending and final transfers out of the rate, and **B** admits 5 to 5.5 block limits unless
the rate exceeds a factor times the limit. The 16-core runs have 1 million accounts and last 12 s. Those with the same letter ran at once, on the two halves of the machine.

| Version | 38,000/s, 24 cores | 42,000/s, `direct` | 20,000/s, 16 cores |
|---|---|---|---|
| 0da76bd | | | b 13,965 (7,741), d 12,635 (9,798) |
| Current | 23,840 | 34,032, 38,585, 37,144 (interrupted before its audit) | a 15,164 (5,603), c 15,629 (7,438), e 14,402 (10,732) |
| A | 24,183 | 38,050, 39,376 | b 14,809 (7,225), d 13,904 (10,469) |
| A and B, factor 1.5 (7796928) | 26,147 | 35,293, 37,555, 38,668 (later) | e 14,421 (8,421), f 14,919 (7,225) |
| A and B, factor 2 | 24,261 | 38,293, 38,615 | a 17,306 (3,375), c 16,691 (4,891), f 14,860 (5,210) |
| The same with `GODEBUG=asyncpreemptoff=1` | | 38,755, 39,305 | |

With shards, 7796928 gave 31,961, 32,672 and 34,917 of 42,000/s. Its receipt p99 was 167, 162 and 160 at 5,000/s, 228, 228 and 236 at 20,000/s,
and 1,186 for `5000 6s`.

**Both were reverted, because the `overload` scenario failed.** On 16 cores its longest gap, bounded by 3,000 ms, was 2,940 with factor 2 and 2,563
with 1.5. Alternating on the second VM, 7796928 gave 2,247, **3,947** and 2,804, against 1,996, 2,405 and 2,580 without it. The failed
run had 171,528 pending transfers, so the flood was probably detected too late. Bounding the longer queue by the last committed sizes might keep the gain in p99; it was not tried.

**`direct` stays a setting.** Raising `maxDirectHostCount` from 3 to 8 fails `TestEveryNetworkSizeAndStrategyDeliversWithoutPulls`: producers send
up to 7.2 times the payload against a bound of 3.1. It would also remove shards from most simulated networks.

Two unaudited profiling runs with `direct` gave 33,871 of 34,000/s and 33,909 of 36,000/s. In the second, producers used 126 s and hosts 79 s.
Signatures took 98 s: 43 to decompress points and 42 in multiscalar multiplication. The mempool's `Check` and `Add` took 11 s, and the
generator used one core, 40% of it in `encoding/json`. The machine was 10% idle. No simple cut was worth more than about 1%, and none was made.

The final runs at f2d8712 are in `docs/performance.md` and `cometbft-comparison.md`. `BenchmarkVerifyCertificate` took 4.97, 4.97, 5.16, 5.22, 5.43 and 5.32 ms.

## Not tried

- Fewer copies of a bucket on hosts. The transport, the message decoder and the erasure decoder each make one.
- Building a block while its parent is being verified. At the peak the cores are idle for 8 to 12% of the time.
