# Vote aggregation

## Problem

With one checker per machine, a producer receives 20,000 signatures per block and should have a certificate within 200 ms
on 8 cores. A verification takes about 2 ms, so checking each vote would take 5 s. Decompressing a signature takes 47 µs
and cannot be avoided. About 15,600 votes in random order complete all 100 quorums, so the roofline is 92 ms.

## Design

Votes are decoded, summed and verified in batches of 256 while they arrive. A batch that fails is bisected, and the hosts
found become suspects: their later votes are verified one by one, by at most a quarter of the workers, when those are idle.

**A certificate is a sum of whole verified batches.** Two hosts can send `s1 + d` and `s2 - d`, which verify together. If
one of them then replaces its vote, a running sum becomes invalid. One remedy is to verify the finished certificate again
and bisect it on failure, which adds a key sum and a pairing per draw to every block. Instead, replacing a vote dissolves
its batch and verifies the remaining members again. Nothing has to be verified after the last batch.

**Partial votes wait.** A host with 20 checkers may send up to 20 cumulative votes. Verifying each would cost as much as
20,000 separate hosts, and would dissolve batches constantly. Only votes that cover their whole host, and so are never
replaced, are verified early. The rest are verified once the unverified counts would complete the certificate. In a test in
which 100 hosts send every cumulative vote, at most 200 signatures are decoded.

A single verification at the end was not built: it leaves all 92 ms of decoding after the last vote.

## Figures

`taskset -c 24-31 go test ./internal/aggregator -run xxx -bench . -benchtime 5x`, 8 cores of a shared AMD EPYC virtual
machine, 20,000 checkers, 100 buckets, real BLS. The time runs from the first vote to the certificate, and excludes the
network and message decoding. Every certificate is verified.

| Votes | Arrival | Median | Maximum | After the last needed vote |
|---|---|---|---|---|
| 20,000, one checker each | at once | 133 ms | 150 ms | 117 ms |
| 20,000, one checker each | over 200 ms | 159 ms | 167 ms | 12 ms |
| 1,000 summed, 20 checkers each | at once | 17 ms | 19 ms | 14 ms |
| 1,000 summed, 20 checkers each | over 100 ms | 82 ms | 83 ms | 7 ms |
| 20,000, 30% invalid, from known suspects | at once | 130 ms | 147 ms | 100 ms |
| 20,000, 30% invalid, for the first time | at once | 6,443 ms | 6,496 ms | 6,414 ms |

The last row is a real weakness. At 30% invalid, bisection needs about 1.2 verifications per vote, and no scheme of
pass-or-fail tests needs fewer than 0.88, the entropy. So 6,000 one-checker hosts can delay one block by 6 s. Each host can
do that once per producer start, since suspects are kept in memory. The cost is proportional to the number of hosts.

A job now verifies votes one by one while over a fifth of those it has resolved are invalid. That takes about one verification
per vote at 30% invalid and at 100%, where bisection takes two. With the shared Miller loop (`signature-verification.md`), the last row
went from 12.6 s to 9.7 s on 4 cores, one run each. On 8 cores of a dedicated VM, c114a7d takes 4,122 ms for that row,
97 ms with known suspects, and 121 ms for the first row. Comparing pairing values would give the second half of a failed batch for
free, and need 0.69 pairings per vote. It was not built: it needs a subgroup check of every vote and a wider `Scheme`, and would
still take about 3 s.

Batch size, with 20,000 separate votes (9 runs each, medians):

| Batch size | At once | After the last needed vote, arrival over 200 ms |
|---|---|---|
| 64 | 186 ms | 29 ms |
| **256** | 140 ms | 14 ms |
| 1,024 | 150 ms | 42 ms |

A wrong guess: the last votes were always split among all workers. With 15 backup committees completing together, that made
four times as many verifications and no more parallelism. Splitting only among idle workers cut the simulated block from 115
to 104 ms (`backup-committees.md`).

## Hints

**Wrong guess:** that decompression cannot be avoided. A vote can carry its signature's y coordinate, 96 bytes outside the signed encoding. The receiver checks
that the point is on the curve and compresses to the signature, and otherwise takes the square root, so a false hint changes no result.

`BenchmarkCertificate` with `-benchtime 11x` on 8 cores of a busy AMD EPYC virtual machine. Each row adds one change, and has three alternating runs, in ms.

| Change | 1,000 votes over 20 ms: last needed vote to certificate | 1,000 at once: CPU | 20,000 at once | 1,000, of which 22% are invalid for the first time |
|---|---|---|---|---|
| Before | 14.9, 13.7, 12.8 | 97, 89, 89 | 153, 147, 139 | 548, 544, 539 |
| Prefix sums and caches (`signature-verification.md`) | 9.7, 11.3, 10.4 | 74, 86, 82 | 163, 157, 148 | 441, 484, 457 |
| Hints | 2.9, 2.8, 3.2 | 25, 24, 24 | 70, 65, 69 | 472, 424, 440 |
| Batches of 64 to 128, in place of 32 to 256 | 2.3, 2.1, 2.4 | 23, 21, 22 | 81, 81, 77 | 266, 247, 257 |

The benchmark repeats one block, so from the second row on it omits one hash to the curve and one shuffle, 0.7 ms of CPU time. The roofline after the last
vote is one verification, about 1.3 ms. Smaller batches give every worker a bisection, and cost 20,000 separate hosts 12 ms.

30% of 20,000 separate votes invalid for the first time took 5.5, 5.3 and 6.5 s before, and 4.7, 4.5 and 5.3 s after (the slower of two iterations each). That remains about one pairing for each vote.
Dividing the bisection among the producers would need them to exchange suspects, and was not built.
