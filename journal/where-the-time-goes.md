# Where the time goes

The main job is a wallet's transfer, from its submission to a receipt that it has verified. `experiments/full-size` has the scripts.

## Release 0.3.0

Commit a08e6b6, with 20,000 checkers on 992 hosts, 100 buckets and 3 million accounts. Times are in ms. Each figure is one run of 14 to 32 s.
No answer was wrong. The runs were not audited.

Each host had one core of 124 machines with 8. Eight producers, five gateways and five generators had 8 cores each, in the five sites of `full-size.json`.
`profiles.json` has the round trips. Each site offered a fifth of the load, and phones used their site's gateway, without a mobile link.
Traffic was tunnelled in user space on the same cores. The 60,000-byte MTU flatters TCP. A machine's bandwidth was not measured: the busiest carried 0.55 Gbit/s each way, and a model fits 1 Gbit/s for producers.

| | `lan`, 1 s blocks, 5,000 phones/s | `regional`, 1 s, 5,000 | `regional`, 50 ms, 20,000 | `global`, 100 ms, 5,000 | `lan`, 1 s, 50,000/s in batches |
|---|---|---|---|---|---|
| Receipt p50 / p99 | 741 / 1,251 | 774 / 1,274 | 355 / 468 | 621 / 843 | 49% had none in 8 s |
| Limit of the p99 | 1,010 | 1,090 | 100 | 311 | About 1,200 |
| Finality p50 / p99 | 194 / 298 | 211 / 291 | 219 / 256 | 400 / 440 | 723 / 1,778 |
| Time between blocks | 1,000 | 1,000 | 112 | 207 | 1,000 |
| **Half / 90% / last machine, from the block's timestamp** | | | | | |
| The leader has built | 15 | 16 | 16 | 11 | 135 |
| Producers have validated | 34 / 40 / 40 | 39 / 49 / 49 | 50 / 76 / 76 | 77 / 101 / 101 | 241 / 310 / 310 |
| Producers have the seal | 43 / 45 / 45 | 68 / 72 / 72 | 90 / 102 / 102 | 163 / 180 / 180 | 288 / 296 / 296 |
| Hosts have the header | 59 / 66 / 95 | 77 / 93 / 124 | 103 / 123 / 264 | 190 / 235 / 274 | 299 / 306 / 334 |
| Hosts have their buckets | 162 / 221 / 308 | 172 / 214 / 297 | 178 / 207 / 310 | 315 / 380 / 461 | 540 / 615 / 933 |
| Hosts have voted | 176 / 232 / 375 | 179 / 221 / 327 | 182 / 214 / 369 | 336 / 386 / 458 | 661 / 750 / 1,251 |
| Producers have the certificate | 203 / 210 / 210 | 209 / 216 / 216 | 218 / 227 / 227 | 399 / 415 / 415 | 695 / 706 / 706 |
| Gateways have it | 200 / 209 / 209 | 223 / 250 / 250 | 236 / 256 / 256 | 415 / 496 / 496 | 697 / 702 / 702 |
| Hosts have it | 222 / 244 / 314 | 242 / 256 / 281 | 257 / 278 / 384 | 479 / 544 / 584 | 709 / 726 / 929 |
| **The first 90% of the hosts, from header to vote** | 122 | 101 | 78 | 136 | 351 |
| Of that, CPU time, including system calls | 58 | 50 | 33 | 23 | 205 |
| Of that, after verification: signing, disk, the parent's certificate | 7 | 5 | 4 | 20 | 17 |
| Longer wait of the last 10% for their buckets | 72 | 59 | 38 | 76 | 71 |
| **Whole run, % user / kernel / disk wait / idle** | | | | | |
| Producers' machines | 12 / 15 / 0 / 72 | 12 / 16 / 0 / 71 | 32 / 29 / 1 / 37 | 19 / 26 / 0 / 53 | 28 / 23 / 0 / 48 |
| Hosts' machines | 7 / 8 / 1 / 85 | 7 / 7 / 0 / 86 | 28 / 18 / 2 / 51 | 11 / 11 / 2 / 76 | 20 / 12 / 1 / 68 |

Phases are those of the median block. Kernel time includes the network. The limits are computed: they count propagation from the slowest site to the best leader,
three ordering hops, votes from 75% of the hosts and the return to the gateway, plus 7 ms of cryptography and syncs, and 1 s blocks add a wait of 990. The last column adds the best measured costs of 50,000 transfers, such as 1.9 µs for a signature and 3.6 µs for a host's whole verification.

**The machines mostly wait.** A host's time that is not CPU time goes to waiting for buckets, which cross regions twice, and for the parent's certificate.
The last tenth of the hosts get the header within 10 ms of the others, but their buckets later, and they use 16 to 36% more CPU time. On `regional`,
the remote site has 10% of the hosts and 16 to 22% of the last tenth.

### Limits and faults

| Links, interval | Load | Result |
|---|---|---|
| `lan`, 100 ms | 20,000/s in batches | 235 / 348 |
| | 50,000/s | 718 / 2,081, all final |
| | 75,000/s; 120,000/s | **30,400 and 30,300 receipts/s**, with producers 27 to 30% idle and hosts 47 to 49% |
| `lan`, 1 s | 50,000/s; 95,000/s | **17,100 and 12,300 receipts/s**. Blocks held about 36,000. One block of 50,908 took 1.8 s, and the next three were cut to 10,000 |
| `lan`, 100 ms | 5,000 phones/s | 174 / **856**. Two producers lost CPU time to their hypervisor, and rounds timed out, with gaps of up to 710 |
| `regional`, 50 ms | 5,000 phones/s | 325 / **645**, with two such producers |
| | 20,000/s in batches | 378 / 574 |
| | The same; a producer killed and 30% of the hosts paused | 610 / **1,309** |
| | 5,000 phones/s; a site paused | 370 / 791; the slowest took 2,619 |
| | 5,000/s; every node killed and started 1 s later | 5,057 without a block |
| `regional`, 1 s | 5,000 phones/s; 200 Mbit/s for each 8 hosts | 1,157 / 1,649 |

