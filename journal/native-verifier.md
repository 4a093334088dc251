# The phone's native verifier

All figures are for 20,000 checkers and 100 buckets, on a 32-vCPU AMD EPYC virtual machine with a load average of 45 to 130.
Node.js figures are CPU time. The command is `GOMAXPROCS=2 npm run benchmark -- --bls NAME --jitless`, in three alternating rounds.

## Problem

Hermes interprets. A receipt took 1.6 s there, 3.8 to 4.1 s with 30% of the stake silent, and reopening the app 1.2 to 1.6 s.
The targets under `node --jitless` are 20 ms, 60 ms and 100 ms.

## What to move

| In native code | Reopen, ms | Receipt, median | With 30% silent |
|---|---|---|---|
| Only the curve (`--bls blst`) | 1,219 to 1,907 | 127 to 132 | 316 to 346 |
| The genesis and the whole certificate (`--bls native`) | 65 to 86 | 15, 20 and 21 | 25 to 30 |

So a BLS module alone misses every target by 5 to 19 times. Reopening was base64 decoding and SHA-256 of 1.9 MB, which is why `OpenChain` takes the stored
base64 text and JavaScript never sees the keys. Stored epochs take the same route.

**The 20 ms target is marginal, and a process's first receipt (29 to 33 ms) misses it.** Three later runs of the same client gave medians of 17, 17 and 10. A profile of 120 receipts, half of them with 30% silent, gave per receipt:

| Part | ms |
|---|---|
| The library: 6 with no stake silent and 11 with 30% | 9 |
| SHA-256 of stored certificates, for their checksums | 5 |
| base64 of the receipt and of stored certificates | about 5 |
| SHA-256 of the certificate as a cache key | 2. Removed: the key is now its signature, and a hit compares the bytes |
| Merkle paths | 1.3 |

The next step would hand the storage's checksum and base64 to the library. That makes every stored value depend on the module for 8 ms, and was not built.
A first start still encodes the genesis as base64 in JavaScript, which is most of its 0.4 to 0.5 s.

The Hermes command cannot load a library. With the library's recorded answers replayed, the JavaScript that remains takes 6 to 11 ms a receipt there
(8 to 15 with 30% silent), 1 to 4 ms to reopen, and 0.4 to 0.6 s at the first start. The library adds 6, 11 and 55 to 70 ms. That sum is an estimate:
it omits React Native's bridge, and a phone's processor is slower.

## With stored epochs

Each epoch replaces 200 checkers. A script opened such a storage under `--jitless` and verified one certificate, three times each.

| Epochs | Reopen, ms | First certificate, ms | The same, after the change below |
|---|---|---|---|
| 30 | 87 to 137 | 99 to 214 | 48 to 72 |
| 365 | 433 to 567 | 362 to 429 | 63 to 97 |

`protocol` rebuilt a pool by copying all 1.9 MB of keys for each record. It now replays pointers and copies once. **Reopening misses 100 ms from about 30 such epochs on,**
since every record is decoded, hashed and checked again, at 1.2 ms each. A stored snapshot of the latest pool would remove that.

## The interface

| Question | Options | Choice |
|---|---|---|
| Naming a chain | Handles need `close` or a finalizer, and Hermes 0.12 has no `FinalizationRegistry` | The genesis or epoch hash is the key. Opening twice leaks nothing, and a stale key is an error |
| Errors | A result with a code field can be ignored by a Kotlin caller | Errors whose message starts with the code. React Native wraps messages, so the client searches for the first code. Any other failure passes through |
| Results without bytes | `([]byte, error)` everywhere | Only `error`, since Swift takes a nil result for a failure |
| The header | The one that cgo generates has Go's types and no comments | A written one, which the cgo file includes, so the compiler checks every signature |
| Node.js binding | An addon needs Node's headers and a build | `koffi`, an optional peer dependency |

Merkle paths, account proofs, fraud proofs and seals outside certificates stay in JavaScript. They are small or rare.

## What failed

- **`c-archive` did not link,** although `c-shared` did. Package hashtree links a prebuilt static library that the archive omits, and that has no build for phones.
  Android, iOS and the tag `nohashtree` use `crypto/sha256`. The tag `purego` would also have turned off the standard library's SHA instructions, which the shuffle needs.
- **The Hermes benchmark no longer ran.** The command ignores a timer's delay, so every request timed out. The benchmark now drops delayed timers.
- **The verdicts differed once.** For an epoch proof whose certificate had an altered `epoch_hash`, Go said invalid and JavaScript unknown epoch. Seeded mutations found it.
  TypeScript decodes a value before it hands it over, so that comparison does not cover Go's decoder. The Go vectors and `FuzzMethods` do.

## Not run

No Android NDK, Xcode, phone or React Native. `gobind` generated Java and Objective-C for all methods, which nothing compiled. The C archive passes its test for linux/arm64 under QEMU.
A Go runtime failure that is no panic, such as running out of memory, still ends the app.

## Hermes, and batches

The Hermes figures of `docs/phone-client.md` use `--hermes PATH --receipts 5` with the `hermes` binary of the npm package `hermes-engine-cli`, which cannot load a native library.
With stored epochs, the native verifier's first certificate takes 50 to 100 ms.

A batch of 10,000 payments takes 35 to 36 s on two busy cores, against the devnet of the package's tests, with `MemoryStorage`
(`npm run benchmark:batch -- PRODUCER_URL 10000`, two runs).
