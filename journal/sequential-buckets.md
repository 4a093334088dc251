# Sequential buckets

A block must be split into 100 parts that stateless committees check independently, and it is final only when the slowest
part is. Payment traffic is concentrated on few accounts. Figures come from a shared AMD EPYC virtual machine, with the
commands in [state-trie.md](state-trie.md).

| Option | Consequence |
|---|---|
| Account shards: bucket k owns a key range | 99% of transfers cross shards, so they need a debit, a receipt and a later credit. A busy account makes its shard slow. Not built |
| Groups without common accounts | One busy merchant joins most transfers into one group. Not built |
| Consecutive slices, with a root after each (chosen) | A transfer is atomic and the sizes are even under any skew. The producer computes 100 roots and multiproofs |

Each committee trusts the previous bucket's root, which is sound because a block needs a quorum for every bucket.

## What it costs

Every bucket rehashes and proves the upper levels of the trie again. For 5,000 transfers on 3 million accounts that is an estimated
150,000 branch hashes instead of 90,000 for one root, and 5.4 MB of payloads for 0.8 MB of transfers. Shards would have
smaller proofs: 100 keys in a hundredth of the trie need about 7 siblings each instead of 14. But each transfer
would also need a receipt with its own proof.

The order of the buckets does not serialize the producer. Only the balance arithmetic is sequential: 0.5 ms of 12 ms on 8
cores, and 5 ms of 67 ms for 50,000 transfers. Once each bucket's final values are known, every key range computes all 100
of its versions without the others.

Skew makes buckets slightly cheaper: 53.6 KB against 55.1 KB with uniform accounts for 50 transfers, and 394 KB
against 444 KB for 500.

## Where to cut

`CutBuckets` gives every bucket the same transfer count, within one. A transfer costs a checker one signature check, 7 µs of trie
work and about 1,070 bytes, of which 900 are proof. The largest memo adds 256 bytes and no trie work, so a bucket of
only such memos is 24% larger than the average. Weighting by bytes would even that out, but would unbalance the signature
checks and could exceed the per-bucket transfer capacity, which an even cut never does if any cut fits. The protocol
accepts any cut, so a producer can change this alone.