CometBFT (`experiments/cometbft`, `--gossip-sleep 1ms`) ran on eight other such machines under `regional`, with one generator in the first site.
It has no checkers, gateways or Merkle state.

| p99 from the first site | CometBFT, to a verified result | CometBFT, to inclusion | bucketchain, phones |
|---|---|---|---|
| 5,000/s | 282, 293, 301 | 201, 212, 214 | 617 |
| 20,000/s | 416, 433, 536 | 288, 308, 367 | 434 |

### One machine

| Measurement, 32 cores | Result |
|---|---|
| 8 producers and 8 hosts, 15 ms blocks, 5,000/s in batches | p99 76, 69, 64 |
| The same, 1 s blocks, 50,000/s | 22,618, 28,840, 27,867 receipts/s |
| `run-local regional 30ms 5000`, on a shared machine | p99 424 from the first site, against CometBFT's 245 |
| The same, worst 10 s, with a producer killed and 30% of the hosts paused; with a site paused | 1,212; 926 |
| 5,000 phones/s that retry as release 0.1 did, and a 10 s pause of half of 10 hosts | Not normal within 36 s, in four runs |

## After admission by delay, the vector verifier, early backups and home producers

**Question.** On one machine every host is in every committee and all roles share the cores, so it cannot show what limits 992 hosts. At full size, does the chain still collapse
above its capacity, which stage now sets that capacity, and what do home producers and early backups gain across regions?

Commit fa16ae2, in the layout above on other machines, which had AVX-512 IFMA wherever that was checked. Each figure is one run of 16 to 24 s, without an audit. No answer was wrong.
These machines were noisier: hypervisors took 3 to 8% of the producers' CPU time on average, and 58% of one producer's in the last run. One generator's machine was slow too,
and its result is missing from two runs. **So the two tables are not an alternating comparison**, and they show all changes together.

| | `lan`, 1 s, 5,000 phones/s | `regional`, 50 ms, 5,000 phones/s | `regional`, 50 ms, 20,000 phones/s | `lan`, 100 ms, 75,000/s in batches | `lan`, 1 s, 100,000/s in batches |
|---|---|---|---|---|---|
| Receipt p50 / p99 | 761 / 1,446 | 246 / 398 | 408 / 2,839 | 1,133 / 2,249 | 5,005; 12% had none in 8 s |
| The same for 0.3.0 | 741 / 1,251 | 325 / 645 | 355 / 468 | 30,400 receipts/s | 12,300 receipts/s of 95,000 |
| Limit of the p99 | 1,010 | 100 | 100 | About 130 | About 1,400 |
| Finality p50 / p99 | 197 / 330 | 138 / 212 | 206 / 338 | 625 / 1,402 | 1,251 / 3,091 |
| Transfers in the median block; time between blocks | 4,998; 1,000 | 399; 81 | 2,168; 112 | 27,690; 364 | 81,585; 1,000 |
| **Half / 90% / last machine, from the block's timestamp** | | | | | |
| The leader has built | 14 | 4 | 15 | 110 | 231 |
| Producers have validated | 31 / 130 / 130 | 33 / 58 / 58 | 54 / 97 / 97 | 209 / 311 / 311 | 514 / 952 / 952 |
| Producers have the seal | 41 / 92 / 92 | 76 / 88 / 88 | 103 / 122 / 122 | 315 / 334 / 334 | 623 / 661 / 661 |
| Hosts have the header | 54 / 59 / 122 | 86 / 104 / 147 | 119 / 138 / 243 | 371 / 389 / 694 | 628 / 634 / 879 |
| Hosts have their buckets | 159 / 205 / 443 | 104 / 123 / 188 | 161 / 190 / 348 | 591 / 704 / 1,179 | 1,421 / 1,509 / 2,702 |
| Hosts have voted | 168 / 216 / 546 | 109 / 129 / 224 | 165 / 196 / 354 | 608 / 681 / 899 | 1,561 / 1,729 / 2,014 |
| Producers have the certificate | 194 / 295 / 295 | 135 / 155 / 155 | 208 / 237 / 237 | 651 / 676 / 676 | 1,635 / 1,651 / 1,651 |
| Gateways have it | 200 / 207 / 207 | 149 / 159 / 159 | 232 / 251 / 251 | 653 / 687 / 687 | 1,638 / 1,685 / 1,685 |
| **The first 90% of the hosts, from header to vote** | 113 | 22 | 54 | 274 | 708 |
| Of that, CPU time, including system calls | 37 | 9 | 22 | 103 | 241 |
| Of that, after verification: signing, disk, the parent's certificate | 8 | 4 | 3 | 6 | 14 |
| Longer wait of the last 10% for their buckets | 79 | 18 | 27 | 108 | 201 |
| **Whole run, % user / kernel / disk wait / stolen / idle** | | | | | |
| Producers' machines | 8 / 15 / 0 / 8 / 68 | 20 / 27 / 1 / 5 / 47 | 26 / 28 / 1 / 6 / 40 | 33 / 27 / 0 / 7 / 32 | 34 / 28 / 0 / 5 / 33 |
| Hosts' machines | 5 / 8 / 1 / 2 / 86 | 15 / 12 / 3 / 3 / 69 | 22 / 17 / 2 / 3 / 56 | 24 / 17 / 2 / 3 / 54 | 18 / 17 / 2 / 3 / 61 |

