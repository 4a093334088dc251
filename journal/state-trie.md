# State trie: proofs, storage and block execution

All figures come from a shared 32-vCPU AMD EPYC virtual machine with other jobs running (load average 2 to 11), so
ranges are wide. Unless stated, they are for 3 million accounts, 100 buckets and Zipf accounts (exponent 1.01):

```sh
GOMAXPROCS=1 go test ./internal/state -run '^$' -bench 'Execute$/skewed=true' -benchtime 40x -accounts 3000000
```

## Multiproof size

The multiproof is 83% of a payload, so it sets a host's bandwidth. For 50 transfers it has 44.7 KB (46.6 KB with uniform
accounts), nearly all of it 32-byte sibling hashes. The encoding spends one or two bits per node on structure, omits the
keys, and uses varints for accounts. A host with 18 buckets at 1.4x redundancy receives 18 x 53.6 KB x 1.4 = 10.8 Mbit/s,
or 13.0 with 30 million accounts.

Rejected without building: a wider trie has more siblings per path; truncated hashes weaken collision resistance;
omitting the implied prefix of another leaf's key saves 2 bytes per absent key and complicates every verifier.

A hostile proof can claim 256 branches per key at 2 bits each, and each costs the verifier 44 bytes and one hash. The
computed worst case for a 4 MiB payload is about 300 MB and half a second. Only a producer's signature gets such a payload
verified. A limit of 64 branches per key would cut that by less than 3x, because more transfers then fit, and would make
some well-formed tries unprovable, so there is none.

## Storage

A branch holds its hash, two 32-bit child IDs and an account count (44 bytes, 1.44 per account). A leaf holds 48 bytes and no
hash: storing it would add 1 GB at 30 million accounts to save about 2 ms per block.

| Arena pages, 30 million accounts | Peak RSS after loading | After 60 blocks of 5,000 | Then 60 of 50,000 |
|---|---|---|---|
| Go heap | 3.5 GB | 4.5 GB | 7.1 GB |
| `mmap` with huge pages (chosen) | 3.6 GB | 3.6 GB | 4.0 GB |

The garbage collector lets the heap double, whether or not it holds pointers. The expected speed gain from huge pages did
not show above the noise (50 to 53 ms against 47 to 60 ms). The first 2^19 nodes stay on the heap and grow on demand, so a
state of 20 accounts takes 13 µs to build.

## Roofline of Execute

| Primitive, one core | Time |
|---|---|
| Branch hash in a batch: SHA-NI / AVX-512 / AVX2 / portable Go | 61 / 32 / 129 / 439 ns |
| Standard library, 49 / 64 bytes / bulk | 118 ns / 163 ns / 1.36 GB/s |
| Dependent cache miss, 1 GB: 4 KiB pages / huge pages | 514 / 268 ns |
| Independent misses in a short loop | 19 / 13 ns |

All four batch implementations were forced in a copy of the library and gave the standard library's digests for every
batch size from 1 to 128.

| Work (counts estimated from proof sizes) | 5,000 transfers | 50,000 transfers |
|---|---|---|
| Branch hashes, one version per bucket | 150,000: 9.2 ms | 1,070,000: 65 ms |
| Leaf, key, result and top-level hashes | 7.0 ms | 57 ms |
| Payload hashes | 3.9 ms | 29 ms |
| Reading the trie with overlapped misses | 2.4 ms | 12 ms |
| Roofline, 1 core | 23 ms | 163 ms |
| Measured, 1 core | 50 to 53 ms | 411 to 458 ms |
| Measured, 8 cores | 12 to 22 ms | 67 to 86 ms |

So one core is 2.2x to 2.8x above the roofline, and eight cores are 3.3x or more above an eighth of it. The profile is now
flat: for 5,000 transfers about 25 ms of SHA-256, 6 ms of misses, 6 ms of copying and 16 ms of traversal and encoding. On
8 cores the steps take 1.2 ms (keys), 3.2 (load), 0.5 (the sequential execution), 5.3 (hashing) and 3 (payloads).

## What each change gained

The trie is cut into up to 256 partitions by key prefix. Each copies its touched paths under the read lock, runs through all
buckets, and hashes all versions of one level in a batch. The versions were timed alternately, three times each:

| Version, 5,000 transfers on one core | Time |
|---|---|
| First: state kept per partition; each bucket gathered its sibling hashes from all partitions | 81, 92, 106 ms |
| One reused overlay per worker; proof fragments encoded while the partition is in the cache | 58, 61, 75 ms |
| Also a read-ahead loop over each level of the trie (chosen) | 50, 53, 53 ms |
| The same with AVX-512 forced instead of SHA-NI | 55, 61, 65 ms |

Wrong guesses:

- That hashing would dominate the first version. Gathering siblings took 19 ms, more than all branch hashes: on this
  machine even a 16 MB working set costs over 200 ns per dependent access.
- That AVX-512, twice as fast on full batches, would save 4 ms. It lost, probably because many levels of a partition have
  few nodes and the remainder of 16 lanes takes a scalar path. The library's own choice stays.
- That `sync.Pool` would retain the scratch memory. With 8 cores it often did not, and a block allocated 80 MB instead of
  16 MB. Each state now keeps one spare.

