# Signature verification

## Problem

Ed25519 verification was 59% of a host's CPU time and 33% of a producer's. A host verified each bucket as its own batch, and at
5,000 transfers a second a bucket has only 50.

The figures are from one core of a shared AMD EPYC virtual machine. Its speed alternates between two levels about 1.5 times
apart, so each figure is the best of several alternating runs, and differences below 10% are not established.

## Cost by batch size

`Chain.VerifyTransfers` with distinct senders, best of 12:

| Batch size | 1 | 8 | 22 | 50 | 90 | 128 | 256 | 512 | 1,024 | 2,048 |
|---|---|---|---|---|---|---|---|---|---|---|
| µs per transfer | 35.3 | 23.0 | 20.6 | 19.8 | 19.5 | 17.4 | 16.0 | 15.2 | 14.3 | 13.9 |

Below 95 signatures the library uses Straus's method and allocates 3 KB of tables per signature. Two square roots, which
decompress the key and R, are about 40% of the cost in a large batch.

## Changes

`go test ./internal/state -run '^$' -bench VerifyBuckets/skew=0.8 -cpu 1` verifies 18 buckets of a block over 3 million accounts,
multiproofs included. Each row adds one change. Times are µs per transfer, as the best and the worst of five runs.

| Version | Buckets of 50 | Buckets of 500 | KB allocated per transfer, buckets of 50 |
|---|---|---|---|
| 0da76bd: the library's batch verifier, one bucket at a time | 33.6 to 50.3 | 24.3 to 37.1 | 9.0 |
| 8c0eb5b and cbe0486: reused memory, and one term per distinct key | 34.1 to 48.0 | 22.4 to 29.8 | 3.9 |
| 69943c7: the 18 buckets in one call | 24.1 to 35.5 | 19.7 to 30.7 | 1.1 |
| 65a2bb0: a cache of decompressed keys | 25.5 to 32.9 | 18.0 to 27.2 | 1.1 |
| eb72d08: a reused encoding buffer | 22.4 to 26.6 | 18.9 to 28.3 | 0.9 |

Nearly all of the gain is the larger batch. A host reaches it only if buckets accumulate while a batch is running, as they do
on one core. The last two rows are within the noise.

The key cache's computed gain is 0.8 µs, a fifth of one decompression. A model of the cache gave these shares of saved key
decompressions, for 240,000 transfers from the load generator's senders (exponent 0.8 over 3 million). Uniform senders save none.

| Slots | None, batches of 50 / 512 / 2,048 | 4,096 | **16,384** | 65,536 |
|---|---|---|---|---|
| Saved | 0.5% / 2.9% / 6.1% | 13% | 20% | 26% |

## BLS

| Primitive | Hash to G2 | Subgroup check | Miller loop | Final exponentiation | Sign | Combine 6 shares |
|---|---|---|---|---|---|---|
| ms, at the slower level | 0.27 | 0.08 | 0.42 | 0.59 | 0.59 | 1.76 |

- The library ran a separate Miller loop for the signature. Passing it as one more pair took `BenchmarkVerifyCertificate` from
  8.34, 8.58 and 8.41 ms to 7.79, 7.84 and 7.25, at the slower level. On a dedicated VM with a busy hypervisor, 0da76bd took
  7.16, 8.17 and 7.38 ms against 6.19, 6.48 and 7.15 for c114a7d. On a quieter one, c114a7d took 5.70, 5.52 and 6.99.
- Since eb72d08 a key sum runs on one core. Before, the library split 768 or more keys over all cores. The largest usual sum is
  the 6,600 absent checkers of a certificate, which is half of that benchmark's time. A node with idle cores now waits that long
  when it verifies another producer's certificate. Vote batches were already spread over the workers.

## BLS with short blocks

At ten blocks a second, the seal and the certificate were a third of a host's CPU time. `go test ./protocol -run '^$' -bench Block -cpu 1` uses a new
header in each iteration, so a cache helps only as it does in a node. Each row adds one change, and has three alternating runs of `VerifyCertificate`, in ms.
They include the seal, which a host does not verify again.

| Change | 850 whole hosts signed | The fewest signers, without runs |
|---|---|---|
| Before | 6.2, 4.9, 5.7 | 6.4, 5.7, 7.6 |
| Prefix sums of the registry | 3.8, 3.9, 4.6 | 5.6, 7.4, 8.1 |
| Hashed messages cached, also by `Sign` | 2.9, 3.5, 3.5 | 5.0, 5.1, 5.0 |
| Draws cached | 2.4, 3.0, 3.3 | 4.5, 5.1, 6.1 |

Prefix sums take 1.9 MB, and opening a genesis takes 42 to 54 ms in place of 27 to 32. A seal's first verification stays at 1.3 to 1.7 ms, which is
the sum of its primitives.

Lagrange coefficients at the points 1 to 8 are fractions of small integers. Multiplying by the numerators, and dividing once, took the combination
of six shares from 2.0, 1.5 and 2.0 ms to 0.57, 0.77 and 0.77.

## Not built

| Option | Reason |
|---|---|
| AVX-512 IFMA | No Go library with it was available. The one in use has AVX2 only |
| Sending the x coordinates with a transfer, in place of the square roots | 64 more bytes per transfer, and the library cannot make a point from coordinates |
| 64-bit random coefficients | Saves a sixth of the additions, and weakens the check |
| Skipping the payload hash in `VerifyBuckets`, which the relay has checked | Saves 1.2 µs per transfer, but the function would no longer be safe on any input |
| One multi-pairing for a certificate and its seal | Hosts already cache the seal, so the rest is one multi-pairing. A light client would save one final exponentiation and pay for two random multiplications |
| Precomputed Miller lines | The Go binding does not expose them |