The last two limits add 4 µs for each transfer of a block that is on time: a host's best 3.6 µs for its 18%, its bytes at 250 Mbit/s, and a producer's execution on 8 cores. They are rough.
A stage's last machine counts only those that recorded the stage, so a later stage can have an earlier last.

| Links, interval | Load | Result |
|---|---|---|
| `lan`, 1 s | 50,000/s, on producers whose heap had never grown | 99.8% final within 8 s, 3,068 / 7,111. Producers spent 1.4 cores in the kernel, against 0.8 to 1.0 later |
| | 100,000/s | 1,401,173 receipts of 1.6 million; 54,148 refused and 144,679 timed out |
| | 200,000/s | 1,386,408 receipts of 3.2 million; 1,445,490 refused and 368,102 timed out. The median block held 87,680 |
| `lan`, 100 ms | 120,000/s | 96% of four generators' transfers final within 8 s, with a median of 3,125. The median block held 44,079, every 683 ms |
| `regional`, 50 ms | 50,000/s in batches | 437 / 757, from four generators |
| | 20,000/s in batches; a producer killed and 30% of the hosts paused | 826, and **6.4 s without a block**. The others took 450 to 550 to a certificate |

**The chain no longer collapses.** Blocks carry 80,000 to 88,000 transfers/s whether 100,000 or 200,000 are offered. Admitted transfers still wait too long: the timeouts above are misses of the rule's own target.

**The machines still mostly wait, for each other.** A block of 81,585 is built (231), then validated (283), then sealed (109), then relayed (800), and each stage uses one role. Hosts are 61% idle, and a third of the time from header to vote is CPU time.
Producers use 3.6 of 8 cores. Their profile has no hot spot left: signatures are 8%, HTTP 19%, the mempool 17%, and copying and clearing memory 16%. The next gains are overlap, with execution during the interval and buckets on the relays before the seal, and fewer bytes.

**Wrong guess: the machines' links.** A machine of 8 hosts moves about 76 MB each way in the relay's 630 ms, which looked like a link of 1 Gbit/s. Four such machines, each sending to the other three on four TCP connections,
received 1.9 to 3.9 Gbit/s in three runs. So the link explains 160 to 320 ms. The rest is two serial hops with the tunnel and the hosts on the same cores, and a producer's own upload.

**Across regions, home producers moved the wait.** At 20,000/s, hosts have their buckets 42 ms after the header, against 75, and the remote site no longer dominates them. The time from the median vote to the certificate grew from 36 to 43, and the seal came 13 later,
with the slow producer. So finality gained only 13. The p99 of 2,839 belongs to one site, whose generator sent up to 1.5 s late; the other sites had 668 to 1,282, which is also worse than 0.3.0's 468, and is unexplained.
At 5,000/s ordering is 76 of the 135 ms to a certificate, so the stable leader comes next. The last tenth of the hosts are there half in the remote site.

## After the takeover of a lagging producer's shards

**Question.** The model of [lagging-sources.md](lagging-sources.md) showed 1.15 s where the machines took 6.4. Is the stall gone at full size with a producer that is slowed on purpose, and was the p99 at 20,000 phones/s the machines' noise?

One run of each on a third set of machines, with `regional` links and 50 ms blocks, at the commit "Restore the relay's limits for balance and for falsely suspected hosts". No transfer was refused, timed out or answered wrongly.
Again a hypervisor took CPU time: 28 to 31% of one producer's and of one gateway's in the first two runs.

| | 5,000 phones/s | 20,000 phones/s | The same; a producer paused 30% of the time | 20,000/s in batches; a producer killed and 30% of the hosts paused | The same; another producer paused 60% of the time |
|---|---|---|---|---|---|
| Receipt p50 / p99 | 230 / 622 | 381 / 1,503 | 425 / 1,005 | 643 / 1,257 | 846 / 3,756 |
| The same for 0.3.0 | 325 / 645 | 355 / 468 | | 610 / 1,309 | |
| P99 of the worst 10 s; its target | 659; 200 | 1,917; 240 | 1,012; 300 | 1,335; 500 | 4,035 |
| Longest time without a block | 535 | 1,084 | 675 | 662 | 2,161 |
| **Half / 90% / last machine** | | | | | |
| Producers have the seal | 76 / 94 / 94 | 99 / 127 / 127 | 108 / 128 / 128 | 158 / 164 / 164 | 156 / 204 / 204 |
| Hosts have the header | 82 / 99 / 154 | 110 / 130 / 216 | 120 / 143 / 234 | 179 / 200 / 274 | 196 / 214 / 254 |
| Hosts have their buckets | 96 / 118 / 182 | 177 / 234 / 363 | 188 / 230 / 350 | 279 / 335 / 400 | 294 / 340 / 489 |
| Hosts have voted | 103 / 125 / 240 | 183 / 230 / 352 | 191 / 234 / 353 | 288 / 343 / 449 | 300 / 352 / 454 |
| Producers have the certificate | 133 / 161 / 161 | 211 / 243 / 243 | 216 / 237 / 237 | 413 / 430 / 430 | 444 / 542 / 542 |
| Idle %, producers' and hosts' machines | 48, 71 | 39, 55 | 42, 56 | 44, 62 | 49, 68 |

**The long stall did not recur**, but a slow producer on top of those faults still costs 2.2 s. A deliberate pause is not the same fault as stolen time, and one run cannot exclude a rare stall.

**At 5,000/s the slow producer is the p99.** All eight gaps of over 230 ms are heights whose first leader was that producer. It is skipped for at most 3 s, so it misses a turn again every few seconds.

