# Memory and garbage collection

All figures are from 32-core AMD EPYC virtual machines. "Full size" is

```text
bucketchain-chaos run list-flood --checkers 20000 --buckets 100 --hosts 20 --accounts 3000000 --rate 5000 --max-block-transactions 3000
```

## Problem

At full size, hosts reached 413 MB against the scenario's limit of 200, and producers 1,132 MB against 1,000.

Resident memory is about 55 MB on a host (26 of the executable, then Pebble, stacks and the runtime) or 330 MB on a producer
(also the state), plus the live heap times one plus the GC percent. Heap profiles came from the same scenario with 4 producers
and 5 hosts on 8 cores, where each host does the same work. Hosts had 153 MB live and producers 195 MB.

## What was cut

The sizes are live heap in those profiles, except Pebble's. The changes were not run one at a time.

| Holder | Before | After | Change | Cost |
|---|---|---|---|---|
| Host: bucket cache | 80 MB | 8 MB | One size for every host. Buckets with listed transfers have priority | Below |
| Host: a page of lists for the auditor | 12 MB | 2 to 6 MB | Pages end at 1 MiB, not 8 | More requests |
| Host: receipts and account proofs of junk | 8 MB after 40 s, and growing to 8,192 of each | At most 1,024 of each | A separate cache for unfunded results | A wallet without a proof of funds has less time to read a skipped receipt during a flood. Junk no longer evicts a funded wallet's |
| Both: encoded events | 5 to 8 MB | 2 MB | 34 entries, not 128 | A stream that lags encodes its own |
| Both: proofs of possession | 4 MB | 0 | Only the light genesis is kept. A chaos node loads the genesis twice, so `bucketchain` saves half | None |
| Producer: first pages of the state's arenas | 52 MB | 0 | They leave the Go heap with the second page | One copy |
| Producer: Pebble's cache and each memtable, outside the Go heap | 128 and 64 MiB | 64 and 32 MiB | | Below |
| Producer: GC percent | 300 | 150 | | Below |
| Host: GC percent | 100 | 60, and at least 40 MiB | | Below |

The bucket cache only supplies multiproofs, for account proofs; receipts come from disk. It grew with the host so that a large
block would not evict a listed transfer's bucket. But listed transfers lead their deadline block and are at most 1,024, about
1 MB with their proofs, so it is enough that other buckets cannot evict those. If honest producers execute the transfer earlier,
in a block much larger than the cache, the account proof now comes with the deadline block, up to three blocks after the receipt.

The first guess was that Pebble could keep its sizes. A long run on a saturated machine then filled them, and a producer reached 1,090 MB.
Three pairs of `go test ./internal/blockstore -run '^$' -bench Commit/packed -benchtime 100x`, on 4 cores each, give the cost at 50,000 transfers a block:

| Cache and memtable | CPU per block, ms | Disk bytes per transfer | An old receipt, ms |
|---|---|---|---|
| 128 and 64 MiB | 234, 227, 207 | 597, 632, 601 | 1.3, 0.9, 0.7 |
| 64 and 32 MiB | 254, 247, 231 | 733, 722, 766 | 1.7, 1.3, 0.7 |

| Not done | Reason |
|---|---|
| Multiproofs on disk | Computed: five times the bytes through Pebble's log, flushes and compactions, on every host, for a rare read |
| Fewer than 32 cached blocks on producers | Blocks stay in memory until their index segment is written, which takes 27 blocks at full size |
| A GC percent of 100 on producers | Computed: 65 MB less. But a block that allocates more than the headroom is collected on the critical path, so large blocks would meet half as many collections again |
| Less memory per waiting HTTP request | 500 connections held 4 MB of buffers and 9 MB of stacks |
| `GOMEMLIMIT` by default | It has no right value for both 20 and 2,500 checkers, and a wrong one makes the collector run without pause |

## Collections between blocks

A host allocates while it verifies, so the runtime starts nearly every collection there. The first guess was that
collections fall evenly over the interval and take 10 ms.

`internal/node/garbage.go` wakes a tenth of an interval after finality, when the receipts are out. It collects if the heap is
nearer to its headroom than it will be after one more block, so the mean rate is unchanged. It sets the runtime's own limit
high enough that only an unexpectedly large block reaches it. If one block allocates more than the headroom, as under a flood,
it leaves collections to the runtime.

A devnet with 4 producers, 6 hosts of 20 checkers, 100 buckets and 3 million accounts ran at 5,000/s for 35 s on 8 cores of a
shared machine. Each host had `GOMAXPROCS=1` and 980 idle in-process TLS connections, in place of a large mesh. Collections are
from `GODEBUG=gctrace=1` and stages from `/v1/timings`. Runs alternated.

