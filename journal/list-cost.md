# What a list costs a slow pool

## Problem

With [4,000 processes, 20 to a core](where-the-time-goes.md#4000-separate-hosts), one transfer every 2 s saturated the machines, and the chain stayed late afterwards.
One leaf's counters show why: for 9 transfers it verified 57 proposals and sent 243 shares. That run also had only one pinned host for all 3,800 leaves.

| Cause | Growth with lateness |
|---|---|
| Authors repeated a transfer 2 to 4 times a second until its list was confirmed, also while it was certified and waited to become due | A list that takes t seconds costs up to 1 + 4t lists |
| The next author's turn came after 125 ms, before it had verified the previous proposal | One more list for each 125 ms |
| An author repeated its request after 250 ms plus 0.4 ms for each mesh host, while sums still arrived. Up to 512 leaves then answered it directly, on four paths each | Each round asks every late host again |
| A repeated confirmation request took the latest final number as its anchor | Each new anchor costs every host a signature |
| A leaf's timer of 1 s and the producers' fallback ran from the header, although no host can vote before the parent's certificate | One late block made every leaf vote directly on its child, which made that late |

The stage `sync`, 1.6 s there, was that wait for the parent. It was not the disk.

## The cost of one list

| Node | Work |
|---|---|
| Leaf | 3 pairings, 2 sums of a quorum's keys, 2 signatures, 2 syncs of its record and 2 shares. About 30 envelopes: 4 broadcasts and a demand in 4 copies, a notice in 2, and the headers of all 8 producers for a block with a list set. Copies are verified once |
| Mesh host | The same, 2 sums with a pairing each, and 360 forwarded envelopes where 8 mesh hosts had 76 leaves |
| Pinned host | Each broadcast to each of its leaves, and all their shares in a repetition |
| Author | In each quorum, about one envelope on four paths from each mesh host, and a pairing every 50 ms |

With 76 real leaves a list took 11.6 ms of a leaf's CPU time, about as much as a block. Pairings were 39% of the profile, signatures 8%, envelope signatures 5% and syncs 4%.

## Rules

The **step time** is 125 ms with up to 250 leaves and 375 ms from 750 on. If it is more, it is 125 ms plus twice the time in which the host verified and acknowledged its latest proposal, at most 750 ms.

| Rule | Cost |
|---|---|
| No author repeats a transfer for five step times after its first proposal | An author that proposes and stalls adds that time, 0.6 to 1.9 s on a healthy host, once in 16 s |
| From 4 s after the first proposal on, repetitions are eight step times apart, besides each slot's first author | A block interval for each further stall, or in a halt 1 to 3 s |
| Turns are at least a step time apart, unless the lists are full | A silent author costs that much |
| A request is repeated after at least two step times, and not within 150 ms after the verified answers have grown by 1/32 of the pool | Dishonest mesh hosts can stretch a round to 3 s, by delivering most of a quorum slowly |
| The first repetition takes direct answers only from up to 64 leaves | A pool of up to 512 leaves without an honest pinned host may need a third round |
| An author never takes direct answers from over 512 leaves | None within a list's window, which the sixth round missed |
| An anchor that a third of the stake has confirmed gets one repetition | One round, if over a third refuses it |
| If the pinned hosts supplied most acknowledgements, they are asked first for the confirmations | None |
| The fallback's timer starts at the parent's certificate. It waits for twice the time in which this block's aggregates covered half of the leaves, or until then for a quarter of the longest [retry delay](cold-start.md) | If over half of 2,000 leaves have faulty hosts or are down, the first fallback takes 2 s |
| A leaf that has its bucket votes directly only the longest retry delay after its vote, unless a producer asks | None while a producer asks |

No signing rule or quorum changes. Each rule only delays a message or selects its path, which the network could always do.

| Rejected | Reason |
|---|---|
| A grace period after every proposal | Five dishonest authors of a slot could silence the other eleven |
| A step time from the duration of earlier lists | Their authors choose it |
| Requests with a new list set through the active hosts after the last fallback | Each new set restarts the repetitions, so a host that drops them could hold its leaves while lists keep coming |
| Skipping the verification of a confirmed list | The alarm about a missed deadline needs it |

**Wrong guess:** that the count of leaves suffices for the step time. With 120 hosts at 60 times their CPU time, lists then took 1.3 to 5.2 s and finality 4.3 s.

## Runs

`TestSlowLeavesFormAListEveryTwoSeconds`, with one seed and 4 to 8 transfers. Each row adds to the previous one. A leaf needs 2.7 ms a second without lists.

| Changes | 800 hosts at 40 times their CPU time: s to a list; a leaf's ms a second | 400 at 60 | 120 at 60 |
|---|---|---|---|
| None | 1.7 to 5.8; 13.4 | 3.1 to over 10; 11.2 | 2.7 to over 6; 13.7 |
| Turns and the fallback | 2.0 to 4.6; 9.8 | 2.7 to over 10; 11.1 | |
| Repeated requests | 1.7 to 2.4; 6.2 | 2.0 to 3.7; 11.1 | 1.3 to 5.2; 13.3 |
| The host's own processing time | | | 1.2 to 1.4; 6.6 |

In `TestWholeHostsSurviveFaults` with 5,000 hosts and four pinned ones, two lists each took 0.61 and 0.85 s, 1.06 and 1.37 s with 30% of the mesh hosts faulty, and 1.93 and 1.81 s with only the pinned ones honest.
That last case took over 3 s before, and 2.79 s without the rule for the confirmations' route.

The rules slow a list against dishonest mesh hosts. In a temporary variant of that test, with three lists a run and blocks of 50 ms to 1 s, every list formed:

| Fault | Hosts | Before (94414429) | After (d256f350) |
|---|---|---|---|
| Every mesh host corrupts its sums, so only direct answers count | 400 and 535 | 1.3 to 1.5 s | 2.2 to 3.0 s |
| Only the pinned hosts are honest | 800 | 1.4 to 1.6 s | 1.7 to 2.1 s |

## Limits

**A pool without the CPU time for one list a second still collapses.** Its lists miss their window, and their transfers are repeated with each block. With 120 hosts at 100 times their CPU time, 8 transfers took 1.9 to over 10 s, and finality 11 s.
It was below 1 s again after 5 blocks, and after 8 while late repetitions were 1 s apart. At 130 times it was 1.5 s after 20 s, against 16 s.
Three networks of 208 processes, each on 10 virtual cores of which the hypervisor took about 40%, formed 3 of 10 lists with the new rules, and finality reached 5 to 16 s.

**Full lists are exempt from the step time.** With 20,000 processes and most of these rules, finality took 2.3 s under 5,000 phones a second. The phones fell back to lists, each producer
forwarded 21,000 envelopes a second, and the network did not recover. Pacing full lists in a large pool is the next step. It would lower the lists' capacity from 1,024 transfers a second to about 170.

`list-load`, whose transfers are always new, is unchanged on 32 idle cores: a list's p99 was 500 to 514 ms in three runs, against 511 and 564.