**At 20,000 phones/s nothing has improved, and the tail is worse than that of 0.3.0 in all three runs**: 2,839, 1,503 and 1,005 against 468. Each of the three had a slow producer and a slow gateway or generator, and the run of 0.3.0 is not known to have had one,
so noise is not excluded. But the first 10 s had a p99 of 860 to 950 in four sites while no block took over 450, which points at the gateways, and load shedding is new there. The gain of home producers in the buckets' arrival, 42 ms after the header in the second table,
is also missing here, at 67. The next run should alternate both releases on one set of machines.

**Early backups gained nothing that shows**: 1,257 against 1,309. A pool quorum needs 96% of the running hosts, and blocks grow to 3,900 transfers, so the slowest hosts' buckets set the time, and not a second round.

### One machine, alternating

32 AMD EPYC cores without AVX-512, so the verifier is the portable one. Release 0.3.0 alternated with 6b73607, which lacks the takeover. The cores were 85% busy.

| Receipt p50 / p99, three runs | 0.3.0 | 6b73607 | CometBFT, to a verified result |
|---|---|---|---|
| `run-local regional 50ms 5000`, all sites | 304 / 493, 240 / 335, 238 / 340 | 222 / 313, 213 / 297, 222 / 309 | |
| The first site | 290 / 471, 223 / 300, 222 / 303 | 210 / 283, 201 / 272, 209 / 287 | 175 / 224, 175 / 225, 180 / 231 |
| `scripts/benchmark 5000 20s --block-interval 15ms` | 40 / 65, 40 / 77, 41 / 76 | 39 / 61, 40 / 75, 41 / 72 | |

## Both releases on one set of machines

**Question.** Is the tail at 20,000 phones/s across regions worse than that of 0.3.0, or was it the machines? One machine cannot hold five gateways, five generators and 992 hosts.

The two releases alternated on one set of machines, newer first, with `regional` links, 50 ms blocks and 18 s of load on a new network each time. No transfer was refused, timed out or answered wrongly.

| | c6f1c7b, runs 1; 2 | 0.3.0, runs 1; 2 |
|---|---|---|
| Receipt p50 | 349; 294 | 450; 463 |
| Receipt p99 | **2,593**; 442 | 1,061; 657 |
| Median block: sealed; hosts have their buckets; certificate | 97, 141, 187; 100, 146, 184 | 116, 222, 277; 130, 227, 296 |
| A host's CPU time from header to vote | 22; 18 | 41; 38 |
| Cores of a gateway | 3.0; 2.8 | 3.1; 3.0 |

**It was mostly the machines, and the guess about the gateways' shedding was wrong.** On these, 0.3.0 missed its earlier 468 by far, and the newer commit was 100 to 170 ms faster at the median.
The 2,593 comes from the first 3 s of the first load that these machines ever ran, with 16% of one producer's time stolen. Two heights then needed several rounds: all producers had validated a proposal,
and a later, larger one was decided, of 10,000 and then 24,533 transfers. So a round's timeout amplifies a slow start. Two runs cannot say whether 0.3.0 does that less.

## After overlapped execution, the stable leader, early buckets and segment files

**Question.** What do these four gain at 995 hosts, on protocol version 3? The relay's model says that a machine's tunnel, which its hosts share, caps the rate at 120,000 to 150,000/s with 8 hosts a machine. Do five a machine carry more?

**Second question.** A bug in the gateways spoiled that run's rows for phones ([load-shedding.md](load-shedding.md)). Is it gone, and is the commit faster than c6f1c7b on one set of machines?

### Throughput

Commit 414cc43f with `full-size-small-machines.json`, on protocol version 3, in batches. One run each of 12 to 18 s, unaudited, in this order on two networks. No answer was wrong, and hypervisors took at most 4% of a producer's time.

| | `lan`, 1 s, 80,000/s (first load) | The same, 140,000/s | The same, 200,000/s | `lan`, 100 ms, 60,000/s | The same, 120,000/s | `regional`, 50 ms, 50,000/s |
|---|---|---|---|---|---|---|
| Receipt p50 / p99 | 2,621 / 4,006 | 5,702; 31% refused or none in 8 s | 7,602; 48% | 536 / 836 | 5,562; 33% | 380 / 542 |
| Limit of the p99, counted as above | About 1,320 | 1,560 | 1,800 | 125 | 150 | 110 |
| Receipts in time, for each second of load | 80,000 | 96,900 | 103,400 | 60,000 | 80,600 | 50,000 |
| Median block; time between blocks | 78,209; 1,000 | 108,675; 1,000 | 125,766; 1,000 | 10,517; 175 | 46,878; 602 | 5,900; 120 |
| **Half / 90% / last machine** | | | | | | |
| The leader has built | 168 | 225 | 218 | 45 | 163 | 25 |
| Producers have validated | 537 / 820 / 820 | 393 / 857 / 857 | 456 / 673 / 673 | 91 / 154 / 154 | 384 / 869 / 869 | 59 / 82 / 82 |
| Hosts have the header | 647 / 669 / 818 | 502 / 528 / 739 | 669 / 694 / 827 | 135 / 162 / 288 | 593 / 615 / 769 | 123 / 140 / 282 |
| Hosts have their buckets | 1,078 / 1,161 / 1,399 | 934 / 1,014 / 1,354 | 1,151 / 1,223 / 1,776 | 284 / 328 / 483 | 794 / 841 / 1,107 | 185 / 211 / 388 |
| Hosts have voted | 1,132 / 1,254 / 1,540 | 1,035 / 1,183 / 1,530 | 1,245 / 1,430 / 1,936 | 288 / 335 / 475 | 829 / 888 / 1,410 | 192 / 218 / 363 |
| Producers have the certificate | 1,212 / 1,222 / 1,222 | 1,101 / 1,112 / 1,112 | 1,313 / 1,344 / 1,344 | 331 / 348 / 348 | 912 / 1,035 / 1,035 | 229 / 241 / 241 |
| The first 90% of the hosts, header to vote; its CPU time | 474; 218 | 493; 239 | 554; 277 | 127; 52 | 238; 87 | 65; 33 |
| Producers' machines, % user / kernel / idle | 32 / 37 / 31 | 40 / 29 / 30 | 43 / 28 / 27 | 35 / 28 / 33 | 40 / 34 / 24 | 33 / 30 / 35 |
| Hosts' machines | 18 / 21 / 59 | 20 / 17 / 61 | 22 / 17 / 60 | 28 / 22 / 45 | 22 / 16 / 59 | 29 / 22 / 45 |

