# Scenarios with dishonest nodes

All figures are from one 32-core AMD EPYC virtual machine that other jobs used at the same time.

## Problem

The promises must be shown against the shipped state machines while all producers and 30% of the stake cheat, with no
misbehaving code in `bucketchain`, and in a form that also runs on hundreds of machines without a control channel.

## Where the misbehavior lives

| Option | Outcome |
|---|---|
| A separate dishonest producer | Not built. It needs a second mempool, ordering and relay, and leaves the real void path untested |
| Rewriting messages only | Used for votes, shards, lists and second seals. It cannot make the real producer seal an invalid block |
| `producer.Policy`, five methods with one honest implementation | Used for selection, cutting, execution and pacing. Colluders derive the same invalid block from the same input, so it passes through the real ordering, seal, relay and void code |

Behaviors are scheduled by block number, and a scenario assigns them as a pure function of the genesis and the peer. So
one command line serves every machine. Expectations come from the public API; the nodes' own reports add only seal times
and counts of acts. `invalid-bucket`, `censor` and `withhold-data` passed in that mode on 14 loopback processes.

Each forgery spoils exactly one bucket, which a unit test checks. Minting in a middle bucket would also break the next
bucket's multiproof, so that two committees could find it; forgeries that change a root therefore use the last bucket.

The first finder is chosen by a race: each honest host tries to create one symbolic link before its first fraud message
leaves, and the winner kills itself. Killing from outside would come after the proof had spread.

## Default size

A host with c checkers sees under half of B buckets if c < B/2. With H hosts a committee has cH/B < H/2 members, so safe
committees need many hosts. 20 hosts give at most 9 members, captured about once in 250 draws. The choice is 70 hosts,
7 checkers each and 15 buckets: committees of 32, captured with probability 3.2e-6 (`bucketchain odds --checkers 490
--buckets 15 --dishonest 0.3 --max-draws 64`). 21 hosts are exactly 30%.

## Cost of 78 processes

`time bucketchain-chaos run faulty-producers`, one run each:

| Cores per process | User | System | Wall |
|---|---|---|---|
| All 32 | 225 s | 125 s | 45 s |
| 8 per producer, 1 per host | 167 s | 79 s | 47 s |

Three scenarios at once without the limit took the load average above 600. Four of the six then missed a time limit (with a
gap of 7.8 s in `faulty-producers`), and no audit found a violation. Two at a time with the limit, the seven pass in
191 s. `list-flood` runs alone: a host spends 10 to 20% of a core, mostly on the three BLS verifications per list.

## Can the scenarios fail?

Each bug was planted with `go build -overlay` and run with 4 producers, 10 hosts and 2,000 checkers.

| Planted bug | Scenario | Failure |
|---|---|---|
| Hosts ignore the error of `VerifyBucket` | `invalid-bucket` | 4 violations of `invalid_bucket_never_final`, 4,542 wrong answers |
| Hosts sign a list set that lacks a list they confirmed | `censor` | Listed payments never end |
| The signing record allows a second header at a height | `equivocate` | 400 violations of `no_double_vote` |

## Wrong guesses

- Honest hosts were expected to serve double-vote evidence in `equivocate`. They cannot: votes go only to producers, and
  these collude. Hosts detect the double seal. Double votes are now read from the producers' API, which a real cartel
  would not serve, so against all 8 producers only the double seal is certain to become public.
- The junk flood had 64 workers. Slow answers made it a closed loop that offered a quarter of its rate, which the
  scenario's own count caught. It has 512.

## Memory limits of list-flood

The memory limits were set before any run, from the budget of a host with 20 checkers: 200 MB, and 1,000 MB per producer.

| Run | Hosts | Producers | Other |
|---|---|---|---|
| Default size, 3 runs | 127 to 176 MB | 282 to 330 MB | |
| 20 hosts, 3 million accounts, 5,000/s, 28 s | 413 MB | 1,132 MB | |
| The same for 120 s | 513 MB | 1,356 MB | Longest gap 1,708 ms |
| 70 hosts, 500/s, machine saturated | 265 MB | 394 MB | Lists after up to 8.8 s. One of 5 wallets got its receipt before any list, which also fails the run |

