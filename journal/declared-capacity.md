# A declared capacity

## Problem

With 160,000 to 200,000/s offered to 8-core producers that lost 13 to 25% of their CPU time to the hypervisor, blocks came every second and held only 84,000 to 101,000 transfers.
A first load was always the worst ([where-the-time-goes.md](where-the-time-goes.md)). Wrong guess: page faults on memory that the machine had never touched. Touching 7 GB beforehand gained nothing.

Each producer's recorded stage times were then replayed through the [capacity estimator](admission-by-delay.md). Its limit matched the size of about half of the blocks within 3%, and most others were smaller:

- A first load starts at the assumed 80,000, or at 10,000 if verification lags for a moment, and needs four to six blocks to double. The backlog limit is three blocks, so refusals begin in the third second, and each opens a nonce gap.
- Ordering took 280 to 1,870 ms almost regardless of the block's size. The estimator allows a fixed cost of 300 ms, so it read each stall as a low capacity. Two late blocks, of 46,000 and 139,000, cut the next three to about 82,000.
- The backlog includes the two blocks in flight, so a lower limit leaves the next block nothing. One block had 46,218 transfers with 265,486 in flight.

## Options

A throwaway model ran eight real estimators on stage times with random slowdowns, fitted so that it carries 100,000 of 160,000/s as the real runs roughly did. It has no nonce gaps or resends, so it understates the cost of a refusal.
Each figure is the mean of 100 seeds, with `max_block_transactions` of 262,144. The first rows have milder noise, and their baseline is 126,300.

| Option | Final a second of 160,000 | Verdict |
|---|---|---|
| The highest proof of the last 4 or 8 blocks | 128,900; 129,500 | Little gain |
| A full block as the assumed capacity | 130,400 | The first stall undoes it |
| Only a late block of at least half the proven size refutes a proof | 101,900 of a baseline of 100,000 | Rejected: a flood after a peak would start with a long block on every chain |
| No limit below a full block | 145,000 | A chain of 41,000/s then had blocks every 3.9 s |
| A full block counts as proven, until a stage takes two periods | 127,800 | |
| The same, and the final rate bounds the backlog at one more period | 134,500 | Tried first, and withdrawn: see below |
| **A full block is a floor until a stage takes 1.5 periods, and a quarter of it while verification lags** | 113,400 | Chosen |

No measurement tells a sustainable step from a flood before its first blocks. But 200,000/s needs a `max_block_transactions` above the default, and whoever sets that knows the machines.
So only such a chain gets the new rule, and every other one behaves as before.

## The first version collapsed

It ran once on producers without AVX-512, which carry about 130,000/s, with 200,000/s offered for 30 s. Only 1.08 million of the 2.7 million final transfers had a receipt within 8 s of their first submission.
The model has no cost of verification, and there the cores were saturated by it:

- The declared capacity also overrode the rule for lagging verification. So producers admitted everything for 4 s, and followers needed up to 2.1 s more than the leader to validate.
- An ordering of 3.3 s did not limit its child, which had 262,144 transfers and took 5.7 s. Blocks then held 43,000 to 100,000 for 9 s, and 118,000 to 150,000 every second after that.
- `bench` resends a refused transfer for half of its timeout. A backlog of 4 s leaves such a transfer no time.

The chosen rule corrects each of these, and gives up most of the model's gain under stalls.

| Model | Before: refused; p99 from admission to certificate | Chosen |
|---|---|---|
| Quiet machines, 200,000/s for 60 s | 0.9%; 2.63 s | None; 2.31 s |
| Stalls, 120,000/s for 60 s | 18%; 4.05 s | 15%; 3.83 s |
| Stalls, 160,000/s for 20 s | 35%; 4.30 s | 26%; 4.24 s |
| Stalls, 100 ms blocks, 120,000/s for 20 s | 30%; 3.32 s | 24%; 3.35 s |
| Hosts that carry 41,000/s behind fast producers, flooded for 30 s | Longest gap between blocks 3.7 s; 6.4 s | **7.9 s; 15.9 s** |

The last row is the cost of a limit that the hosts cannot carry: the first blocks of a flood are long, and their backlog drains slowly.

One pair of real runs checked the chosen rule: 3 producers with `GOMAXPROCS=8` and one host on 32 cores without AVX-512, and 200,000/s for 15 s, which is about twice their capacity.
Of 3 million transfers, 1.95 million had a receipt within 8 s at 68457867, and 1.87 million afterwards, with the other changes of that day and 18 s of CPU time withheld by the hypervisor.
The longest gaps between blocks were 1.9 and 2.1 s. So it does not collapse there. Its gain on machines that carry the load is known only from the model.

## On separate machines

`tenth-pool.json` alternated the rule with a build that lacks it, at 160,000/s for 20 s, each as the first load of a new network. The machines had AVX-512, and the producers lost 8 to 13% of their CPU time.

| Three runs each | Refused or no receipt in 8 s | Receipt p50 | Longest gap between blocks |
|---|---|---|---|
| With the rule | 4.1%, 5.5%, none | 4,055, 3,645, 1,667 | 3.3, 2.7, 1.9 s |
| Without | 5.1%, 2.5%, 0.2% | 4,096, 3,846, 3,178 | 2.3, 2.0, 2.0 s |

**The difference is within the spread of the runs.** The median is lower in each pair and the gaps are longer in two. The rule stays because only a raised limit selects it, and the one run without a late transfer had it.
Both builds did far better than the 59,000 to 69,000 a second of the first visit, whose machines lost 13 to 25%. So the machines matter more than this rule.