With 30 million accounts, Execute on 8 cores took 13.6 to 15.1 ms against 11.9 to 22.4, and 78 to 84 ms against 67 to 86:
about 1.15x between the best runs.

A change set carries finished nodes, so Commit hashes only the branches above the partitions: 0.7 to 1.5 ms under the write
lock. Replay hashes once per 65,536 transfers, which bounds its memory: 3.8 ms per block of 5,000 on 8 cores, against 13.

## Uncommitted parents

| Option | Verdict |
|---|---|
| A map from node ID to value for each change set | One more cache miss per node and ancestor, and a million insertions for 50,000 transfers |
| Copy-on-write nodes in the arena | Discarding a block needs a release call and a free list |
| Pointers between the nodes of change sets | Each change set keeps its parent's memory reachable, without end |
| **Each written branch stores where its children are: the tree, or an ancestor by distance** | Chosen. 16 bytes per write. A reference to a committed ancestor falls back to the tree |

Only the last was built. Execution on an uncommitted parent takes the same time as on a committed one: 4.7 against 4.9 ms for 500 transfers,
and 58.0 against 57.8 for 50,000. The change set also holds the branches above the partitions, so Commit hashes nothing. The model test found
that an empty block's root, which is a reference to its parent, was not converted after that parent's commit.

## Small blocks

Execute on 8 cores, in ms, 300 blocks each. One run, with the machine's other half busy.

| Keys per worker | Partitions per worker | 50 transfers | 100 | 500 |
|---|---|---|---|---|
| 256 | by size only | 1.09 | 2.31 | 4.70 |
| **64** | **2** | 1.09 | 1.53 | 2.62 |
| 32 | 1 | 1.11 | 1.32 | 3.05 |
| 32 | 4 | 1.34 | 1.60 | 2.87 |
| 16 | 2 | 1.11 | 1.39 | 2.85 |

Three later runs, alternating with 0.1, gave 1.27 to 1.32 ms against 1.13 to 1.22 for 50 transfers, 1.74 to 1.79 against 2.03 to 2.34 for 100, and
3.35 to 3.78 against 4.66 to 5.47 for 500. For 50,000 they showed no gain: 63 to 78 against 70 to 76.

A block of 500 takes 7.5 ms of CPU with a flat profile, so 8 cores could take 0.94 ms. Finer work gains nothing. The likely cause is that each of the
five parallel steps wakes idle cores and moves its data between their caches. Spinning workers were not tried, since devnets share their cores.

## Snapshots

Nodes change in place. An open snapshot keeps the old value of each account that changes, and ignores leaves appended after it.
Copy-on-write would instead allocate about 100,000 nodes per block and need a free list.

Chunks of a fixed prefix length were rejected: grinding 8 bits of a key is cheap, so a sender could grow one chunk without
limit. Chunks are cut by account count. Chunks that carry their own Merkle path were rejected too: a peer could answer with a
valid but smaller subtree, and the receiver would not know which request to repeat. A manifest, checked against the root,
fixes the cut first. A peer can still offer a valid manifest with another cut, which no honest peer's chunks match, so a
receiver that makes no progress must fetch a manifest from another peer.

Loading 3 million accounts takes 0.4 to 1.4 s on 8 cores, and building from an unsorted list 0.8 to 1.6 s (17 s for 30
million, one run). The likely cause of the spread is the first touch of fresh memory, 0.45 GB/s here, which happens under the
builder's mutex.

## Benchmarks

Measured before 16-lane hashing, and so as on a processor without AVX-512, on a shared 32-vCPU AMD EPYC virtual machine with SHA-NI, with 100 buckets and Zipf-distributed accounts. Ranges
cover three runs.

```sh
GOMAXPROCS=8 go test ./internal/ledger/state -run '^$' -bench . -benchtime 40x -accounts 3000000
```

| Operation | Cores | 3 million accounts | 30 million accounts |
|---|---|---|---|
| Execute 100 transfers | 8 | 1.7 to 1.8 ms | |
| Execute 500 transfers | 8 | 3.4 to 3.8 ms | |
| Execute 5,000 transfers | 8 | 12.6 to 13.4 ms | 14 to 15 ms |
| Execute 50,000 transfers | 8 | 63 to 78 ms | 78 to 84 ms |
| Execute 5,000 / 50,000 transfers | 1 | 50 to 53 ms / 411 to 458 ms | |
| Commit 5,000 / 50,000 transfers | 8 | 0.7 to 0.8 ms / 2.3 to 2.9 ms | 1.1 to 1.5 ms / 3.4 to 4.3 ms |
| Payload of 50 / 500 transfers | | 44 KB / 316 KB | |
| Verify the multiproof of 50 / 500 transfers and compute the next root | 1 | 0.36 ms / 2.8 ms | |
| Load a snapshot file | 8 | 0.4 to 1.4 s | 3.0 s (one run) |
| Replay 100 blocks of 5,000 transfers | 8 | 0.4 s | |
| Peak resident memory of the state alone, with blocks of 50,000 transfers | 8 | 0.9 GB | 4.0 GB |
