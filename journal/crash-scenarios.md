# Crash, partition and overload scenarios

All figures are from 16 cores of an AMD EPYC virtual machine that other jobs used at the same time.

## Problem

Twelve scenarios must show that a fault took effect, that finality halts only without a quorum, and that it resumes
within 5 s. They must also be short and reliable enough for CI.

## Choices

- A fault is three functions (inject, check, heal), and one runner holds the expectations. `random` draws from the same
  faults, so it has no checks of its own.
- Only blocks whose timestamp follows the fault or the repair count. A block in progress may become final after a
  fault, and the first certificate after a repair does not show that ordering works again.
- Scenarios wait for the event that they need, such as a certificate with a backup committee, not for a fixed count of
  blocks. With 30% of the stake stopped, about one block in ten needs no backup.
- Without dishonest nodes, committee capture does not matter, so 10 hosts replace 70. Thirteen runs took about 80 s, five at
  a time. All passed in both of two rounds; the first had seven at a time and a load average above 100.

With 3 million accounts at 5,000/s, wiped producers voted after 4.0 s, on a chain only seconds old. `restart-all` took 2.0 to 3.8 s
to a new final block. An earlier figure of 5.3 s did not recur, so its cause is unknown.

## Overload

The flood has 100,000 funded senders that submit once a second, and a sender signs its next nonce only after an acceptance.
Signing 3 million transfers ahead would leave every sender behind a nonce gap after its first refusal.

| `bucketchain-chaos run overload` | Mean interval | Longest gap | Goodput | Other |
|---|---|---|---|---|
| First run | 1,489 ms | 5,880 ms | 8,121/s | The greedy senders' resubmissions were unfinished after 160 s |
| With the bucket cache | 1,269 ms | 3,396 ms | 12,654/s | They ended within the flood. One request failed with a broken pipe |

A resubmitted final transfer is answered with its receipt. Once its block had left memory, each such transfer decoded and
hashed its whole bucket, so a batch of 1,000 took seconds. The block store now keeps the last 8 buckets that it read. Transfers
that are spread over many buckets still pay the full cost. Other jobs loaded the machine differently in the two runs, so
the block times do not measure the cache.

Open at the time, and continued in [overload.md](overload.md):

- Both runs miss the limits of 1,250 and 3,000 ms. The gap is at the start of the flood. Eight producers, ten hosts and
  the clients shared the cores, and hosts took up to 1.3 s to verify. The scenario has not run on 32 idle cores.
- The cause of the broken pipe is unknown.
- Selection is fair among senders, but admission to a full mempool is not. A sender with one refused nonce waits with all
  later ones, and 3.5% of the load had no receipt after 30 s.