In the 120 s run, resident memory sampled every 14 s was 159, 369, 380, 438, 385, 405, 423 and 421 MB on a flooded host, and
147, 302, 317, 297, 288, 327, 287 and 329 MB on another. Their live heaps were 167 and 130 MB, of which 87 MB are bucket
payloads, about the size of the bucket cache. So the flood adds about 40 MB of live heap and levels off; the rest is the size of these hosts.

The absolute limits now apply at the default size only. At every size, each node's peak is compared with its own peak
during 14 blocks before the flood. The bound is what the absolute limit leaves at the default size, where unflooded hosts
use 46 MB and producers 88 MB: 150 and 900 MB. At other sizes the second half of the flood may add a third of that.

| Default size, on 16 saturated cores | Host peak | Host growth | In the second half | Junk per host (minimum 8,192) |
|---|---|---|---|---|
| Run 1 (provisional growth bound of 130 MB, before the unflooded size was known) | 175 MB | 132 MB | 59 MB | 7,196 |
| Run 2 | 164 MB | 120 MB | 51 MB | 7,834 |
| Run 3, with the present bounds (passed) | 187 MB | 143 MB | 46 MB | 8,250 |
| The scenario before this change (passed) | 183 MB | | 61 MB | 9,090 |

Open: the second-half bound of 50 MB was meant for the default size too, and runs 1 and 2 missed it. They also offered too
little junk, but the earlier scenario grew as much with enough junk. At the default size that figure is
therefore only reported, as before. The new bounds have not been run with 20,000 checkers.

## The replacement was reverted

The growth bound of fb52c0e was raised from 130 to 150 MB after a run measured 131.5, and its level-off bound was dropped at the
default size after two misses. Limits that are fitted to failing runs test nothing, and the review found the result weaker at
other sizes. The scenario is back to its first expectations: 200 MB per host and 1,000 MB per producer. It therefore still failed
with 20,000 checkers on 20 hosts, until the nodes' memory was cut. [memory.md](memory.md) has those changes and runs.

## A receipt before any list

In the saturated run above, one wallet's payment was final before it had a list. From the code, that is a fault of neither the
client nor the nodes; the run was not reproduced. Producers execute a proposal once it is certified, which is one quorum before
it is a list, and the second quorum may be late or miss its cutoff. The censors of `list-flood` serve reads, so the wallet can get the
receipt from them. A verified receipt is more than a list promises, and waiting for a list would only delay the wallet.

The expectation stays. It fails only when a list takes longer than a whole block, and then the lists are too slow, as they were at 8.8 s.

## Full size after the memory changes

`bucketchain-chaos run SCENARIO --checkers 20000 --buckets 100 --hosts 20 --accounts 3000000 --rate 5000`, on 32 otherwise idle cores.
These are all the runs, and each passed. At 0.1.0 the machine was shared, so the differences are not gains.

| Scenario | Figures, in ms | 0.1.0 | fffe33e | ffee2e7 | 607976f | Peak host / producer MB, last two runs |
|---|---|---|---|---|---|---|
| `invalid-bucket` | Seal to the first proof; to half of the hosts; to the next final block | 214; 260; 1,060 | 258; 300; 873 | 144; 177; 613 | 107; 119; 396 | 165 / 752, 193 / 742 |
| `censor` | Send to list; compliance to finality; `wallet send` | 1,945; 155; 6,600 | 906; 99; 7,274 | 900; 193; 6,920 | 888; 192; 6,935 | 179 / 874, 184 / 874 |
| `equivocate` | Honest double votes, a count | 0 | 0 | 0 | 0 | 167 / 725, 193 / 738 |
| `withhold-data` | Release to finality | 583 | 535 | 944 | 384 | 168 / 814, 166 / 878 |
| `faulty-producers` | Longest gap | 2,787 | 2,439 | 2,384 | 2,373 | 181 / 1,017, 174 / 1,021 |
| `faulty-checkers` | Receipt p99; longest gap | 1,571; 1,307 | 1,782; 1,457 | 1,401; 1,256 | 1,507; 1,212 | 173 / 732, 184 / 712 |

Peaks are from `ps` every second over all nodes, dishonest ones included. These scenarios have no memory limit, and the peak of
`faulty-producers` was not profiled. The virtual machine of the fffe33e runs waited 25 to 258 core-seconds per run for its host, and that of 607976f at most 4.

## Figures of protocol version 1

These were measured before pipeline depth 2, and have not been repeated at these sizes.

The worst episode of one run each, in ms, five scenarios at a time on 16 shared cores of an AMD EPYC virtual machine:

