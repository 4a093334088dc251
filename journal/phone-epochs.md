# Epochs in the phone client

The TypeScript client was written from the specification of version 3 and the Go source. It passed the light client's cases of `version_3_vectors.json` on its first run.

## When to fetch, and from whom

A certificate that names an unknown epoch starts a search: first the storage, which another tab may have extended, then `GET /v1/epochs` with failover.
Calls that need one epoch hash share one search.

| Option | Fault |
|---|---|
| One search at a time | A search for a false hash, which visits every endpoint, would hold up the true one |
| The read waits for the search (the first version) | One lying endpoint blocks a read for a timeout of each silent endpoint, and past the caller's abort |
| The same, and a 10-minute penalty for the liar | It only makes the delay rarer, and submissions do not use that failover |
| **The read asks its next endpoint after 500 ms, and a search ends when nobody waits for it** | A long catch-up also reads the account from a few more endpoints |

An inclusion list names no epoch. One that fails in the latest epoch is tried again with the proofs of the checker that served it.

Pages have 8 proofs. React Native's `fetch` cannot stream, so a page of 1 MB would have to arrive within a fixed timeout.

30 epochs that each replace 200 of 20,000 checkers, and a payment, download 966,139 bytes from the mock server. Base64 is a quarter of that. Certificates with 30% of the
stake silent are about 800 bytes larger, which would bring it to the 1 MB target or just over. A binary response would restore the margin.

On real processes, phones of both verifiers paid on a devnet of version 2, missed its migration and 31 epochs of 4 s, and then paid, also through an inclusion list.
One of the four hosts was killed, but no epoch removed its checkers, so a changing pool has run only against the vectors and the mock chain.

## Storage

Each record is one value, and a checksummed manifest holds the last hash, which covers the others through their links. Any damage discards them all, and they are downloaded again.
The manifest also holds each pool's key sum, as the genesis cache does. A pool is an array of positions in one key table, replayed in runs, so old pools take memory only when used.

Losing the records must not return a phone to an old pool, whose keys may have leaked. So the epochs must lead to the stored latest block again before anything is verified.

At full churn the records grow by 28 KB a day, or 10 MB a year, and `localStorage` holds 5. A full storage evicts them so that payments continue, and every start then
downloads them again. **That is a stopgap.** The fix is to replace old records with a snapshot of one pool, and to fetch them only for old receipts. [Start time](native-verifier.md#with-stored-epochs) needs the same.

## Parameters

`client.chain.parameters` are those of the block after the latest, with the higher `min_fee` if a known epoch has not begun. Taking the latest known epoch's would let a page of
proofs lower the fee up to an hour early. A payment whose own read brings the epoch gets the new fee before it is signed. A named fee below the known `min_fee` is refused only after an attempt to read the account.

## A wrong guess

Statements take `paidFee` from a receipt when it has one. A watch's block scan passes earlier statement entries as receipts, and their `paidFee` is the guess of version 2, so it never finished.
An existing test caught it. The header's version now decides.

## Successors

A successor's endpoints do not serve its predecessor's epochs, so a phone that missed the last ones cannot verify the predecessor certificate. Skipping that check would trust the
pin alone. The app supplies the proofs through `getPredecessorEpochs` instead. The first draft of the `Spec` held a successor's whole bond table, 3.9 MB at 20,000 bonds; it holds the hash.
