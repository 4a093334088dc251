# Simulating the production state machines

## Problem

A model check covers the signing rules for four hosts. It leaves out lists together with voids, several anchors, backups,
ordering and timing, and it does not run the code. Real-process scenarios run the code, but only a few schedules a minute, and
none of them twice. [docs/simulation.md](../docs/simulation.md) describes what was built and has the current figures.

## Choices

| Question | Choice | Why |
|---|---|---|
| When is a block final? | As soon as honest signatures plus the dishonest keys allow a certificate that the production verifier accepts | Checking only what nodes commit would miss a certificate that a dishonest producer hides and later shows to one phone |
| Where are signatures observed? | At the key, not on the network | It does not depend on message formats, and includes a signature that a crash kept from being sent |
| Signatures | `key × hash(message)` modulo 2^61 - 1 for BLS, with Shamir shares for the seal | One BLS verification takes about 2 ms, and a seed makes thousands. Aggregation, bisection and thresholds still work, and wrong signers fail |
| Ed25519 | Real | It is about a quarter of the CPU time. A stand-in would need a switch in `protocol` |
| Dishonest minority of producers | Two production processes with one key | They equivocate at every step of ordering with no second implementation of it |
| Dishonest quorum | Both a shared `producer.Policy` and a scripted adversary | The policy reaches the real void and rollback path. Only the script can seal twice |
| Faults per seed | About a third of the kinds | With every kind in every seed, few runs would get far enough to reach a list's deadline |

A seed costs about 0.09 s of CPU on a shared AMD EPYC virtual machine. After Ed25519, the largest part is allocation, also about a quarter.

## What it found

**Recovery could stall for good while finality continued** (seeds 50, 310, 862, 1008, 1327 and 4 more of the first 2,000).
Dishonest stake voted on blocks, but withheld recovery answers and list signatures. A restarted host could not collect answers
from a pool quorum of other hosts. It did not trust its record either, because finality had not stalled. Without that host no
list reached a quorum, so producers could censor for ever while blocks stayed final. A host with a record now also trusts it
after about 4 s of unanswered queries ([host-recovery.md](host-recovery.md)). A host without a record still stays out in this
case. The planted bug `recovery_waits_for_withheld_answers` removes the fix.

**A rolled-back record can break the list promise without a double seal** (seeds 20289 and 78019 of 100,000). The assumption had been that an old
disk matters only together with two seals at one height. In seed 20289, 25% of stake was dishonest, and both honest confirmers of a list
restarted from older disks. No honest host remembered the confirmation, so a + 3 became final without the list. One such host is
enough if the other confirmers are cut off. To that host the run looks exactly like a restart of the whole network in which it never
confirmed, and there it must vote. So this is a limit and not a fix: for a list, rolled-back confirmers count toward the 30%.
The `inclusion` check counts each such case; [release-review.md](release-review.md) has its exact condition.

Seed 78019 is the case with one old disk. The host trusted its record on the answers of a non-confirmer and the dishonest host, and
received the list from the other confirmer 50 ms later. Enforcing lists from such late answers would narrow the window, but a
partition would still open it. That was not tried.

**One failure was the checker's own** (seed 279). A block may hold one transfer twice: skipped in the listed prefix, and executed
later. The receipt check had compared with the first occurrence only.

## What the planted bugs showed about the simulator

| Bug | First attempt | Change | After |
|---|---|---|---|
| A signature leaves before the record's sync | Not caught in 3,000 seeds. The sync starts before the buckets are verified, so it nearly always won | Some work stalls for 200 ms. The adversary shows a header to one host, cuts its power as the vote leaves, and shows it another | Seed 304 |
| Recovery counts recovering peers | Seed 147, then 2,728 after an unrelated change, so it depended on luck | Half of the `equivocating` seeds end by emptying every host's disk and replaying an old certificate | Seed 68 |
| A list is required in one vote only, at depth 2 | First caught at seed 5,926 after unrelated changes. It needs confirmers with different first anchors, each group too small to refuse a block | A dishonest author shows its list to another group of hosts at each number of the window. A scripted test also covers the rule | Seed 284; 3 of 1,500 seeds |

Three rejected rules have no direct counterpart in this code, so the closest one is planted:

| Rejected rule | Planted as |
|---|---|
| One round of acknowledgements, released when the author equivocates | A host drops a confirmed list when it sees the author's second proposal |
| The header proposes a list set that may only grow | A host signs only the first list set that any producer asks for |
| Any valid parent certificate is accepted | A host that knows the parent header to be final does not verify the certificate that the child names |

