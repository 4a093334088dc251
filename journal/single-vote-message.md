# One vote message for all buckets

All timings are from a shared 32-core AMD EPYC machine whose load average was about 200, so they are upper bounds.

## Problem

A block needs a quorum from each of 100 committees, and a phone must check them all. If each committee signs its own
bucket's root, a certificate holds 100 messages and costs 101 pairings, and a host with 20 checkers makes about 18
signatures per block.

## Options

| Message | Certificate | Signatures per host and block | Outcome |
|---|---|---|---|
| Bucket index and root | 100 messages | One per bucket | Not built: a phone pays 100 hashes to the curve and 101 pairings |
| Chain ID, header hash, seed, list set hash, draw | One message per draw in use | One, plus one per backup committee | Chosen |

The header fixes every bucket's root, and the seed and draw fix the signer's bucket, so the shared message still binds
each checker to one root. The price is that a vote says which roots it covers only together with its sealed header.
Hosts therefore store both, with the roots, for auditors.

## Summed key against one signature per checker

All of a host's checkers sign the same bytes, so the host signs once with the sum of their secret keys. The result is
bit-identical to the aggregate (`TestSummedKeyGivesTheAggregateOfOneSignaturePerChecker`).

`go test ./internal/signer -run xxx -bench SignVote -benchtime 5x -count 3 -cpu 1`, range of the three runs:

| Checkers | Summed key | One signature per checker |
|---|---|---|
| 1 | 0.9 to 1.8 ms | 0.6 to 0.9 ms (the same work; the difference is noise) |
| 20 | 0.6 to 1.7 ms | 11.0 to 13.7 ms |
| 1,250 | 0.7 to 1.4 ms | 967 to 1,136 ms |

The summed key is the default. `sign_per_checker` selects the other, for measurement. With it, 16 hosts could not run
20,000 checkers at one block a second on one core each.

## When a host votes

- One cumulative draw 0 vote once all of its buckets are valid. A vote per bucket would multiply the producers' work by 18.
- If it has verified everything that arrived and a bucket is still missing 50 ms later, a partial vote. The timer does
  not run while verification does, so a slow core causes no extra votes. A later vote replaces it.
- The signing record's sync starts as soon as the seal, the named parent and the height are checked, and runs beside the
  relay. In the run below its median was 9 ms against 96 ms for the relay, so it is off the critical path. It cannot
  start before the seal is verified: one faulty producer could then use up the height with a forged header.
- Eight producers announce each header. A queue keyed by content verifies each seal and certificate once, and a cache
  covers the seal inside the certificate. Three blocks cost three seal checks and three certificate checks
  (`TestHostVotesOnceAndVerifiesEachInputOnce`).
- Each producer has its own budgets for backup committees, draws and list sets. Only the first producer that asks for a
  committee pays. Backup buckets are verified after draw 0 buckets, those with the most requesters first. A peer that sends
  an invalid signature loses its checks for 1 s (producer) or 30 s (host).

## Cost of a host

`bucketchain devnet --producers 4 --hosts 30 --checkers 600 --buckets 100 --accounts 3000000`, then
`bucketchain bench --rate 5000 --duration 40s`. Each host has 20 checkers and so the full-scale share of buckets.
Committees and certificates are smaller than at full scale, and a host has 33 peers in place of 1,000.

| Bucket cache | CPU, mean and maximum | Resident memory, mean and maximum |
|---|---|---|
| 32 MiB | 0.099 and 0.103 cores (the overloaded machine made fewer, larger blocks) | 149 and 171 MB |
| 16 MiB, the default | 0.113 and 0.117 cores | 103 and 116 MB |

The first guess of 32 MiB left little room under 200 MB, because the garbage collector's headroom multiplies every cached byte.