| Scenario | Longest gap with a quorum | Repair to a new final block | Repair until all vote |
|---|---|---|---|
| `crash` | 1252 | 1264 | 2967 |
| `pause` | 1281 | 847 | 942 |
| `partition` | 1530 | 2018 | 353 |
| `producers-dark` |  | 2108 | 1963 |
| `restart-all` |  | 1641 | 1661 |
| `empty-disk` | 1882 | 1009 | 3458 |
| `old-disk` | 1326 | 1841 | 3480 |
| `full-disk` | 1502 | 1163 | 2662 |
| `clock-skew` | 1133 | 984 | 4027 |
| `slow-hosts` | 1996 | 1136 | 204 |
| `stopped-stake` | 1064 | 1033 | 3245 |
| `stopped-stake --max-draws 1` |  | 2429 | 4416 |
| `random --seed 1` | 1148 | 1163 | 3339 |
| `empty-disk --accounts 3000000 --rate 5000`, alone | | 2882 | 4035, by the wiped producers |
| `restart-all --accounts 3000000 --rate 5000`, alone | | 3834 | 6283 |

### With 20,000 checkers

One run each unless stated, on an otherwise idle 32-core AMD EPYC virtual machine:

```text
bucketchain-chaos run SCENARIO --checkers 20000 --buckets 100 --hosts 20 --accounts 3000000 --rate 5000
```

`list-flood` adds `--max-block-transactions 3000`. With 20 hosts, each verifies every bucket. No audit found a violation.

| Scenario | Result | Worst values |
|---|---|---|
| `invalid-bucket` | passed | From the seal: 107 ms to the first served proof, 119 ms to half of the hosts, 396 ms to the next final block |
| `censor` | passed | Blocks rushed at 55 ms. List after 888 ms, receipt 4 blocks after the anchor. Finality resumed 192 ms after compliance. `wallet send` took 6.9 s |
| `equivocate` | passed | 18,000 dishonest double votes and no honest one |
| `withhold-data` | passed | 1,055 dishonest votes and no honest one for the bucket. Final 384 ms after the release |
| `faulty-producers` | passed | Longest gap 2,373 ms |
| `faulty-checkers` | passed | `receipt_ms.p99` 1,507, longest gap 1,212 ms, 334 backup committees |
| `list-flood` | passed 7 of 7 runs | Hosts 176 MB, producers 764 MB. List after 2,304 ms, receipt after 5,984 ms, longest gap 1,223 ms |

`list-flood` reads resident memory at the end of the flood. With `--duration 120s --scenario-timeout 5m` it passed with 169 MB on hosts and
876 MB on producers; the peaks in samples of `ps` every 4 s were 183 and 941 MB. The other scenarios have no memory limit, and their
peaks were at most 193 and 1,021 MB.

## Leaves

Every run with 220 hosts. In the first runs the load average was 120 to 380, and those of the last five scenarios ran two at a time.

| Scenario | Run | Outcome |
|---|---|---|
| `faulty-mesh-hosts` | 1 | Passed: receipt p99 1,432 ms, longest gap 1,336 ms |
| `pinned-host` | 1 | Passed: list after 2,895 ms |
| | 2 | Failed on a quieter machine: list after 3,197 ms |
| `invalid-bucket` | 1 | Passed: next final block 513 ms after the seal |
| `restart-all` | 1 | Passed: finality after 2,876 ms |
| `stopped-stake` | 1 | Passed: worst window 1,192 ms |
| `censor` | 1 | Failed: list after 3,055 ms |
| | 2 | Passed alone, on later code: 1,292 ms |
| `empty-disk` | 1 | Failed: finality halted for 140 s, until the run was interrupted |
| | 2 | Failed with routed pulls from one producer: gap of 6,184 ms |
| | 3 | Passed with routed pulls from three: gap of 3,951 ms |

`empty-disk` pauses 2 producers and 73 hosts, so every other host must vote. One leaf in 28 has those two producers as uplinks, and pulled buckets only
from connected producers. A leaf now pulls through its other uplinks. Paused uplinks stay connected and lose requests and answers, so one source per retry was too slow.

Lists in `pinned-host` took about 3 s until messages between hosts got fewer paths (`leaf-hosts.md`). The suspected cause was the pinned host, which forwards every list message of 210 leaves on one core. It was not profiled.