**The relay is no longer the cap.** A block of 125,766 reaches half of the hosts 482 ms after the header, where one of 81,585 took 793. That mixes the code's gain with five hosts a machine, so it supports the tunnel's model without isolating it.

**The producers are the cap now.** Their machines are 70 to 76% busy. Single blocks held up to 197,362, but some took the leader 600 to 1,000 ms to build, and gaps reached 2.8 s.
Each producer also fetched 130,000 to 190,000 transfers that its mempool lacked, and refused 430,000 to 610,000. So under overload the mempools differ, and a proposal waits for a fetch and its signatures, which overlap does not hide.
The last tenth of the hosts use 40% more CPU time and finish their verification 120 to 155 ms later.

**At 100 ms and 120,000/s the result is worse than before**: 67% in time, against 96% for fa16ae2 on other machines. The cause is not known. The backlog bound then refused sustainable bursts, which was fixed afterwards ([backlog-by-final-rate.md](backlog-by-final-rate.md)) and not run again at this size.
With 1 s blocks, 15 to 18% of the transfers timed out in place of a prompt refusal.

### Latency

Commit db291f55 alternated with c6f1c7b (new, old, new) on one set of machines with `full-size.json`, protocol version 2, `regional` links and 50 ms blocks. Each load was 13 s of phones. No transfer was refused, timed out or answered wrongly.

| | 5,000/s: new; new | c6f1c7b | 20,000/s: new; new | c6f1c7b |
|---|---|---|---|---|
| Receipt p50 | 208; 214 | 213 | 256; 246 | 325 |
| P99 of the worst 10 s (limit 100) | 302; 326 | 317 | 369; 380 | 510 |
| Time between blocks | 74; 77 | 77 | 88; 81 | 104 |
| **Half / 90% / last machine; of the second new run** | | | | |
| Producers have validated | 38 / 53 / 53 | 34 / 47 / 47 | 37 / 47 / 47 | 53 / 72 / 72 |
| Producers have the seal | 82 / 87 / 87 | 76 / 81 / 81 | 82 / 88 / 88 | 95 / 102 / 102 |
| Hosts have their buckets | 96 / 115 / 217 | 100 / 120 / 192 | 113 / 140 / 262 | 152 / 185 / 411 |
| Hosts have voted | 100 / 121 / 218 | 104 / 126 / 236 | 118 / 144 / 258 | 157 / 188 / 367 |
| Producers have the certificate | 134 / 144 / 144 | 130 / 139 / 139 | 150 / 156 / 156 | 197 / 202 / 202 |
| The first 90% of the hosts, header to vote; its CPU time | 11; 7 | 20; 9 | 24; 14 | 55; 21 |
| Idle %, producers' and hosts' machines | 49, 72 | 47, 69 | 43, 61 | 41, 57 |

| Fault, new commit, one run | Receipt p50; p99 of the worst 10 s | Earlier | Target |
|---|---|---|---|
| A producer paused 30% of the time, 5,000/s | 261; 574 | 1,012 at 20,000/s | 300 |
| A site paused, 20,000/s | 404; 1,067, and the slowest 2,019 | 791 at 5,000/s | 550 |
| A producer killed and 30% of the hosts paused, 20,000/s | 644; 1,362 | 1,335 in batches | 500 |

**At 20,000/s the gain is 130 ms, most of it the relay's.** One producer lost 22% of its time in the first new run, and the p99 did not show it. Half of the last tenth of the hosts are in the remote site.

**At 5,000/s nothing was gained, and the stable leader's prediction was wrong at this size.** The seal takes 82 ms here and 57 to 61 with 30 hosts. A producer sends 335 Mbit/s in 104,000 TCP segments a second at either rate, which is 3.2 MB a block, or 26 KB for each host at its home.
A certificate is only 3 KB of that, and the rest has not been broken down. The next block's ordering messages share the machine's tunnel with it, and socket priorities probably do not reach that queue. The next step is to count a producer's bytes and packets by message type.

With the paused producer, finality has a p99 of 189, so the other 350 ms are on the way in or out: a gateway waited up to 544 ms for a block. With 30% of the hosts paused, the time from the median vote to the certificate is 137 ms, as before.

## A tenth of the pool, and 4,000 separate hosts

Two questions need separate machines, and 88 core-hours were left for both, where one visit at full size costs 160 to 225.

1. Do 8-core producers carry 200,000/s after the cheaper intake, and was the loss at 120,000/s with 100 ms blocks the backlog bound? On one machine they share 32 cores with everything else.
   `tenth-pool.json` keeps the producers, gateways, generators and 100 buckets of the full size, and each host's 20 checkers and so its load. It has 100 hosts, so committees have 20 members, and it says nothing about the relay's last hop or the votes of 992 hosts.
2. Do lists, restarts and votes work with 4,000 separate processes (`leaves-4000.json`)? 1,500 saturate one machine.

