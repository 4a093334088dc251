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
still take about 3 s. The last section revisits this.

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

## Invalid signatures for the first time

The target is that they add at most 1 s. On 8 cores with 20,000 separate votes, that is 0.4 ms of CPU time per vote. **No option that was built meets it.**

| Primitive | Miller loop of two pairs | Final exponentiation | Subgroup check | Product of two pairing values | 64-bit multiple of a signature and its key |
|---|---|---|---|---|---|
| ms, median of three | 0.48 | 0.36 | 0.05 | 0.0023 | 0.12 |

So a check costs 0.89 ms, and the budget is 0.45 checks per vote. On a busier machine it cost 1.5 ms. Stopping at the quorum saves little: a bucket needs 134 of its 140 valid votes.

The value of a failed check, its **residual**, is linear: the residual of a sum is the sum of the residuals. With 30% invalid at random:

| Method | Pairings per vote | Computed time on 8 cores, pairings only |
|---|---|---|
| Pass-or-fail bisection, one by one while failures are dense | 1.0 to 1.1 | 2.3 s |
| The bound for pass-or-fail tests | 0.88 | 2.0 s |
| Bisection that subtracts residuals | 0.69, and 0.8 in the worst order | 1.5 s |
| Position-weighted sums in groups of 8 | 0.42 | 0.9 s |
| The bound for linear tests: one for each independent error | 0.30 | 0.7 s |

### Subtracting residuals

The second half of a failed batch has the residual of the whole minus that of the first half, and needs no pairing. The result is exact and uses no randomness.
It never takes more than one pairing per vote, so the rule for dense failures is unnecessary. A valid batch takes the same one pairing as before.

**Wrong guess:** that this needs a subgroup check of every vote. The difference of two checked sums is in the subgroup. A sum outside it has no residual, and both halves are then computed.

`BenchmarkCertificate` on 8 cores of a busy AMD EPYC virtual machine, three alternating runs, in ms. Rows with 30% invalid have one iteration, and the others are of 11.

| Votes | Pass or fail (657c994) | Subtracting residuals |
|---|---|---|
| 20,000, 30% invalid for the first time | 3,008, 3,005, 2,996 | 2,176, 1,980, 2,199 |
| The same: CPU | 20,640, 19,006, 20,034 | 14,202, 14,265, 13,549 |
| 1,000, 22% invalid for the first time | 212, 220, 202 | 141, 131, 113 |
| 20,000, 30% invalid from known suspects | 73, 56, 57 | 60, 61, 63 |
| 20,000 valid, at once | 82, 72, 63 | 70, 62, 61 |
| 1,000 valid, over 20 ms: last needed vote to certificate | 1.9, 2.2, 1.8 | 2.4, 1.5, 2.0 |

The earlier 4.5 to 5.3 s is the same code as the first column, on another day. With a load average of 42 and no raised priority, it took up to 9.9 s.

It replaced the pass-or-fail bisection, for one more method in `protocol.Scheme`.

### Position-weighted sums

A group with t invalid votes is decoded from t + 1 residuals of sums that are weighted by polynomials of the position, and a search over the subsets of size t.
A prototype on one core with 1,920 decoded votes, three runs:

| Method | Pairings per vote | ms per vote |
|---|---|---|
| Subtracting residuals, batches of 128 | 0.69 | 0.91, 0.76, 0.84 |
| Groups of 4 | 0.55 | 0.71, 0.71, 0.58 |
| Groups of 8 | 0.42 | 0.66, 0.60, 0.50 |
| Groups of 10 | 0.40 | 0.65, 0.68, 0.67 |
| Groups of 12 | 0.38 | 1.06, 1.10, 1.12 |

The search outgrows the saved pairings above 8. **The prototype is also unsound:** equal errors at positions 1 and 3 look like one error at position 2, which accepts an invalid sum and
rejects a correct host. Secret 64-bit weights and a subgroup check of every vote would prevent that for 0.17 ms per vote, which is most of the gain. It was rejected.

### Not built

| Option | Estimate | Reason |
|---|---|---|
| Precomputed Miller lines for the message | A tenth of a check | The signature's lines change in every check. The library's loop over lines takes one pair, and loses the shared squarings |
| Dividing the votes among 8 producers | An eighth, at best | A host can send a valid vote to the producer that checks it and invalid ones to the rest. It also needs a new message |
| A Chaum-Pedersen proof with each vote, checked without a pairing | 0.3 to 0.4 ms per vote | Every signer pays two more multiplications before every vote. Requesting proofs after a failure avoids that, and needs two new messages |
| Mesh hosts verify their leaves' votes, and producers batch by mesh host | Only the votes through dishonest mesh hosts are bisected | One more verification before every vote reaches a producer |
| Eight pairings at once with AVX-512 IFMA | A fifth of the time | blst has no such code, so it would be a second pairing implementation, for some processors only |
| More cores | Proportional: a batch is one job, and there are 157 | Subtracting residuals would need about 16 |