## The second run of 100,000 seeds

At 9bed4d4, three seeds failed `progress` with "a transfer through a producer gets no receipt". In each, the probe executed within a second.

| Seed | What happened |
|---|---|
| 16117 | The probe's producer asked a dishonest peer for blocks and lost 1 s. It then committed five blocks in 4 ms. Its retention was 3 blocks, so the receipt existed for less than the 100 ms between two reads |
| 66689 | The same delay, then a snapshot past the probe's block, with a retention of 3 |
| 72912 | The same, with a long retention. Both other honest producers kept 3 blocks, and had pruned the probe's before the backfill reached it |

The check was wrong: it demanded a receipt beyond the configured retention. If the probe executed and no retention obliges the producer to have
its block, the same producer must now serve the receipt of a second transfer, within the same 60 s. No limit, timing, seed or random draw changed.

The seeds also show a weakness that stays: a peer that ignores a block request delays a lagging producer by 1 s.

An independent check found the first replacement too loose: it repeated the probe without limit, also after a read that should have returned the
receipt. Now there is one repeat, and none once the producer has stored the block, or lacked one within its retention that no snapshot skipped.

| Planted fault | Seeds | Failed with the original check | First replacement | Now |
|---|---|---|---|---|
| A producer serves no receipt | 0 to 59 | 31 | 31 | 31 |
| It serves none for a quarter of the IDs | 0 to 59 | 12 | 6 | 12 |
| It prunes to 1 block whatever its setting | 0 to 299 | 1 | 1 | 1 |

## The third run of 100,000 seeds

At d73de90 no seed failed, and three reached `listed_transfer_lost_to_old_disks`. The first run, at 4f027c4, took 91 ms of CPU a seed on a
shared machine, and its slowest recovery took 4.8 s; this one took 69 ms and 4.48 s (seed 93463).
The run at b4d7ed9, after the change of readiness, had the same outcome and recovery times.

## Seed 129600 at depth 2: a true alarm

At 712951b a host raised the alarm for a missed list deadline, which `no_process_fault` forbade. The list was indeed omitted: both honest confirmers, 16 of 30
checkers, restarted with old disks, and the observer had counted it as `listed_transfer_lost_to_old_disks`. The alarm is the specified reaction, so the check was wrong.
It now accepts only an alarm that names a list which the observer itself found lost outside the assumption, and ends that seed, since finality has halted for good.
The host that raised it had been recovering while the list was confirmed, so it knew the list, was not bound by it, and voted without it.

## Scripts for rare states

After a change to list pacing, none of the 300 seeds at depth 2 reached `stored_bucket_served`. That was chance: 28 of 2,000 seeds reached it
both before and after the change. A new fault kind would have changed every seed's draws, the regression seeds' included, and still left the state to chance.
So each state that fewer than 10 of 300 seeds reached in some configuration got a script. The 300 seeds print the same summary as before.

| State | Fewest of 300 seeds | Configuration | Of 100 scripted seeds, at the worst depth |
|---|---|---|---|
| `stored_bucket_served` | 0 | Depth 2 | 100 |
| `seal_naming_parent_without_lists` | 3 | Leaves | 100 |
| `void_votes_and_votes_for_different_headers` | 5 | Leaves | 99 |
| `seal_naming_certificate_of_wrong_block` | 6 | Leaves | 100 |
| `second_header_after_power_loss_at_vote` | 9 | Leaves | 100 |

Seeds empty every producer's disk only where they check safety alone. The script also requires progress, so it waits until no height is open:
ordering logs that are lost during a height may halt finality for good.

The planted bug `list_required_once` also depended on chance: 2 of 3,000 seeds caught it at depth 1, and 3 at depth 2. It got a script too.
The next rarest, `signing_record_not_synced`, was caught by 5 of 2,282 seeds.

## Coverage of the long runs without leaves

Seeds 0 to 99,999 at commit `b4d7ed9` simulated 260 hours. They took 5 min 3 s on the 32 cores of an AMD EPYC virtual
machine.

