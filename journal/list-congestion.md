# Lists that slow each other

## Problem

`pinned-host` failed about one run in three on an idle 32-core machine: 3,272 ms and once 27,051 ms to a list, against 3,000. On 16 shared cores it failed every time,
with 7,398, 7,109 and 7,170 ms, which made it easy to trace.

**Wrong guess:** that the pinned host is the bottleneck, since it forwards every list message on one thread. It used 28% of a core.

A log of every author's steps showed a congestive collapse. Authors took turns at a fixed rate, 8 a second while a transfer was new and 4 a second after that. A list costs each host
three pairings and two signatures, about 8 ms, so those cores could finish about 3 lists a second. The lists shared the cores, and all slowed together:

| Proposal | 1st | 3rd | 5th | 7th | 12th | 13th | Later ones |
|---|---|---|---|---|---|---|---|
| ms to its certified list | 164 | 681 | 1,047 | 1,705 | 4,112 | 3,016 | Most never |

A proposal that takes over 3 s misses its window. One run logged 16,446 refused acknowledgements, each after the proposal had been verified.
Wallets ask further hosts after 2 s, which adds forwards. Nothing reduced the rate, so the state lasted until chance let a list through. On 32 cores the capacity is
close to the offered rate, hence the occasional failure.

## Options

| Option | Outcome |
|---|---|
| A bound on the lists in flight | Not built. Dishonest authors could keep it filled |
| An author skips its turn after a recent uncertified proposal | Not built. A dishonest author can propose just before each honest turn |
| No repetition in the first second of a transfer | Not built. One stalled proposal adds that second to every censored transfer |
| The host's own processing delay as the signal | Not built. It misses a congested uplink |
| **A spacing of 500 ms while proposals wait for their acknowledgements** | Chosen |

The count of uncertified proposals times the spacing estimates how long acknowledgements take. From 250 ms on, turns are 500 ms apart, and they return to the usual spacing when
a list is certified. So the rate follows the pool's capacity down to 2 lists a second. Unconfirmed lists are no signal, because a healthy one waits until it is due.

The first version also slowed full lists, from four uncertified ones on. `list-flood` on 16 cores then had 12.7 lists a period, against a minimum of 14.4. They are exempt, so a flood
that fills the lists can still congest a pool that is short of cores.

The cost: an author that proposes and stalls can now impose 500 ms between turns in place of 250, until its slot's cutoff. The turns of the honest authors remain.

## The second feedback loop

With the longer spacing, one run on a machine with a load average of 110 formed no list for 100 s, while blocks were normal. The sampled hosts sent 2.1 Mbit/s in place of 0.3.
A wallet without a list asks three more hosts every 2 s. Each of those forwards the transfer, with its certificate, to 16 authors a second on four paths, and announces its demand to
every host every 2 s. In the traced runs, forwards at the pinned host rose from 400 to 1,200 in half a second, and a leaf's signatures wait behind its own forwards there.
That this was the cause of that run is inferred, because it had no trace.

While two proposals are uncertified, a host with few transfers now forwards them only to the first four authors of a slot, and to one more every 250 ms after its first second.
A fixed four would have left the others without forwards during a halt. Its announcements back off to one in 16 s.

## Runs

ms from send to list, the slowest of ten wallets, on 16 cores of an AMD EPYC virtual machine that other work shared.

| `bucketchain-chaos run pinned-host` | Before | After |
|---|---|---|
| Default size, which is meant for 32 cores | 7,398, 7,109, 7,170 | 3,581, 3,710, and 5,787 with a CPU profiler in every process |
| `--leaf-hosts 130 --checkers 140 --buckets 4 --producers 4`, alternating | 1,961, 1,479, 1,061 | 1,182, 1,171, 1,286 |

With all changes and with [active hosts](active-hosts.md), the default size took 3,374 ms and the reduced one 1,065 and 1,868. `list-flood` had 16.7 lists a period.
[Later runs](leaf-scenarios-on-32-cores.md) had 32 cores.

In the traced run at the default size, all 14 proposals were confirmed, and the slowest was certified in 1,282 ms. It still misses the limit on half of its cores.

## A busy host's rules

A host drops a transfer without a list 2 minutes after the last request for it. A busy host drops a transfer for which no request has waited or asked in 2 to 3 s, and the next `POST` starts it again. It does so only
while it has more such transfers than its share of the open authors' lists, and at least 9, counting those with and without a proof of funds apart.
With that many pending, it also waits 3.5 s before it lists a transfer that it has just verified in a block.
Once as many clients have disconnected from waiting `POST` requests, less than 3 s apart, it waits 1 s before it lists a new transfer of that kind, and drops one whose only request disconnects.