### Throughput

Commit 72472aad, protocol version 3, `lan`, in batches, unaudited. One run each of 13 to 18 s, in this order on two new networks. No answer was wrong. The limit is counted as above.

| | 1 s, 150,000/s (first load) | 1 s, 200,000/s | 1 s, 170,000/s | 100 ms, 90,000/s (first load) | 100 ms, 120,000/s |
|---|---|---|---|---|---|
| Receipt p50 / p99 | 6,136; 31% refused or none in 8 s | 3,191; 3.3% | 1,614 / 2,224 | 728 / 4,071 | 521 / 1,171 |
| Limit of the p99 | About 1,600 | 1,800 | 1,680 | 140 | 150 |
| Median block; time between blocks | 129,712; 1,001 | 177,226; 1,000 | 169,635; 1,000 | 12,973; 166 | 18,057; 177 |
| **Half / 90% / last machine** | | | | | |
| The leader has built | 278 | 202 | 191 | 50 | 48 |
| Producers have validated | 525 / 1,195 / 1,195 | 397 / 859 / 859 | 256 / 357 / 357 | 80 / 121 / 121 | 72 / 141 / 141 |
| Hosts have the header | 722 / 732 / 775 | 597 / 617 / 651 | 294 / 300 / 343 | 121 / 148 / 209 | 113 / 143 / 210 |
| Hosts have their buckets | 1,165 / 1,387 / 1,577 | 1,082 / 1,274 / 1,466 | 695 / 816 / 1,117 | 200 / 238 / 315 | 234 / 286 / 370 |
| Hosts have voted | 1,279 / 1,488 / 1,763 | 1,265 / 1,507 / 1,686 | 824 / 1,020 / 1,280 | 225 / 260 / 385 | 267 / 328 / 390 |
| Producers have the certificate | 1,440 / 1,518 / 1,518 | 1,391 / 1,494 / 1,494 | 963 / 966 / 966 | 273 / 306 / 306 | 311 / 331 / 331 |
| The first 90% of the hosts, header to vote; its CPU time | 586; 251 | 515; 251 | 517; 257 | 94; 41 | 141; 62 |
| A producer's cores; in the kernel; resident MB | 3.0; 1.3; 3,668 | 3.5; 0.8; 5,193 | 2.8; 0.4; 4,262 | 2.8; 0.8; 2,010 | 2.8; 0.5; 1,953 |
| Producers' machines, % user / kernel / stolen / idle | 22 / 23 / 17 / 38 | 33 / 19 / 12 / 36 | 30 / 14 / 4 / 52 | 25 / 19 / 19 / 37 | 28 / 15 / 13 / 42 |

**A load fails while the heap grows, and a higher one passes afterwards.** 150,000/s lost 31% as the first load, and 170,000/s then had a p99 of 2.2 s with less CPU time. An earlier visit (15e53b97) agrees:
200,000/s as the first load lost 42%, and 112,000/s after it had a p99 of 2.3 s; 96,000/s as the first load of 100 ms blocks had 4.9 s, and 60,000/s after it 648 ms.

The likely cause is memory that the virtual machine has never touched. On a machine of the same kind, a first touch cost 2.1 to 3.0 s of CPU time for each GB of huge pages, which were new to the guest, against 0.5 to 0.6 s for recycled small pages.
A producer grows by 3 to 4 GB within seconds, in the threads that build and validate. Kernel time and stolen time are highest in exactly those runs. That is a correlation: no run touched the memory beforehand.
The earlier 67% at 120,000/s was a second load that doubled the first, so it may have the same cause.

Once a block is late the backlog grows, the heap grows with it, and producers fetch again (87,000 to 118,000 transfers each, against none at 170,000/s). So the next steps are to keep the peak's heap resident from the start, and to allocate less than 6 KB for a transfer.
On a warm network the largest phase is the relay, 400 ms for 170,000 transfers, and the last tenth of the hosts take 270 ms longer to receive and verify.

### Phones with 1 s blocks

The same commit on `regional` links, with five hosts on 2 cores. At 5,000/s the p99 was 1,280 to 1,311 ms in the four central sites, and finality's 297. At 20,000/s it was 2,007 to 2,101, and finality's 934, with the hosts' machines half busy and 18% of the producers' time stolen.
The remote site's generator fell up to 0.5 and 4.2 s behind its schedule, so its figures (2,331 ms; 35% late) measure the generator. These runs and the one at 170,000/s give the sizing table.

### 4,000 separate hosts

Commit f81a41b8, `regional`, 160 processes on each machine of 8 cores. **The first start collapsed**: number 3 was final after 60 s, 6 after 95 s, and the network was ready after about 160 s, so no load ran.
The simulation had started 20,000 hosts in 0.4 s. It gives each host a core, so nothing there is slow enough for a retry.

The hosts' machines had a load average of 300, and lost 4 to 28% to the hypervisor and a core to the tunnel. A leaf used 4.2 s of CPU time, and in one profile 79% of it verified survey results.
For 28 blocks it sent 2,650 signed envelopes and 647 requests for a certificate. Timers with fixed periods multiplied the work of whoever was slow.

After the changes of [the cold start](cold-start.md), commit db8c3eb0 ran on new machines. One run each, with 1,000 phones/s, which gives a leaf the load of 5,000/s on 20,000 hosts.

