# Comparison with CometBFT

CometBFT is the closest established system that runs on one machine. [The payment application](#against-the-payment-application) is the current comparison. In the first, it was faster than bucketchain on both
latency and throughput, while doing less work per transaction. Medians of three alternating 8 s runs:

| Measurement | CometBFT | bucketchain | bucketchain / CometBFT |
|---|---|---|---|
| p99 at 5,000/s, ms | 87 | 176 | 2.0 |
| p99 at 20,000/s, ms | 228 | 287 | 1.3 |
| p99 at 30,000/s, ms | 583 | 926 | 1.6 |
| Committed per second, 45,000/s offered | 34,118 | 30,514 | 0.89 |
| Committed per second, 60,000/s offered (one run each) | 35,975 | 21,175 | 0.59 |

Both are saturated at 45,000/s. Beyond that CometBFT keeps its rate, and bucketchain's falls: 15,985/s at 90,000/s offered.
That figure counts only receipts within the 10 s timeout. The cause of the decline was not investigated.

## What each does not do

- CometBFT's kvstore has no transaction signatures, Merkle state, checkers or receipts, and its state is in memory. Its
  latency ends at the first commit event from any validator, which the client does not verify. bucketchain's ends when the
  client has verified a receipt against the checkers' certificate.
- bucketchain has a fixed validator set and no general application: it executes transfers only.

## Setup

One 32-core AMD EPYC virtual machine, Go 1.26.8, loopback, with the generator on the same cores. Nothing else was running: at
most 0.2 cores were busy before each network started. The one-minute load average was 19 at the start, decaying from earlier work.

bucketchain is commit ecaf8ec. Each round starts a new network and runs its rates in ascending order. The 100 ms block interval
is not the default of 1 s.

```text
bucketchain devnet --dir D --producers 8 --hosts 8 --checkers 20000 --buckets 100 --accounts 3000000 --block-interval 100ms
bucketchain bench --dir D --rate R --duration 8s --timeout 10s --json
```

CometBFT is tag v0.40.0 (0880b4d; its version constant says 0.39.0): 8 validators with the built-in `kvstore`, `GOGC=400`,
and a new network for each rate. Its settings that differ from the defaults:

| Section | Settings |
|---|---|
| `consensus` | `timeout_commit` 0, `skip_timeout_commit`, `peer_gossip_sleep_duration` 2 ms |
| `p2p` | Full mesh, no `pex`, `send_rate` and `recv_rate` 1 GB/s, `flush_throttle_timeout` 1 ms, `max_packet_msg_payload_size` 65,536 |
| `mempool` | No `recheck`. With gossip: `size` 10,000, `cache_size` 200,000. Without: `size` 50,000, `cache_size` 0 |
| Others | `indexer` null, `discard_abci_responses`, `max_request_batch_size` 1,000, `log_level` error |

Its open-loop generator sends 170-byte transactions over 3,000,000 uniform keys, every 4 ms, in `broadcast_tx_async` batches of
up to 100. It measures from the scheduled send, waits up to 3 s after the load, and then reads the blocks to match transactions.
As in `bench`, the rate is the committed count over the longer of the load's duration and the span of the commits.

| Mode | Mempool gossip | Destination of a batch |
|---|---|---|
| gossip | On | Each validator in turn |
| round robin | Off | Each validator in turn, so a transaction waits up to 8 blocks |
| proposer +N | Off | The proposer of the last committed height plus N |

## Every run

In order of execution. The `tuning` runs (3 s of load, 1 s of waiting) chose CometBFT's modes: gossip for 5,000/s and
proposer +3 for higher rates. The `first` round showed that 60,000/s and more is far above saturation, so it was stopped as its
150,000/s step began, and rounds A to C use lower rates. "Not reached" means that too few transactions committed.

| Round | System | Offered/s | Committed | Committed/s | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| tuning | CometBFT, round robin | 5,000 | 15,000 of 15,000 | 4,733 | 164 | 310 |
| tuning | CometBFT, proposer +2 | 5,000 | 15,000 of 15,000 | 5,000 | 57 | 180 |
| tuning | CometBFT, proposer +3 | 5,000 | 15,000 of 15,000 | 5,000 | 92 | 120 |
| tuning | CometBFT, gossip | 5,000 | 15,000 of 15,000 | 5,000 | 58 | 84 |
| tuning | CometBFT, proposer +3, sleep 10 ms | 5,000 | 15,000 of 15,000 | 5,000 | 125 | 166 |
| tuning | CometBFT, round robin | 150,000 | 109,430 of 450,000 | 36,476 | not reached | not reached |
| tuning | CometBFT, proposer +3 | 150,000 | 124,130 of 450,000 | 40,757 | not reached | not reached |
| tuning | CometBFT, round robin, sleep 10 ms | 150,000 | 113,339 of 450,000 | 36,691 | not reached | not reached |
| first | bucketchain | 5,000 | 40,000 of 40,000 | 5,000 | 121 | 178 |
| first | bucketchain | 30,000 | 240,000 of 240,000 | 28,547 | 715 | 1,032 |
| first | bucketchain | 60,000 | 372,083 of 480,000 | 21,175 | 6,332 | timeout |
| first | bucketchain | 90,000 | 256,277 of 720,000 | 15,985 | timeout | timeout |
| A | CometBFT, gossip | 5,000 | 40,000 of 40,000 | 5,000 | 55 | 85 |
| A | CometBFT, proposer +3 | 20,000 | 160,000 of 160,000 | 19,810 | 169 | 228 |
| A | CometBFT, proposer +3 | 30,000 | 240,000 of 240,000 | 28,818 | 413 | 576 |
| A | CometBFT, proposer +3 | 45,000 | 360,000 of 360,000 | 34,004 | 1,694 | 3,173 |
| A | bucketchain | 5,000 | 40,000 of 40,000 | 5,000 | 122 | 178 |
| A | bucketchain | 20,000 | 160,000 of 160,000 | 19,754 | 212 | 332 |
| A | bucketchain | 30,000 | 240,000 of 240,000 | 29,171 | 575 | 815 |
| A | bucketchain | 45,000 | 360,000 of 360,000 | 30,499 | 4,145 | 5,349 |
| B | CometBFT, gossip | 5,000 | 40,000 of 40,000 | 5,000 | 56 | 92 |
| B | CometBFT, proposer +3 | 20,000 | 160,000 of 160,000 | 19,848 | 166 | 236 |
| B | CometBFT, proposer +3 | 30,000 | 240,000 of 240,000 | 28,583 | 366 | 659 |
| B | CometBFT, proposer +3 | 45,000 | 360,000 of 360,000 | 35,048 | 1,662 | 3,224 |
| B | bucketchain | 5,000 | 40,000 of 40,000 | 4,998 | 119 | 173 |
| B | bucketchain | 20,000 | 160,000 of 160,000 | 19,820 | 185 | 268 |
| B | bucketchain | 30,000 | 240,000 of 240,000 | 29,790 | 613 | 926 |
| B | bucketchain | 45,000 | 360,000 of 360,000 | 30,514 | 4,030 | 5,161 |
| C | CometBFT, gossip | 5,000 | 40,000 of 40,000 | 5,000 | 56 | 87 |
| C | CometBFT, proposer +3 | 20,000 | 160,000 of 160,000 | 19,874 | 171 | 225 |
| C | CometBFT, proposer +3 | 30,000 | 240,000 of 240,000 | 29,098 | 384 | 583 |
| C | CometBFT, proposer +3 | 45,000 | 360,000 of 360,000 | 34,118 | 2,098 | 3,318 |
| C | bucketchain | 5,000 | 40,000 of 40,000 | 5,000 | 120 | 176 |
| C | bucketchain | 20,000 | 160,000 of 160,000 | 19,796 | 185 | 287 |
| C | bucketchain | 30,000 | 240,000 of 240,000 | 29,248 | 639 | 940 |
| C | bucketchain | 45,000 | 360,000 of 360,000 | 33,106 | 3,338 | 4,792 |
| last | CometBFT, proposer +3 | 60,000 | 366,891 of 480,000 | 35,975 | 3,414 | not reached |

## Limits of the comparison

- The runs are short, so the saturated rates are not sustained rates. CometBFT's highest, 40,757/s, is from a 3 s run.
- CometBFT's tuning was brief. Gossip above 5,000/s, smaller blocks, its libp2p transport and its application mempool were not
  tried, so it may be faster still. bucketchain was run with one configuration.
- Routing matters: without gossip or proposer routing CometBFT's p99 at 5,000/s is 310 ms, which would reverse that result.
- Loopback has no network delay, and bucketchain's producers and 20,000 checkers share the cores that CometBFT gives to 8 validators.

## Second comparison

bucketchain is f2d8712, through `scripts/benchmark RATE 8s --block-interval 100ms`: a new network and a passed audit for every run.
CometBFT has the settings above, with gossip at 5,000/s and proposer +3 otherwise. Its generator was written again from that description, and waits 1.5 s after
the load, or 4 s at the peak. Every transaction of both systems committed. The systems alternate within each of three rounds.

| Measurement | CometBFT | bucketchain | With the `direct` relay |
|---|---|---|---|
| p50 / p99 at 5,000/s, ms | 57 / 96, 47 / 71, 49 / 78 | 110 / 161, 109 / 160, 109 / 160 | |
| p50 / p99 at 20,000/s, ms | 149 / 192, 155 / 239, 142 / 189 | 148 / 210, 150 / 212, 155 / 242 | |
| Committed per second, of 42,000 offered | 32,880, 35,768, 36,360 | 34,893, 33,785, 36,401 | 33,678, 37,471, 40,171 |
| Its p99, ms | 2,491, 2,009, 1,629 | 3,785, 3,604, 2,367 | 4,133, 1,831, 1,262 |

Three earlier rounds ran beside the reverted commit 7796928 (`throughput.md`). In them CometBFT had a p99 of 120, 73 and 79 at 5,000/s and of 222, 173 and 210 at
20,000/s, and committed 31,474, 34,166 and 33,959 of 42,000/s. Two trials of the generator gave a p99 of 96 at 5,000/s, and 30,610 of 45,000/s.

## Tuning the payment application

`experiments/cometbft` gives CometBFT signed transfers and verified receipts. At 30,000/s, 58% of a validator's CPU time was
`buildReceipts`: every resent transfer rebuilt all proofs of its block, so a delay amplified itself.

8 validators with `GOMAXPROCS=4 --gossip-sleep 1ms --accounts 100000` and the generator shared 16 cores of an AMD EPYC virtual machine, whose disk
and other 16 cores were busy with other work. Each network ran `load --duration 8s` at the three rates in turn. Three alternating rounds:

| Version | `result_ms` p50 at 5,000/s | p99 at 5,000/s | p99 at 20,000/s | Final per second, of 30,000 |
|---|---|---|---|---|
| First | 119, 146, 109 | 176, 220, 164 | 2,865, 908, 968 | 5,440, 3,621, 6,324 |
| Trees kept, and only the needed proofs built | 171, 106, 116 | 333, 169, 210 | 428, 499, 616 | 9,681, 7,408, 8,774 |
| Also two ABCI transactions a block (kept) | 85, 95, 97 | 140, 541, 146 | 323, 3,346, 442 | 25,986, 19,731, 8,503 |

The kept version's second round is an outlier whose cause was not found. Not tried: the libp2p transport, Pebble, and proposals of IDs only.

## Against the payment application

p99 in ms at 5,000/s, from three alternating runs of 30 s on a quiet machine of 32 cores. Each row is another machine.

| bucketchain | Its receipts | CometBFT's results | Its inclusions | Ratio of the medians, to the result |
|---|---|---|---|---|
| 06d664b, 20 ms blocks | 57 to 65, median 62 | 89 to 100, median 95 | 63 to 69 | 1.5 |
| a4c394e, 15 ms blocks | 54, 50, 86 | 102, 112, 121 | 70, 76, 86 | 2.1 |
| a0025bb, 15 ms blocks | 57, 58, 49 | 107, 106, 104 | 73, 71, 69 | 1.9 |
| f5acf17, 15 ms blocks | 55, 67, 56 | 113, 115, 98 | 75, 75, 68 | 2.0 |
| a0025bb, 80 ms round trip, warm | 626, 673, 632 | 815, 817, 981 | 601, 595, 745 | 1.3 |
| The same, cold | 1,550, 1,618, 1,511 | 916, 933, 1,025 | 694, 712, 786 | 0.6 |

Part of the change in the ratio is CometBFT being slower on the later machines. The second machine's processors waited up to 283 s a run for the hypervisor.
On it, phones with 1 s blocks had 1,247, 1,227 and 1,321 at 657c994, and 1,331, 1,188 and 1,223 at a4c394e, with a slowest finality of 220, 188 and 232 against 285, 191 and 206.
