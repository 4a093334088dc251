# Vector signature verification

## Problem

Ed25519 verification took 13.4 of a host's 19.5 µs per transfer, and half of a producer's. The library
([signature-verification.md](signature-verification.md)) has AVX2 point arithmetic and scalar square roots. A prototype with AVX-512 IFMA took 1.9 µs.
It had no fallback, could not locate an invalid signature, and stated its limb bounds without a proof.

Two verifiers in one network must agree on every input. If a host rejects what the producers accept, it publishes a false fraud proof.
If producers accept what hosts reject, the height is void.

## Design

`protocol/ed25519_batch.go` is one driver over two implementations of the batch equation. It accepts the decodable signatures of each range
whose equation holds, splits a failed range into groups, and gives **every signature that is not accepted** to the library.

The vector equation decompresses 8 points per instruction stream, hashes 8 challenges at once, and runs Pippenger's method with one window in each
lane, so that two lanes never write one accumulator.

## Why both verifiers accept the same inputs

The specification is the library's single ZIP-215 verification: S < l, A and R decompress, and [8](R + [k]A - [S]B) = 0.

**No false rejection.** Only the library rejects. This holds whatever the vector code computes, as long as it returns. A defect there costs time,
which would hide it, so the tests also check the equation's own answer on every batch.

**No false acceptance** needs four things.

1. *Decoding accepts no more than the library.* S < l is one 256-bit subtraction. y is the low 255 bits and may be p or above, and k hashes the original
   bytes. A candidate x is accepted only after v x² = ±u has been checked on canonical values, so an error in the exponentiation could only reject.
   x = 0 keeps either sign bit, since -0 = 0. An undecodable signature gets all-zero digits, whose accumulator is never read, and is never accepted.
2. *The field arithmetic is exact.* The generator carries the maximum of every limb through every instruction (`kernelgen/bounds.go`). It fails if a lane can
   overflow, a subtraction can underflow, a factor can exceed the multiplier's 52 bits, or an output can leave its contract. There are two contracts:
   carried (below 2^51 + 2^18) and product (below 2^59). The Go callers keep them by construction: every slice operation returns carried values, and
   coordinates go only to point kernels and one subtraction. Removing one carry, or shrinking the bias from 2^10 p to 2^6 p, stops the generator.
3. *The group arithmetic is exact.* The addition law is complete on this curve, so equal points, the identity and points of small order need no
   special case. Scalars are congruent modulo l, not reduced. The difference is a multiple of l, and [8l]P = 0 for every point, mixed order included.
4. *The coefficients are sound.* Let E_i = [8](R_i + [k_i]A_i - [S_i]B), which lies in the subgroup of prime order l. If E_j is not 0, then for any other
   coefficients one residue of z_j makes the sum 0. z_j is uniform over 2^128 consecutive integers, which are distinct modulo l. So a check errs with a probability
   of at most 2^-128, and a signature is in at most 3 checks. Coefficients come from ChaCha8, seeded from `crypto/rand` after the batch is fixed,
   and are new in every check.

## Review of the prototype

No arithmetic error was found. These changed:

| Prototype | Now |
|---|---|
| One undecodable point failed the batch | It leaves the equation, as in the portable verifier |
| The identity test was X = 0 and Y = Z, which an all-zero point passes | It also needs Z ≠ 0. No input reaches that point, but zeroed memory after a defect would have accepted everything |
| Slice operations checked no lengths | They do, before the assembly runs |
| The message had a fixed size | The prefix has any size |

## Tests

Field, scalar, decompression and multi-scalar code are each compared with `math/big` or the library, at the contracts' extreme limbs and digits.
Whole batches are compared with single verification for both verifiers: all 196 pairs of small-order encodings, mixed orders, every y within 19 of 0
and of p with both signs, S + j·l, repeated keys, cancelling pairs, each position of an invalid signature, and sizes around each lane, chunk, group and window boundary.

Twelve mutations each failed a test: S unchecked, a fixed seed, equal coefficients, undecodable points kept or accepted (3), cofactor 4, a
dropped accumulator, the wrong sign of x, 18 for 19 in the canonical form, and two dropped carries in the scalar code.

Fuzzing found nothing: 11,591 batches in 2 minutes, and 30 s each of the field (201,378 inputs), scalar (178,830) and decompression (27,646) targets.
The `protocol` tests pass with `purego`. The small-order, edge-encoding and vector tests pass on an emulated arm64, and a batch verifies on an emulated Broadwell.

## Figures

`go test ./protocol -run '^$' -bench alidSignatures -cpu 1 -benchtime 50ms`, with `GODEBUG=cpu.avx512f=off` for the portable rows. Distinct senders, one core of a
busy Zen 5 virtual machine whose speed varied by over 1.5 times. Each cell has the best and the worst of four alternating runs, in µs per signature.

| Batch size | 1 | 2 | 8 | 50 | 128 | 256 | 512 | 2,048 |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 46, 55 | 44, 55 | 28, 36 | 24, 32 | 15, 23 | 14, 20 | 15, 19 | 12.6, 17.8 |
| Portable | 45, 62 | 47, 58 | 27, 35 | 25, 33 | 23, 27 | 14, 22 | 13, 19 | 12.2, 17.9 |
| Vector | 35, 54 | 30, 44 | 8.8, 12.2 | 3.7, 5.4 | 2.8, 3.6 | 2.4, 4.2 | 2.1, 3.5 | **2.0, 2.4** |

One signature takes the same code in all rows, and the vector equation wins from two. Its fixed cost is about 55 µs, mostly 255 doublings that no lane can share.
The floor is 0.85 µs: 4,340 IFMA instructions at 0.18 ns, and SHA-512. The rest is carries, transposes and scalar arithmetic.

| Invalid in a batch of 2,048 | One | One in 128 | One in 16 | All | All, S ≥ l | All, R is no point |
|---|---|---|---|---|---|---|
| 0.3.0 | 26, 43 | 35, 53 | 59, 92 | 71, 170 | 2.9, 6.3 | 5.3, 8.9 |
| Portable | 26, 39 | 42, 50 | 78, 89 | 77, 126 | 4.5, 6.9 | 7.5, 22 |
| Vector | 5.2, 8.9 | 15, 21 | 44, 67 | 43, 78 | 1.9, 3.0 | **11, 15** |

The worst case is cheaper than before. Only undecodable points cost more, because the library confirms each rejection. That is still a quarter of the worst case.
The portable path does the same curve operations as 0.3.0, so its differences are noise.

## Not built

| Option | Reason |
|---|---|
| One term for each distinct key, and the key cache | They would save 6% and 20% of the keys' work at the load generator's skew, and need a scatter into lanes |
| Locating invalid signatures with the vector equation alone | It would be faster when many are invalid, and would let vector code reject |
| AVX2 or NEON kernels | About 7 µs by a field multiplication's cost. Hosts without IFMA stay at 13 |