| Figure, three runs each | Runtime alone, at 100 and 300% | Between blocks, at 60 and 150% | Runtime alone at 60 and 150%, one run |
|---|---|---|---|
| Host: collections per block | 0.17, 0.17, 0.18 | 0.16, 0.16, 0.16 | 0.33 |
| Host: votes that overlap a collection | 16, 15, 17% | 0, 0, 0 | 31% |
| Host: median duration of a collection, ms | 62, 69, 58 | 27, 22, 22 | 60 |
| Host: median seal to vote with / without an overlap, ms | 75 / 56, 91 / 59, 75 / 56 | 55, 53, 55 | 81 / 56 |
| Host: seal to vote p99, ms | 118, 126, 111 | 95, 96, 99 | 109 |
| Host: cores | 0.075, 0.073, 0.071 | 0.070, 0.071, 0.070 | 0.080 |
| Host: resident MB | 126, 124, 122 | 123, 123, 124 | 105 |
| Producer: blocks that overlap a collection | 15, 15, 13% | 0, 0, 0 | 30% |
| Producer: cores | 0.70, 0.72, 0.71 | 0.69, 0.72, 0.71 | 0.73 |
| Producer: resident MB | 912, 934, 921 | 720, 713, 718 | 739 |
| Finality p50, ms | 210, 196, 190 | 187, 178, 179 | 201 |
| Receipt p99, ms | 1,307, 1,272, 1,247 | 1,255, 1,249, 1,231 | 1,274 |

Each pair favors the change, but the ranges of the receipt p99 overlap. Committees had one or two members here, so every
slow host delayed the block; with committees of 200, a minority of slow hosts does not.

The first version left the runtime a quarter of the headroom as its margin, with a minimum of 32 MiB. Then 4, 5 and 1% of the
votes still overlapped a collection, because the runtime may start at 70% of its limit.

## Hostile payloads

A 4 MiB payload whose multiproof has 256 branches for each key was computed to cost 300 MB. It cost more:
`go test ./protocol/trie -run '^$' -bench OpenDeepProof -benchtime 1x` allocated 1,481 MB with a resident peak of 721 MB.
With runs of empty siblings stored as one record, the worst shape allocates 66 MB and the peak is 70 MB. The slowest shape still
takes 1.2 s of one core.

## Runs of list-flood

The scenario and its limits are unchanged. It reads resident memory once, at the end of the flood, from the honest hosts and all producers.

While the changes were made, with 4 producers and 5 hosts on 8 shared cores:

| Code | Hosts, MB | Producers, MB | Result |
|---|---|---|---|
| Before the changes, with all 28 nodes on those cores | | | Timed out: 1 of 5 wallets got a receipt |
| Before the changes | 422 | 1,092 | Failed both limits |
| The first cuts | 211 | 717 | Failed the hosts' limit |
| Collections between blocks, a longer flood, cores saturated | 183 | 1,090 | Failed the producers' limit and `load_per_block`. Lists took up to 56 s, and one producer had 6,111 goroutines and 44 MB of connection buffers |
| Smaller Pebble sizes | 172 | 745 | Passed |
| fffe33e | 179 | 746 | Passed |

On 32 otherwise idle cores. A peak is the largest sample of `ps` over all nodes of the role, every 4 or 5 s for fffe33e and every second otherwise:

| Commit | Size | Hosts, MB (peak) | Producers, MB (peak) | List / receipt, ms | Longest gap, ms | Result |
|---|---|---|---|---|---|---|
| fffe33e | Full | 166 (171) | 757 (816) | 2,195 / 5,923 | 1,090 | Passed |
| fffe33e | Full | 176 (168) | 756 (791) | 1,111 / 5,059 | 1,024 | Passed |
| fffe33e | Full | 161 (172) | 758 (857) | 1,155 / 4,984 | 1,037 | Passed |
| fffe33e | Full, `--duration 120s` | 169 (183) | 876 (941) | 1,147 / 5,044 | 1,079 | Passed |
| fffe33e | Default | 148 (151) | 194 (266) | 2,375 / 6,136 | 1,156 | Passed |
| ffee2e7 | Full | 162 (179) | 750 (855) | 1,206 / 5,016 | 1,048 | Passed |
| ffee2e7 | Full | 165 (173) | 764 (859) | 2,304 / 5,984 | 1,044 | Passed |
| ffee2e7 | Full | 176 (179) | 756 (888) | 1,899 / 5,001 | 1,223 | Passed |
| 607976f | Full | 160 (167) | 748 (837) | 2,177 / 5,884 | 1,067 | Passed |

The worst reading at full size leaves 12% of the hosts' limit and 24% of the producers'. The long run's peaks leave 8 and 6%.
In that run, hosts stayed between 151 and 183 MB from the 20th second on, and the largest producer between 762 and 941 MB from the 40th.
The guess that index segments cause the producers' peaks was wrong: a segment allocates 20 MB. In a profile at such a peak, the live heap was
129 MB and the runtime held 462 MB, which is near the limit that `garbage.go` sets for that live heap.
