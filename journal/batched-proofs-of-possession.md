# Batched proofs of possession

## Problem

A new gateway spent 21 s of CPU time on the 20,000 proofs of a fetched genesis, one pairing each.

## Design

Batches of 256 check e(g1, Σ z·proof) = Π e(z·key, H(key)) with random 128-bit coefficients. A failed batch is checked one proof at a time, so the
error still names the first invalid checker, and only single verification rejects.

Every key and proof keeps its own subgroup check. Checking only the sums would save 16%, and is unsound: the pairing ignores a key's component of order 3,
and one coefficient in 13 removes a proof's component of order 13. A test builds each point, and fails without its check.

## Figures

`go test ./protocol/bls -run '^$' -bench Possession -cpu 1`, on one core of a busy Zen 5 virtual machine: 2,142 and 1,827 µs per proof alone, and 987 and 1,063 in batches.

**The gain is only a factor of 2.** Each proof signs another message, so a batch shares only the final exponentiation and the signature's Miller loop.
The rest, by profile: hash to G2 31%, Miller loop 29%, subgroup checks 16%, the key's multiple 9%, decompression 6%, the sum of proofs 5%.
The first two are the floor with this library, so the batch is within 1.7 times of it. 64-bit coefficients would save about 7%, and were rejected.

A gateway trusts the keys because of the pinned genesis hash, and verifies the proofs only so that it serves no damaged ones. Doing that after it is ready
would remove the whole wait. That was not built.