| | Start | Healthy, 20 s | A list every 2 s, 18 s |
|---|---|---|---|
| Result | Gateways ready after 24 s, and the last host after 30 | Receipt p50 934, p99 1,442 (limit 1,100; target 1,600). Finality p99 420 (600) | Receipt p50 4,882, p99 6,603. The median list took 10.6 s (target 3 at p99), and some never formed |
| **Half / 90% / last process** | | | |
| Producers have the seal | | 53 / 57 / 57 | 74 / 83 / 83 |
| Hosts have the header | | 112 / 215 / 760 | 339 / 1,733 / 7,489 |
| Hosts have verified | | 160 / 294 / 864 | 611 / 2,538 / 9,329 |
| Hosts have voted | | 190 / 322 / 912 | 2,218 / 4,490 / 10,165 |
| Producers have the certificate | | 366 / 372 / 372 | 3,685 / 3,734 / 3,734 |
| Hosts' machines, % kernel / stolen / idle | | 20 / 9 / 48 | 33 / 8 / 9 |
| A leaf: % of a core; MB; Mbit/s; connections | | 1.6; 52; 0.45; 8 | 2.5; 55; 1.6; 8 |
| A producer: cores; Mbit/s out; connections | | 0.67; 62; 1,194 | 1.8; 247; 1,198 |

A healthy leaf needs 4 ms of CPU time between header and vote, and waits 60 ms for its turn among 160 processes. The certificate follows the 90% mark, because committees of 200 need their slow members.

**Lists saturate the machines.** With one list every 2 s, the time from header to vote held 98 ms of CPU time, and the stage `sync` was the longest, 1.6 s. Late votes then started the producers' fallback, which quadrupled their traffic.
The chain had not recovered 20 s after the lists ended, so the run with paused leaves could not start. No profile was taken. A leaf verifies each certified and confirmed list and signs twice for it, so a list costs at least as much as a block. Profile that next, on 200 processes pinned to 10 cores.

## Is a first load slow because its memory is new?

One machine cannot answer this, since its producers share their cores with every other role. `tenth-pool.json` alternates the unchanged binary with one whose producers and gateways
touch 7 GB at their start and keep it (`GOGC=off`, `GOMEMLIMIT=8GiB`). Each load is the first on a new network.

| Commit 68457867, 20 s each, in this order | 1 s, unchanged | 1 s, touched | 1 s, unchanged | 100 ms, touched | 100 ms, unchanged |
|---|---|---|---|---|---|
| Offered a second | 160,000 | 160,000 | 200,000 | 96,000 | 96,000 |
| Receipts a second within 8 s | 69,000 | 60,000 | 59,000 | 78,000 | 69,000 |
| Median block; time between blocks | 101,454; 1,000 | 98,731; 1,000 | 83,919; 1,001 | 48,308; 535 | 60,000; 608 |
| A producer's cores; in the kernel | 3.5; 1.1 | 3.6; 1.6 | 3.2; 0.9 | 3.8; 1.7 | 3.0; 0.8 |
| Producers' machines, % stolen; the worst one's; % idle | 13; 32; 35 | 15; 53; 32 | 25; 49; 27 | 15; 40; 28 | 25; 63; 30 |

One of five generators missed its start in four runs, which explains the offered rates. No answer was wrong.

**Wrong guess: keeping the memory gains nothing.** Kernel time rose, and clearing and copying memory went from 11 to 19% of a producer's profile, so a page that the guest has touched is not cheap on these machines either, or the runtime had returned it.
Some gateways were still touching theirs when the load began. What the slow runs of both visits share is stolen time: 12 to 25% on average, against 4% in the run that carried 170,000/s.
Blocks also held only 100,000 while the backlog was seconds deep and the producers were a third idle.

A replay of those runs' timings through the block limit's estimator reproduced their block sizes, so the "first load" was its slow start ([declared-capacity.md](declared-capacity.md)).
Its first fix (dc162a58) then met machines without AVX-512, for which 200,000/s is twice the capacity. Blocks swung between 262,144 and a few thousand, with gaps of 4.5 s, and only 29,000 receipts a second came within 8 s.

## 20,000 separate hosts

**Question.** Do 20,000 real processes (`leaves-full-size.json`) start, keep one block a second and survive churn, and what grows with the pool's size that 4,000 did not show? One machine holds under 1,500.

Two starts failed, each on traffic that grows with the pool and that the simulation had not provoked: [clock queries, and then survey results](queries-of-every-leaf.md).
A third collapsed under phones, with the producers forwarding list proposals. The fourth is commit a20e5360, with 39 pinned hosts. It had its first block 40 s after the first process began, about 10 s after the last, and one a second from 65 s on.
Of 125 machines, 124 had every host ready within 71 s.

| `regional`, 1 s blocks, 20 s each | 5,000/s in batches | Then 5,000 phones/s |
|---|---|---|
| Receipt p50 / p99 (limit 1,100; target 1,600) | 1,037 / 1,804 | 5,579; 38% refused or none in 8 s |
| Finality p50 / p99 (target 600) | 411 / 730 | 886 / 3,495, and then a stall |
| **Half / 90% / last process** | | |
| Producers have the seal | 58 / 68 / 68 | 87 / 123 / 123 |
| Hosts have the header | 114 / 217 / 1,747 | 203 / 558 / 2,735 |
| Hosts have their buckets | 183 / 291 / 1,895 | 371 / 734 / 2,961 |
| Hosts have voted | 218 / 339 / 1,818 | 476 / 943 / 5,381 |
| Producers have the certificate | 409 / 436 / 436 | 928 / 996 / 996 |
| The first 90% of the hosts, header to vote; its CPU time | 89; 5 | 247; 15 |
| Hosts' machines, % kernel / stolen / idle | 23 / 9 / 40 | 33 / 6 / 16 |
| A leaf: % of a core; resident MB; proportional MB; Mbit/s in | 1.8; 80; 55; 0.43 | 2.3; 83; 57; 2.6 |
| A producer: cores; Mbit/s out; connections | 1.4; 147; 6,397 | 2.5; 634; 5,811 |

