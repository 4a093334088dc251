# The phone client

All times are for 20,000 checkers and 100 buckets, in Node.js 20 on one core of a 32-vCPU AMD EPYC virtual machine. The
machine was shared and saturated, so one operation varied by up to a factor of two between runs.

## A second implementation as a check of the specification

The verifier was written from docs/protocol.md and docs/state-trie.md alone. It passed all 99 cases of the vectors on its
first run. Then 21 correctly signed but unusual values, none of them in the vectors, were given to both verifiers. Four
verdicts differed, for two reasons:

| Case | Go | First TypeScript reading | Resolution |
|---|---|---|---|
| A double list that is empty, too long, or by a checker that is not an author | valid | invalid | The page said only "validly signed". It now says that only the signature counts |
| A fully signed certificate with number 0 | valid | invalid | The page said that number 0 has one certificate. It now applies the ordinary rules, and the client raises its conflict alarm |

The vectors have no case for either.

## Verifying a certificate

The budget is 200 ms, or 600 ms with 30% of stake silent. The stage figures are medians of 7 calls, over three runs.

| Stage | Option | Time | Used |
|---|---|---|---|
| Decode keys | noble's `fromBytes`, with the subgroup check | 1.3 to 1.8 ms a key: 27 to 37 s for the pool | no |
| | Two `BigInt` parses, on first use. The pinned hash covers the keys | 31 to 38 ms for 6,000 | yes |
| Sum 14,000 signers | Projective additions | 159 to 186 ms | no |
| | The total minus 6,000 absent keys, projective | 40 to 82 ms | no |
| | The same, affine with one inversion per level | 36 to 64 ms | yes |
| The total of all keys | Computed at every start | 177 to 257 ms; in Hermes, part of the 6.6 s first start | no |
| | Stored beside the genesis | a decode of one key | yes |
| Seal and votes | Two calls of noble's `verify` | 74 to 130 ms | no |
| | Two Miller loops and final exponentiations, without repeated subgroup checks | 72 to 99 ms | no |
| | One multi-pairing | 46 to 83 ms | yes |
| A backup draw | A whole shuffle | 4 to 10 ms | no |
| | Stopping at the draw's lowest bucket | proportionally less; within the noise | yes |

Wrong guess: affine additions need half the multiplications, and were expected to halve the time. They gained 10 to 40%,
probably because each `BigInt` operation allocates, whatever it computes. Subtracting from the total was the larger gain.

The multi-pairing needs a coefficient that the signer cannot predict. Without one, a seal plus any point and a vote signature
minus that point verify together. The seal seeds the committees, so that would let producers choose them. React Native has no
`crypto.getRandomValues` by default, so the coefficient is a hash of every input instead of a random number.
`test/primitives.test.ts` has the forgery.

Result, from `npm run benchmark`: medians of 75 to 101 ms, and 153 to 281 ms with 30% silent. Receipts of a devnet with 6 of 20
hosts stopped, with up to 4 backup draws, took 241 and 258 ms.

The first certificate in a process misses the budget: 204 to 293 ms. One hash to the curve and one pairing take 150 ms cold
and 39 ms warm. A warm-up in `open` would only move that time, so there is none.

Hermes interprets, and is 10 to 20 times slower.

## Native and WebAssembly libraries

The target for the first certificate in Node.js became 50 ms. docs/phone-client.md has the final figures.

| Step | First certificate |
|---|---|
| noble, one core | 226 to 386 ms |
| mcl as WebAssembly, one core | 84 to 137 ms |
| blst, one core | 63 to 98 ms |
| blst, with a flat shuffle loop and one-shot hashes, one core | 51 to 68 ms |

Wrong guess: that WebAssembly would meet the target, and so be a portable default. Node.js uses blst instead.
With blst the committee shuffle is the largest part. In nine alternating runs on 16 cores its rewrite took the median from 49 to 35 ms.
Node's own SHA-256 in that loop gave 32 ms, within the noise, so hashing is not pluggable.

No Hermes with native modules was available. With a library that does nothing, a certificate takes 94 ms in Hermes 0.12, and 326 ms with 30%
silent (one run each). So native BLS alone cannot bring it well under 100 ms there: the shuffle would have to be native too.

