# Batched hashing

## Problem

After [vector signature verification](vector-signature-verification.md), two thirds of a host's time per transfer was outside the signature. Only the trie's branches
were hashed in batches, at 53 ns each. Leaves, transfer IDs, account keys and result trees took 100 ns or more each in `crypto/sha256`.

## Changes

```sh
go test ./internal/ledger/state -run '^$' -cpu 1 -bench 'VerifyBuckets/skew=0.8/transfers=500/batch=18|Execute$/skewed=true/transfers=50000'
```

3 million accounts, on a busy Zen 5 virtual machine. Alternating runs of one version differed by up to 50%, which hid most steps. So all versions also ran **at once on
one core**, where they share the interference: the table has their time divided by their count, as the mean of four 10 s runs. Sharing the caches makes those
figures high, so read them as ratios. Differences under 3% are not established. Each row adds one change, in µs per transfer.

| Change | Host, shared core | Host, best run alone | Execution, shared core | Execution, best run alone |
|---|---|---|---|---|
| Vector signatures only | 9.9 | 7.5 | 6.6 | 4.6 |
| Branches in 16 lanes | 8.5 | 6.4 | 6.1 | 5.2 |
| Leaves in 16 lanes | 8.1 | 6.1 | 5.8 | 3.9 |
| IDs, account keys and result trees in 16 lanes | 7.6 | 5.5 | 5.3 | 4.1 |
| A counting sort of a bucket's keys | 7.3 | 5.9 | 5.2 | 4.2 |
| Single-key paths read without data-dependent jumps (removed) | 7.3 | 5.6 | | |
| A level visits only its own runs of empty siblings | 7.0 | 5.0 | | |
| A shorter dependency chain in a SHA-2 round | 7.0 | 6.1 | 5.1 | 3.3 |
| Proofs written during the update, with reserved siblings | | | 5.1 | 3.2 |
| Floor, from counts of instructions and cache misses | | 1.5 | | 0.75 |

Together they save 29% on a host and 22% in execution. Without AVX-512, only the sort, the runs and the result tree's nodes apply.

**Wrong guesses.**

- Parsing a multiproof was 14% of a host's time, and half of a path's jumps depend on a random key bit. A reader without those jumps left it at 13%, and was removed.
- Replaying recorded proof nodes was 10% of the execution. Writing them directly only moved that time. It stays because it is less code.
- The shorter chain takes a branch from 27.8 to 25.5 ns at best, and gains nothing at the median on a busy machine. The floor is 15 ns.

## What stands in the way

| Host | Share | Execution | Share |
|---|---|---|---|
| Signatures | 35% | Copying the paths, half of it cache misses | 17% |
| Branch hashes of both roots | 26% | Branch hashes | 15% |
| Parsing the multiproof | 13% | Updating the overlay and writing proofs | 22% |
| The payload's hash | 8% | The payloads' hashes | 10% |
| Account keys | under 7% | Copies of proofs and payloads | 9% |

Both remain over 3 times the floor, and no function holds a large share. A host's branch hashes, parsing and payload hash all grow with the proof, so smaller proofs
are the next large step. Hashing 16 payloads at once would save about 0.25 µs, but a host's batch has only a few, and a producer hashes them on separate cores.
