# AVX2 signature verification

## Problem

Without AVX-512 IFMA, a signature took 13 µs, which is about half of a producer's CPU time for a transfer and two thirds of a host's.
That covers Zen 2 and 3, Xeons before Ice Lake and most desktops. The one-machine run with 16 verifying nodes missed its 60,000/s on such a machine.

## Options

| Option | Verdict |
|---|---|
| Only the square roots in vectors, and the library for the sum | Computed: 9 µs. The library cannot construct a point from its coordinates |
| A second package with 10 limbs in memory | It would repeat decompression, the digits and Pippenger's method, with their tests |
| **AVX2 kernels with the arguments of the IFMA kernels** | Chosen. Every line of Go, and every test, is that of [the IFMA verifier](vector-signature-verification.md) |

A limb of 51 bits is exactly two words of 26 and 25 bits. So a kernel splits its inputs with a mask and a shift, computes on 4 of the 8 lanes at a time, and joins its results.
Multiplication and squaring are subroutines, which keeps the inner loop near 600 instructions.

## Why it accepts the same inputs

The earlier argument holds unchanged, except for its second point, that the field arithmetic is exact. The generator proves that in the same way: it carries each word's maximum through every operation.
It fails if a factor can exceed 32 bits, a sum can exceed 64, a loop variable can leave its bounds, or a joined limb is not carried. A subtraction takes its bias from the subtrahend's bounds.
The point kernels need carried coordinates, where those of IFMA accept products. They write only carried ones, and Go passes them nothing but their own results and constants.

Dropping the carry in a doubling, swapping the factors of EF, or ending the carry chain one step early each stops the generator.
The tests of the field, the sums and whole batches pass with `GODEBUG=cpu.avx512f=off`, which CI now runs. 27 s of fuzzing the field and whole batches found nothing. A batch verifies on an emulated Broadwell, which would trap on an AVX-512 register.

## Figures

`GODEBUG=cpu.avx512f=off go test ./protocol -run '^$' -bench BenchmarkValidSignatures -cpu 1 -benchtime 100ms`, in µs a signature, on a Xeon (Emerald Rapids) virtual machine with a load average of 50 to 90. The portable row is one run, and the other has the range of five.

| Batch size | 8 | 16 | 128 | 2,048 |
|---|---|---|---|---|
| Portable | 31 | 27 | 22 | 14.5 |
| AVX2 | 39 to 126 | 25 to 32 | 13 to 17 | 8.1 to 9.3 |

An equation's fixed cost is about 200 µs, so batches below 24 signatures keep the portable verifier. Zen 3 was not available. It has four vector pipes where this processor has three.