## Never paying twice

| Question | Options | Choice |
|---|---|---|
| Storage layout | A value for each payment and an index: two writes, and a crash between them leaves a key without a reserved nonce | Open payments and the nonce floor share one value. A closed payment is written to its own value first, then removed from the shared one |
| A server's refusal | End the payment, so that the user sees the reason at once | Never: a server can execute the transfer and still refuse. The refusal is only `detail`. The wallet checks the balance itself before signing |
| The first read is censored | Guess nonce 0. For a restored wallet that payment can be neither executed nor, after the retention, proven dead. A required `initialNonce` option was the first version | List a transfer with nonce 2^64 - 1, as the Go client does, and read the account proof from the checker |
| A nonce gap after an expiry | Fill it with a transfer to oneself, as the Go client does | Leave it: later payments expire provably, and the wallet signs no fee that the app did not ask for. They can wait up to 2 minutes |
| Failover | One loop over producers, then checkers: each silent endpoint adds a whole timeout | Three concurrent loops, for producers, checkers and the halt and expiry checks |
| Detecting a halt | Compare the header's timestamp with the device's clock, which may be wrong | Time since the latest block changed. The clock only decides whether more endpoints are asked |

## The explorer

A certificate takes about 115 ms in Chromium with 30% silent, once a second, and a block of 5,000 transactions about 0.5 s.
So the client runs in a worker. With that load, the page's thread had one task above 50 ms (61 ms) in a run that included
opening a bucket.

## A click that landed on the wrong block

The explorer's browser test timed out once on a busy machine, waiting for a bucket's transaction after it had looked up a block by number.
By reading the code, not by reproducing it: the bucket grid kept following new blocks until the look-up answered, so the click could select
the next block. A block look-up now stops following at once. The test is unchanged.

## The benchmark in full

20,000 checkers, 100 buckets and 5,000 transactions a block, on a 32-vCPU AMD EPYC virtual machine that other work kept saturated.
Each figure comes from a new process, and ranges cover three runs. Node.js 20 reports the CPU time of all threads, and Hermes 0.12 the wall time.

```sh
GOMAXPROCS=2 npm --prefix sdk/typescript run benchmark -- --bls native --jitless
```

`--bls` also takes `blst`, `wasm` or `noble`. `--jitless` turns off the compiler, which Hermes lacks too, and `--hermes PATH` runs Hermes. Verification blocks the JavaScript thread.

| Operation, in ms | Native verifier, `--jitless` | Native verifier | blst | mcl | noble | noble in Hermes |
|---|---|---|---|---|---|---|
| First start, without the download | 359 to 545 | 110 to 128 | 160 to 217 | 331 to 384 | 509 to 554 | 4,200 to 5,200 |
| Start from the cache | 65 to 86 | 72 to 87 | 88 to 105 | 66 to 103 | 88 to 101 | 1,200 to 1,600 |
| Verify a receipt with its certificate, median | 15 to 21 | 6 to 9 | 10 to 11 | 33 to 39 | 102 to 118 | 1,600 to 1,700 |
| The first one in a process | 29 to 33 | 41 to 49 | 68 to 96 | 115 to 124 | 310 to 328 | 2,400 to 2,900 |
| With 30% of stake silent, median | 25 to 30 | 17 to 18 | 41 to 44 | 91 to 115 | 183 to 235 | 3,800 to 4,100 |
| The first one in a process | 36 to 43 | 46 to 61 | 157 to 165 | 324 to 362 | 590 to 612 | 5,400 to 5,700 |

These chains have no epochs. With 30 stored epochs, the first column's start from the cache takes 87 to 115 ms, and with 365 about 500 ms.

| Download | Target | Bytes |
|---|---|---|
| Genesis, once | 2 MB | 1,921,490 |
| 30 missed epochs, each replacing 1% of the checkers, and a payment | 1 MB | 966,139 from the tests' mock server, with no stake silent |
| Receipt | 6 KB | 3,614 |
| Receipt with 30% of stake silent | 6 KB | up to 4,471. Its JSON response has 5,724 to 6,072 with a 16-byte memo |
