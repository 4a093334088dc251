# Transaction index

## Problem

The index was in Pebble, in epochs of 1,024 blocks, and a lookup scanned one page in each. An unknown ID or a quiet account cost time in proportion
to the history: 36,000 to 63,000 requests a second with 1 million transfers, and 3,300 to 4,200 with 20 million. With 20 ms blocks a day has 4,200 epochs.
A lookup with 100 million transfers should be within 2x of one with 1 million, and 225,000 entries a second must stay cheap to write.

## Options

| Option | Why not |
|---|---|
| One Pebble key per entry | 4.6 µs more per entry when it was measured ([block-storage.md](block-storage.md)), a core at 75,000/s. Pruning needs a deletion per entry, and one damaged table loses keys of every age |
| Larger epochs | Still linear |
| A filter per epoch in memory | 1.25 bytes per ID: 780 MB at the default retention, and no bound on an archive. Computed |
| Merged runs as Pebble values | Every merge is written three times (log, flush, compaction). Computed |
| Merged runs as files (chosen) | Needs three more file system methods |

## Design

A run is a sorted file of 16-byte entries for a range of blocks, named after that range. IDs and accounts share it. Adjacent runs merge once they total
four times their largest. The files are derived data, so there is no manifest, and one mechanism serves new blocks, a crash, a damaged file and the
migration: stored blocks without a run get one. Rebuilding 100 million transfers took 346 s.

A merge advances by 4 MB per step, so it delays neither indexing nor a shutdown. Once a store prunes, a run covers at most a third of the stored blocks.

## Wrong guesses

- **Sizing runs by their entries alone.** With uneven traffic small runs stayed between large ones: up to 72 runs after 10,000 additions. Counting
  1,024 entries for each block gives at most 22, and 5.2 to 5.4 rewrites per entry, for steady, uneven and periodic traffic.
- **Assuming that the index is in the page cache.** It has 4.8 GB at 100 million, and the machine kept about 11 GB of cache for all its processes. Unknown IDs ran at 7,800
  to 8,500 a second, with a disk read for each large run. A filter page after each 15 pages cuts that working set to 320 MB: 34,800 to 49,700 a second, although
  that store had 11 runs instead of 7.

## Result

`docs/performance.md` has the table. Between 1 and 106 million transfers, measured alternately, unknown IDs slow by 1.3 to 1.9 times, old receipts by 1.4 to 1.6,
and pages of 20 by 2.4 to 2.7 (a sixth of the small store is in memory). With 20 million transfers the old index served 2,400 to 2,900 receipts and 170 to 220 pages a second.
Loading those took 25.1 ms of CPU per block of 5,000 and 819 bytes per transfer with the old index, and 17.6 ms and 633 bytes with runs, before the filters.

## What bounds an old receipt

30,000 a second on 8 cores allow 266 µs each. One takes 530 to 890, of which 100 are the HTTP exchange with its client. In a profile with 8 million transfers, three
Pebble reads take 20%, the descriptor tree 9%, the result tree 8%, decoding 7%, and the index 4%. Each receipt reads about 30 KB and computes 350 hashes to return 14.
Storing each bucket with its descriptor path and results would remove one read and 200 hashes, but would triple the size of a bucket with one transfer.
[block-storage.md](block-storage.md#descriptor-proofs-in-the-buckets) later stored the path with buckets of 16 transfers or more.