**Healthy, a leaf waits for its turn on the machine.** It computes for 5 of its 89 ms, and 160 processes get their header at the same moment. The last tenth is spread evenly over the sites, so it is scheduling and not distance.
The certificate follows the 90% mark by 70 ms.

**Phones still make it collapse.** Batches never request a list, and phones do once blocks have passed their transfer by. A leaf's traffic rose sixfold, the machines saturated, and later blocks caused more lists ([list-cost.md](list-cost.md#limits)).
What made the first phones fall back was not traced; the gateways lost 22% of their time in that run. The producers still sent 634 Mbit/s, so keeping hosts' messages off them was not sufficient. The runs with paused leaves, churn and an invalid bucket could not follow.

## The last runs at full size

Commit a20e5360 on one set of machines with AVX-512, `full-size.json`, protocol version 3. Loads lasted 20 s, or 25 and 30 s for the first two of `lan`, whose `max_block_transactions` was 262,144. No answer was wrong.
The phones' generators also wrote histories, which earlier runs did not. Of three runs, the columns show the best. [Performance](../docs/performance.md) has all of them.

| | `regional`, 50 ms, 5,000 phones/s | 20,000 phones/s | 50,000/s | `regional`, 1 s, 5,000 phones/s | `global`, 50 ms, 20,000 phones/s | `lan`, 100 ms, 120,000/s | `lan`, 1 s, 200,000/s |
|---|---|---|---|---|---|---|---|
| Receipt p50 / p99 | 190 / 280 | 214 / 358 | 302 / 482 | 767 / 1,278 | 584 / 4,219 | 4,760; 20% late | 76% late or refused |
| Limit of the p99 | 100 | 100 | About 120 | 1,090 | About 310 | 150 | 1,800 |
| Median block; time between blocks | 321; 64 | 1,329; 67 | 4,720; 95 | 4,999; 1,002 | 3,415; 177 | 70,653; 682 | 162,354; 1,004 |
| **Half / 90% / last machine** | | | | | | | |
| The leader has built | 4 | 6 | 19 | 13 | 15 | 188 | 280 |
| Producers have validated | 25 / 40 / 40 | 27 / 43 / 43 | 43 / 55 / 55 | 31 / 57 / 57 | 72 / 107 / 107 | 327 / 904 / 904 | 550 / 1,063 / 1,063 |
| Producers have the seal | 65 / 73 / 73 | 67 / 76 / 76 | 81 / 89 / 89 | 68 / 78 / 78 | 190 / 210 / 210 | 625 / 699 / 699 | 712 / 792 / 792 |
| Hosts have their buckets | 79 / 99 / 164 | 90 / 108 / 169 | 140 / 179 / 390 | 134 / 184 / 331 | 218 / 302 / 501 | 866 / 1,125 / 1,559 | 1,369 / 1,499 / 2,630 |
| Hosts have voted | 82 / 105 / 179 | 94 / 114 / 201 | 145 / 184 / 360 | 139 / 190 / 367 | 252 / 311 / 521 | 876 / 1,159 / 1,467 | 1,407 / 1,566 / 1,855 |
| Producers have the certificate | 115 / 125 / 125 | 125 / 135 / 135 | 186 / 194 / 194 | 177 / 201 / 201 | 317 / 335 / 335 | 1,246 / 1,302 / 1,302 | 1,491 / 1,541 / 1,541 |
| The first 90% of the hosts, header to vote; its CPU time | 12; 6 | 19; 9 | 56; 23 | 59; 19 | 42; 16 | 405; 141 | 668; 247 |
| Producers' machines, % user / kernel / stolen / idle | 16 / 23 / 14 / 47 | 20 / 25 / 11 / 43 | 26 / 25 / 10 / 37 | 6 / 13 / 13 / 68 | 17 / 22 / 15 / 45 | 30 / 26 / 12 / 31 | 30 / 22 / 18 / 31 |
| Hosts' machines | 12 / 9 / 10 / 67 | 16 / 11 / 8 / 63 | 21 / 15 / 12 / 50 | 4 / 6 / 6 / 85 | 12 / 12 / 11 / 66 | 17 / 13 / 13 / 57 | 15 / 12 / 7 / 66 |

The limits of `global` and of 50,000/s are rough estimates from the computed ones above.

**Finality is steady, and the tail is around it.** Its p99 was 141 to 146 ms in all three runs at 5,000/s, and 150 to 179 at 20,000/s. The receipts' p99 varied from 280 to 746, each time through one or two sites:
at 5,000/s the first site had 419, 251 and 572, and two others 240 to 252 in both bad runs. Gateways lost 10 to 23% of their CPU time, and a phone uses only one. That is the likely cause, and was not isolated.
The median is the wait for a block (45), the seal (65), votes (50) and the hops of a gateway (20). [receipt-wait.md](receipt-wait.md) has what stands in the way of each.

**The faults cost more than in the earlier visit**: 2,556 against 1,067 for a paused site, and 3,101 against 1,362 for a killed producer with paused hosts. Those were other machines and another generator, which here ran up to 1.5 s late in the remote site.
The other four sites had 1,307 to 1,587 in the second case. A regression of the product is not excluded.

**Throughput is far from its target on these machines.** At 200,000/s the blocks carried about 100,000 a second and the receipts within 8 s were 38,000 a second. A block needs 1.5 s even when nothing stalls: 550 ms until half of the producers have validated,
160 more for the seal, and 650 in the relay. Single orderings took up to 5.8 s, and the backlog behind them used up the 8 s. A first load of 100,000/s, with 28% of the producers' time stolen, had only 33,000 a second in time.
