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

**Second question.** The relay of a block of 80,000 takes 630 ms, in which a machine of 8 hosts sends and receives about 76 MB. Is that its link? Four machines can tell.