No seed failed. In three, a listed transfer was omitted after its confirmers' signing records were rolled back, which is outside
the [assumption](../docs/simulation.md#limits).

In the 65,280 seeds that require progress, the time from healing to the next final block had a median of 0.24 s, a p99 of 1.8 s
and a maximum of 4.5 s.

| State (`-v` prints all of them) | Seeds that reached it |
|---|---|
| Eight production producers | 5,148 |
| A seal after a leader change | 30,853 |
| Conflicting ordering messages of one producer | 16,606 |
| A final block with a backup committee | 54,488 |
| A void certificate | 37,209 |
| Two seals at one height | 29,733 |
| Honest votes for two headers at one height | 12,504 |
| A list's deadline checked | 58,729 |
| The same, with a void height after the anchor | 17,462 |
| The same, with a leader change after the anchor | 17,234 |
| The same, with binding lists of later anchors pending | 49,081 |
| A list set certified with a backup committee | 24,222 |
| Votes on one header over two list sets | 7,851 |
| Acknowledgements of two proposals of one author | 25,944 |
| A host votes again after an empty disk | 4,184 |
| A snapshot chunk is served | 6,207 |
| A host serves a bucket to rebuild a block | 2,301 |

Seeds 0 to 29,999 with `-pipeline-depth 2` at commit `41a6aab` simulated 76 hours, and none failed. One omitted a listed transfer outside the
assumption. The time from healing to the next final block had a median of 0.16 s, a p99 of 1.5 s and a maximum of 5.2 s.

| State at depth 2 | Seeds that reached it |
|---|---|
| A seal before its parent is final | 21,411 |
| A voided parent with a sealed child | 5,922 |
| A producer crashes with two heights open | 6,548 |
| A producer loses its log with two heights open | 1,873 |

## Leaves

Leaves are an option, because the planted bugs have seed budgets. 200 seeds at depth 2 printed the same summary before and after the change.

| Commit | Seeds | Outcome |
|---|---|---|
| ea39b65, direct recovery | 400 | None failed. Healing to finality: p99 1.3 s |
| 2b17517, surveys | 400 | Seeds in which the adversary runs every producer and no host is pinned never recover: nobody coordinates. That is a limit of the design, and such seeds now pin a host |
| The same | | Seed 252 got no receipt: `ReceiptAnswer` is bulk, took one path, and five of six mesh hosts were dishonest. Adding only the pinned host's path to that commit makes the seed pass |
| 14d475e | 2,000 | None failed, but seed 1495 took 30.3 s to resume: restarted hosts banned the honest coordinator for results that did not verify. 3827d72 keeps replays from doing that |
| 27e9cc4 | 2,000 | None failed. Healing to finality: p99 4.1 s, maximum 4.7 s |
| eb92d5f | 3,000 from 950,000 | None failed, nor did 30,000 from 900,000 without leaves |

No seed found that a leaf could not pull a bucket while both of its producers were down: healing restarts every producer before progress is required.

## 2,000 seeds with leaves

`go test ./internal/testing/simulation -run 'TestSeeds$' -v -timeout 0 -leaves -pipeline-depth 2 -seeds 2000` simulates 5.4 hours, and no seed fails.
The time from healing to the next final block has a median of 0.38 s, a p99 of 4.4 s and a maximum of 6.7 s.

With `-leaves` a seed has 12 to 24 hosts of 1 to 7 checkers, and fewer than half of them have an address. A leaf has links only to its uplinks,
and every node runs the production router. All the faults above apply, and the loss of one message type also matches it inside an envelope.

Each dishonest mesh host and producer drops, delays, corrupts, replays or redirects 10%, 50% or all of the envelopes that it forwards.
In half of the seeds the dishonest hosts are the first to get an address. In three of five, every active host drops or falsifies 5%, 30% or all of its buckets and aggregates until healing.

| Uplink | After healing |
|---|---|
| A dishonest minority of producers, and dishonest hosts whose stake progress does not need | Stays dishonest. Only these corrupt envelopes, which gets them banned |
| Colluding producers, the adversary, and the other dishonest hosts | Forwards honestly |

One mesh host is honest. It is pinned whenever dishonest hosts stay dishonest, and in half of the other seeds. Real Ed25519 on envelopes makes a seed cost about 1 s of CPU.

## Which faults a seed may combine

At depth 2 the adversary also seals children before their parent is final, and names the certificate of a wrong block. Half of the other
seeds stall a height, and crash a producer or remove its log once it signs for the child.

Where progress is required, at most a third of producers is dishonest in ordering or loses a disk, and the hosts that stay
silent or lose their record leave a pool quorum. A tenth of the seeds of the first two modes let every producer lose its disk,
and check only safety. In those and in `equivocating`, any number of hosts may lose their record.
