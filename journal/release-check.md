# Release check

## Problem

`bucketchain audit` shares encodings, hashes and signature verification with the nodes, so a mistake there hides from it. It also
checks the chain, and not whether each answer that a client got on the way was true.

## Choice

`releasecheck` is written from the docs alone. Recording and checking are separate: the checks are pure functions of a saved
record, so a test can doctor one. The tests build their own signed chain, because a captured record cannot give a validly signed
fork or double vote. Producer outages are inferred from unanswered polls, so one check serves injected and external faults.

`docs/protocol.md` and `docs/state-trie.md` were enough: the verifier accepted real certificates, lists and proofs in its first run.

## Findings

All runs were on 4 cores of a shared, overloaded machine. None showed a fork, an invalid block, a double vote or a missed deadline.

| Seed | Finding | Fixed in |
|---|---|---|
| 1, 3 | A producer that had loaded a snapshot answered `nonce_used` to a retry of a transfer that had itself executed. A user would pay again | 975093f |
| 1 | After a 12 s pause, nodes reported `ready` with a block that was over 10 s old | 975093f |
| 6, 7 | After SIGKILL, hosts reported `ready` with a final number one below the one that they had reported before | 2c33a38 |
| 5 | A producer passed `/readyz` just after its start, although finality had been stalled for 14 s | 2c33a38 |

A restarted node may still report a lower number while it is not ready.

Two runs with `--genesis` used 20,000 checkers, 100 buckets, 4 producers, 7 hosts and a second sender, before 2c33a38. All producers ran
`bucketchain-chaos node --behavior invalid-bucket` in one, which voided 8 heights, and `ignore-lists,rush` in the other. Both passed.
The checker used 25 core-seconds and 0.3 GB for 65 blocks.

## On 50 machines

The first run with power loss failed `final_never_reverts`: four hosts were ready at number 76 after they had reported 77. A power loss
had removed several unsynced certificates, and the rule "ready only above the number on disk" covers the loss of one. A host's status now
reports the latest synced certificate, at the cost of one sync per block off the voting path. The same fault schedule then passed.

That fix alone paired the newest block's freshness with an older synced number, which `TestResumedNodeIsNotReadyOnQueuedMessagesAlone`
caught. A host is now also not ready while the synced block lags. This second change came after the 50-machine run.

## Second check

A new list of promises from the brief and the user docs had two that nothing checked: a stalled producer refuses new transfers, and finality
continues during a minority's outage, not only after it. They are `halt_refuses_new_transfers` and `quorum_keeps_finality`. No injected fault
kept a producer running through a stall, so a round now also kills three producers for 12 intervals.

Changes to existing tests since 0.1.0, reviewed by a non-author:

| Test | Change | Verdict |
|---|---|---|
| `relay`: `TestOnlyProducersCauseForwardingAndOnlyWithinQuota` | Two constants followed the default code | As strict: the quota is exact, and fell from 15 to 9. It now runs with both codes, because upgraded nodes keep 12 of 16. The whole package also passed once with 12 of 16 as its default |
| `mempool`: `TestJunkLeavesRoomForOthersAndIsEvicted` | Junk is evicted after 30 blocks, not 3 | Weaker, as the product is: junk can fill the waiting area ten times longer. The changelog says so, and executable transfers are still admitted at once. The test now has the documented 30, not the product's constant |
| `producer`: `TestBlockLimitIsLearnedFromTimelyBlocksAndOutlastsAPause` | 1 to 1.1 s, and one to three earlier blocks | Weaker. The block takes 969 ms, so the bound is 1 s again. After one earlier block it takes 3.3 s and after two 1.6 s, which only a change of the sizer could restore |
| `producer`: `TestOneSlowBlockDoesNotLowerTheBacklogLimit`, `TestBlockLimitConvergesJustBelowTheInterval` | Larger workloads, a backlog of 2.5 blocks | As strict: the assertions are still exact |
| `chaos.Sleep`, `scripts/fault-scenarios`, the trie's and the mempool's models, the clients' tests | More cases, or a moved test | As strict or stricter |

### Runs at 9bed4d4

| Run | Result |
|---|---|
| Script, seeds 2701 and 2702 | Failed: `quorum_keeps_finality` had nothing to check, because polls that time out show only 7 s of a 12 s pause. No other violation |
| The same seeds, with a minority also killed for 12 intervals | Passed |
| 50 machines, first | Failed, by a mistake in the fault schedule: both power losses came after the load. `dark_producers_halt_finality` had nothing to check, and `receipt_never_lost` had 4,386 violations. All 105,264 reads of those receipts were unanswered, within the 13 s without producers. Read again after two more power losses, all 4,386 had the same result, number and proof |
| 50 machines, corrected schedule, same chain | Passed |
| 50 machines, `invalid-bucket` on every producer | Passed, with the three promises that need an outage allowed to be unchecked |

The checker reports an outage during its last reads as lost receipts. It fails safe, so that was left.

### Slow receipts after a partition

The first check's p99 of 10 to 29 s from the partition on was not caused by packet loss. With over 40 s between them, the loss gave 1.9 s in both runs,
and the partition alone gave 30.0, 25.5, 15.7 and 5.4 s in the first and 19.8, 29.5, 20.6, 10.7 and 2.6 s in the second. 311 and 150 transfers timed out.
Finality resumed 2.5 and 1.9 s after the healing, and most of the backlog was final within 5 s.

The rest drained in steps of 600 to 1,300 transfers, in blocks 76, 80, 84, 88, 92 and 95, and 396, 400, 404, 408, 411, 413 and 416. Ten of those 13 were led by
producer 0 or 4, the first of each side in the rotation. `forwardTransfers` sends each transfer once, and nothing repairs the loss after a reconnection.
`bench` spreads one sender's nonces over all producers, and waits up to 10.4 s before it resends. After a power loss on every producer, where all mempools
are equally empty, the backlog was gone 6 s after the start. This is an inference: no run read the mempools or tried forwarding again after a reconnection.

## Third check

Two fixes followed 9bed4d4: the resend of pending transfers to a producer that reconnects, and the replacement of silent relays. Both change only latency,
for which `releasecheck` has no bound, so they were measured beside it and are named under Limits. The checker's code did not change.

### Runs at d73de90

| Run | Result |
|---|---|
| Script, seeds 2701, 2702, 3811 and 3812, chosen beforehand | Passed |
| Rehearsal of the start scripts on loopback, first | Did not run: the list of endpoints was empty |
| The same, second: 72 nodes on 16 cores, 30 s, every producer killed for 13 s | Failed: `halt_refuses_new_transfers` and `quorum_keeps_finality` had nothing to check, as no fault was meant for them. No other violation, and the audit passed. The cores were saturated: of 60,000 transfers, 1,327 were refused and 161 timed out |
| 74 machines, first, 300 s | Failed, by a mistake in the fault schedule; see below |
| 74 machines, corrected schedule, same chain, 220 s. `releasecheck` had the same seed, and `bench` drew a fresh one | Passed. The audit of both runs' histories passed |
| One machine, `invalid-bucket` on every producer | Passed, with the three promises that need an outage allowed to be unchecked. No machine time was left to run it on the 74 |

### The failed run

The schedule assumed that a slow step delays the later ones only until they are due. In fact each delay shifts all later steps, and the two machine replacements
and a 13 s wait added up to 85 s. The power loss on every producer came at seconds 291 to 305, across the end of the load, and the one on every node at 337 to 342,
during the last reads. The second run was started before the first one's verdict was known, and is shorter to fit the machine time.

All 35,400 unanswered requests of the last reads lie between seconds 337.1 and 341.5. They were the reads of 1,402 receipts and of blocks 1 to 37, which preceded the load.
Without block 1 the replay stopped, which failed `invalid_bucket_never_final` (1 violation), `saved_only_once_final` (128,439), `refusals_are_true` (3,620) and
`network_recovers` (65,590), and left `no_double_payment` and `balances_match_replay` with nothing to check. With those 37 blocks added from the second run's record,
only the 1,402 violations of `receipt_never_lost` remain. The 8 that the output lists were read again from one producer after the second run, and had the same
block numbers. The other 1,394 were not read again.

All 600,000 transfers of `bench` got a receipt in time. The windows were at most 1.45 s for the loss of 30% of the hosts, and 17.5, 17.9 and 9.0 s for the partition.

### Recovery times

| After | 9bed4d4, 40 hosts, 4-core producers | d73de90, 64 hosts, 2-core producers |
|---|---|---|
| The partition: next final block | 2.5 and 1.9 s | 3.7 and 3.1 s |
| The partition: slow receipts | About 28 s; 311 and 150 timeouts | 11.4 and 8.6 s; no timeout |
| Power loss on every producer: next final block | 1.6 s | 1.8 and 1.9 s |
| Power loss on every node: next final block | 1.6 s | 4.6 s |

The networks differ, so this compares no commits. Of two figures for d73de90, the first is from the failed run. The 4.6 s is one sample, close to the fault scenarios' bound of 5 s.
On one machine, the cause of such a delay is now known: [slow first dials between hosts](transport.md#a-restart-of-every-node). That it explains the 74-machine figure
is an inference, because the hosts' logs were not read.

After the partition, over half of the backlog's receipts came in the last 2 to 3 s, although blocks were final for 4 to 5 s before that. `bench` waits up to 10.4 s before it
resends a transfer, and a producer cannot forward one that it refused during the halt, so the remaining delay may be the client's. No run tested that.

The replaced producer, listed at seconds 116 to 153, first answered at second 155 and was ready at 157.

`bucketchain_producer_relay_resent_shards_total`, summed over the producers, is weak evidence for the replacement of relays. It rose by 188 in the second after the power loss
on 19 hosts, but also by 114 at second 1, before any fault. In the failed run it rose by 125 at the power loss and by 149 at second 1.

### Review

A review by a non-author of both the nodes and the runs accepted the replacement run. It was slightly shorter (220 s against 300 s, and a minority outage of 15.7 s
against 18.0 s), and stricter in having both power losses under load.

In the failed run, the 33,648 unanswered receipt reads are exactly 24 attempts for each of the 1,402 transfers, all within the outage. All 58,261 answered reads returned a
settled receipt, and all 1,402 transfers are in the final chain. A lookup of those by ID was not shown. On loopback, after SIGKILL of every node, each of 8 producers
served all 15,000 receipts unchanged.

## Fourth check

One fix followed d73de90: first dials in ring order. The checker's code did not change. All seeds were chosen beforehand, and no run was repeated.

### Runs at 83f2b0f

| Run | Result |
|---|---|
| Script, seeds 2701, 2702, 3811 and 3812 | Passed |
| `--dir` with 8 producers and 128 hosts, seeds 4101 and 4102 | Both failed: `quorum_keeps_finality` had nothing to check. No other violation in 278,227 and 272,986 requests |
| Rehearsal of the start scripts on loopback: 68 nodes on 28 cores, 60 s, SIGKILL for power loss, no partition | Failed: `halt_refuses_new_transfers` had nothing to check, as no fault was meant for it. No other violation, and the audit passed |
| 29 machines, 68 nodes, seed 4201, 150 s | Passed, and so did the audit. The last fault ended at second 101. It used 2.5 core-hours |

### The failed runs with 128 hosts

The cause is in the checker. `pickProcesses` takes as many hosts as leave the pool's quorum of two thirds: 42 of 128, which leaves 688 of 1,024 checkers, or 67.2%.
`hasWorkingQuorum` counts a period only with the promised 70%. The script's 3 of 10 hosts leave exactly 70%, which hid the mismatch.

As a diagnosis, a copy of the checker with `workingStakePercent` at 67 read both saved records, and found 4 periods in each and no violation. The two verdicts stand.
A limit of 30% of the stake on `long_minority` would remove the mismatch; it was not built.

| Fault | `recovery_ms`, 4101 | 4102 | Repair to the next final block in ms, 4101 | 4102 |
|---|---|---|---|---|
| `minority/kill` | 2,467 | 1,583 | | |
| `minority/pause` | 1,939 | 1,855 | | |
| `minority/wipe` | 1,426 | 1,560 | | |
| `long_minority/kill` | 1,713 | 1,794 | | |
| `no_producer_quorum/pause` | 1,599 | 744 | 499 | 97 |
| `no_pool_quorum`, kill and pause | 2,365 | 1,192 | 723 | 37 |
| `halt/kill` | 2,508 | 1,567 | 396 | 346 |
| `producers_dark`, pause and kill | 2,174 | 2,336 | 473 | 613 |
| `all/kill` | 4,917 | 4,805 | 3,355 | 3,226 |
| `all/wipe` | 4,608 | 4,430 | 3,025 | 2,837 |
| `all/kill_in_turn` | 2,029 | 1,178 | | |

`recovery_ms` waits for two blocks. Both times count from the start of the last process.

### The restart of every node on 29 machines

The next block was final 3.1 s after the first process started, against 0.9 s in the rehearsal, which also had one core for three hosts. In the record, the hosts first
answered after 0.4 to 0.9 s, and all reported that they were waiting for answers to their recovery query until 2.0 s. Most had the answers by 3.0 s.

Ring order alone needs 0.2 s for 68 nodes, so something else took most of that wait. The host machines used up to 87% of their core during the run, so handshakes may have
waited for CPU time, or first dials may have failed and fallen back to the long window. The hosts' logs were not kept, and the old commit did not run on these machines.
So the run shows a recovery within 5 s, but not how much the fix gains on separate machines.

The power loss on 30% of the hosts and one producer gave block gaps of 2.7, 1.9, 1.4 and 1.3 s, and their restart 1.8 and 2.0 s.

## Review of a5aa00e, and the runs with 128 hosts

The reviewer, a model, wrote neither a5aa00e nor 83f2b0f.

### The checker: accepted

a5aa00e is at least as strict. It changes no check, limit or outage length, and appends its fault after the shuffle without a random draw. In both runs below, the first
11 faults had the kinds, order and nodes of the fourth check. The pause before the added fault takes one draw, so later rounds of a seed differ where the fault is added.
With 10 hosts nothing is added. The added fault stops 2 producers and 38 hosts, which leaves 70.3%, and `quorum_keeps_finality` checked 3 periods in each run.

### The node fix 83f2b0f: no fault found, but its test covers less

`TestLargeMeshStaggersOnlyDialsToHosts` keeps its assertions and limits. But it draws only first dials to hosts, which no longer use the window that retries use.

| Mutation | Before 83f2b0f | After |
|---|---|---|
| `dialWindowPerPeer` of 1 ms | That test fails | Every test of `internal/transport` passes |
| `peer-self` without the modulo, so that a node dials all lower indexes at once | | Every test of `internal/transport` passes |

The limit of 150 dials a second should also be asserted for a `failureCount` of 1, and for a `self` other than 0.

### Runs: both failed

Each seed ran once, alone, with the setup of the fourth check. The node binary was byte for byte that of the fourth check.

| Seed | Requests | Result |
|---|---|---|
| 4101 | 306,239 | Failed `no_stale_read_as_current`: producers 4 and 5 passed `/readyz` at 21,919 ms with number 11, which was final at 9,472 ms |
| 4102 | 308,962 | Failed `no_stale_read_as_current`: producer 3 passed `/readyz` at 27,746 ms with number 16, which was final at 15,413 ms |

The other 19 promises passed in both.

| Fault | `recovery_ms`, 4101 | 4102 | Repair to the next final block in ms, 4101 | 4102 |
|---|---|---|---|---|
| `minority/kill` | 2,894 | 1,646 | | |
| `minority/pause` | 2,189 | 1,959 | | |
| `minority/wipe` | 1,880 | 1,701 | | |
| `long_minority/kill`, 42 hosts | 2,263 | 1,784 | | |
| `long_minority/kill`, 38 hosts | 1,328 | 1,384 | | |
| `no_producer_quorum/pause` | 1,312 | 1,469 | 141 | 402 |
| `no_pool_quorum`, kill and pause | 2,486 | 1,004 | 777 | 26 |
| `halt/kill` | 2,996 | 1,601 | 1,068 | 386 |
| `producers_dark`, pause and kill | 1,536 | 1,813 | 15 | 516 |
| `all/kill` | 4,938 | 4,647 | 3,285 | 3,056 |
| `all/wipe` | 5,059 | 4,464 | 3,271 | 2,872 |
| `all/kill_in_turn` | 1,676 | 1,759 | | |

### The cause

All three violations followed `halt/kill`, long before the added fault, and the code at fault predates both commits. In both runs one more block became final just after the kill,
so the killed producers' disks lacked it. In the fourth check no block did. After the restart 12 s later:

1. The producer fetches that block. It is above the number on disk, so the rule of 2c33a38 in `DescribeDoubt` is satisfied.
2. `freshness.NewMonitor` pairs the disk's head with the start time, so the next block counts as fresh, whatever its age.
3. `recordNewHead` sets `lastFinalTime` to now, so `isStalled` is false for 5 s. The producers that had stayed up answered 503 meanwhile.

This is the finding of seed 5 under [Findings](#findings) again, with a disk that is one block behind. No answer had an old number, and the next block was final 472 and 98 ms later.

A separate devnet with 8 producers and 10 hosts showed it at the first attempt. One producer and one host were killed at number 6, and five more hosts after number 7. The first two
restarted 14 s later. The producer passed `/readyz` from 0.17 to 5.2 s after its start, while finality stayed halted. The host did not pass it.

The checker's message, "has had number 11 for over 10000 ms", is wrong: the producers had had the block for under 0.6 s. `hasJustLearned` exempts that case only if a poll saw the
lower number, and these producers caught up before their first poll. Widening that exemption would hide a real breach of "`/readyz` fails after 10 intervals without a block",
so the fix belongs in the node. Neither was changed.

## Check of b4d7ed9

The reviewer, a model, wrote neither the nodes nor the tests. The checker is that of a5aa00e. All seeds were chosen beforehand, and no run was repeated.

### Review: the fix works, and widens an older fault

| Changed test | Verdict |
|---|---|
| `TestLargeMeshStaggersOnlyDialsToHosts` | Stricter. Both mutations of the last review now fail it, and it passed 300 repetitions |
| `TestOnlyBlocksThatLagLocalTimeAreSuspectAndOnlyForATime` | The same steps and assertions. It no longer asserts that a node whose clock is ahead trusts its first blocks, which the fix gives up on purpose. A new case covers readiness after 3 s |
| `TestEmptyDiskSignsOnlyNumbersAboveThoseItMayHaveForgotten` | The same assertions on votes. Readiness now needs three more blocks, which is weaker, but the old expectation was the fault |

Both new tests fail with the old `freshness.go`. Two faults remain; neither was fixed, and neither showed in a run.

**1. Slow blocks keep nodes from becoming ready.** If each block is older than `maxLag` (2 s) on arrival and follows the last by more than `maxLag`, `isAfterSilence` restarts the
suspicion at every block, so it never ends. The table has the share of 60 s in which a node would pass `/readyz` in the network of `internal/producer`'s tests,
with 4 producers. The delay was raised after two blocks, and one producer and one host restarted 20 s later.

| One-way delay | Blocks in 60 s | Before: restarted nodes | Before: others | b4d7ed9: all |
|---|---|---|---|---|
| 200 and 250 ms | 42 and 34 | 100% | 100% | 100% |
| 300, 350 and 400 ms | 28, 24 and 22 | 100% | 0% | 0% |
| 500 ms | 12 | 81 to 100% | 20 to 40% | 0% |

So running nodes had the fault before. With b4d7ed9 a restart no longer clears it, and gaps of over 3 s no longer leave a ready period. In the monitor alone, a clock that is
ahead has the same effect at such gaps, although http-api.md says that 3 s of new blocks make that node ready. The doubt affects only the status, `/readyz` and the readiness metric,
so blocks still become final. But a load balancer that uses `/readyz` would remove every node.

**2. A slow catch-up during a halt still ends the doubt.** `isCatchingUp` allows `maxLag` of slack within the 3 s. In the monitor alone, 20 old blocks at 600 to 1,000 ms each ended
as current, and at 100 or 500 ms each did not. Such a node could pass `/readyz` until it reports a stall. This was not shown with whole nodes.

### Runs

| Run | Requests | Result |
|---|---|---|
| `--dir` with 8 producers and 128 hosts, seed 4101 | 298,123 | Passed; `no_stale_read_as_current` checked 78,561 |
| The same, seed 4102 | 298,323 | Passed; `no_stale_read_as_current` checked 76,123 |
| The separate devnet of the last review | | The producer had number 7 from 0.17 s after its start. It and the host answered 503 for all 9 s |
| Script, seeds 2701, 2702, 3811 and 3812 | 90,805, 89,295, 102,098 and 103,978 | Passed; `recovery_ms` was at most 2,258 |
| 29 machines, 68 nodes, seed 4201, 150 s | 217,116 | Passed, and so did the audit. The last fault ended at second 101. It used 2.5 core-hours |

**The two runs with 128 hosts did not repeat the trigger of the failure.** In `halt/kill`, no block became final between the kill and the restart: the producers came back with numbers 13
and 16, which were the latest. So the evidence for the fix is the separate devnet and the new tests. In seed 4102 the restarted producers did treat number 17 as late, and were ready at 18.

The review's tests ran at the lowest priority beside the end of seed 4102, the separate devnet and the script. Builds for the 29 machines ran beside the start of seed 4101.

| Fault | `recovery_ms`, 4101 | 4102 | Repair to the next final block in ms, 4101 | 4102 |
|---|---|---|---|---|
| `minority/kill` | 1,828 | 1,616 | | |
| `minority/pause` | 1,687 | 2,119 | | |
| `minority/wipe` | 1,618 | 1,656 | | |
| `long_minority/kill`, 42 hosts | 1,932 | 1,582 | | |
| `long_minority/kill`, 38 hosts | 1,476 | 1,241 | | |
| `no_producer_quorum/pause` | 1,551 | 380 | 103 | 62 |
| `no_pool_quorum`, kill and pause | 2,388 | 1,158 | 762 | 62 |
| `halt/kill` | 2,019 | 1,499 | 389 | 379 |
| `producers_dark`, pause and kill | 1,869 | 1,847 | 403 | 505 |
| `all/kill` | 4,885 | 4,651 | 2,846 | 3,105 |
| `all/wipe` | 5,126 | 3,886 | 3,435 | 2,276 |
| `all/kill_in_turn` | 1,161 | 1,788 | | |

### 29 machines

The layout, sizes and fault plan were those of the fourth check, with new keys. No promise had a violation.

| Promise | Checked | Promise | Checked |
|---|---|---|---|
| `every_quorum_signed` | 205 | `receipt_never_lost` | 27,899 |
| `invalid_bucket_never_final` | 774 | `no_double_payment` | 27,976 |
| `voided_height_has_fraud_proof` | 129 | `bad_transfer_never_executes` | 4,696 |
| `one_final_chain` | 132,811 | `refusals_are_true` | 3,378 |
| `final_never_reverts` | 28,010 | `balances_match_replay` | 11,244 |
| `no_double_vote` | 210,331 | `no_stale_read_as_current` | 43,715 |
| `listed_transfer_lands` | 9,429 | `errors_are_explicit` | 19,548 |
| `dark_producers_halt_finality` | 693 | `events_resume_in_order` | 87,291 |
| `halt_refuses_new_transfers` | 998 | `quorum_keeps_finality` | 6 |
| `saved_only_once_final` | 60,829 | `network_recovers` | 30,788 |

| Fault | Repair command to the next final block | Block gap | Block gap at 83f2b0f |
|---|---|---|---|
| The partition | 1.9 s | 13.9 s | 14.0 s |
| Power loss on every producer | 1.5 s | 15.1 s | 14.9 s |
| Power loss on every node | 3.5 s | 8.5 s | 8.4 s |

These times count from the start of the command, which takes up to 0.6 s, and the fourth check's from the start of the first process. So only the gaps compare.
After the power loss on every node, producer 0 was not ready at the first block, and was ready at the second, 5.1 s after the command.

## Check of 9cc2898

**Verdict: passed on one machine.** The reviewer, a model, wrote neither the nodes nor the tests. All seeds were chosen beforehand, and no run was repeated.
There was no run on several machines, so those results remain b4d7ed9's and d73de90's.

### Review: fault 1 of the last check is fixed, and fault 2 is slightly wider

`lagIncrease < -maxLag` is the old `isCatchingUp`. The only change is that a silence restarts the suspicion only if the lag grew by over `maxLag`.
The tests only gain two cases, and both fail with the old `freshness.go`. The last check's probe gave these counts of ready polls, out of 600, for a restarted
producer, a restarted host, another producer and another host:

| One-way delay | Blocks in 60 s | Old `freshness.go` | 9cc2898 |
|---|---|---|---|
| 200 and 250 ms | 42 and 34 | 600 each | 600 each |
| 300, 350 and 400 ms | 28, 24 and 22 | 0 each | 600 each |
| 500 ms | 12 | 0 each | Producers 600; hosts 483, with "no new final block for 5s" |

So the changelog's "Nodes also stay ready while every block takes over 2 s" holds only below the 5 s at which a stall is reported.

Fault 2 remains: a slow catch-up during a halt can count as current. The monitor alone got 20 old blocks at 15 intervals from 100 to 7,100 ms.
The table lists the intervals at which it counted some as current. The new cases are the cost of the fix, because they look like a slow chain and a clock
that is ahead. None was shown with whole nodes.

| Blocks built every | Old `freshness.go` | 9cc2898 |
|---|---|---|
| 1,000 ms | 600 to 1,500 ms | The same, and 3,000 ms |
| 2,500 ms | 1,500 ms | 1,500 to 4,000 ms |
| 5,000 ms | None | 3,000 to 7,000 ms |

### Runs

| Run | Requests | Result |
|---|---|---|
| `--dir` with 8 producers and 128 hosts, seed 4101 | 297,760 | Passed; `no_stale_read_as_current` checked 80,115 |
| The same, seed 4102 | 307,818 | Passed; `no_stale_read_as_current` checked 77,315 |
| The separate devnet of the last two checks | | The host had number 7 from 0.06 s after its start, and the producer from 0.17 s. Neither answered 200 in 9 s |
| Script, seeds 2701, 2702, 3811 and 3812 | 91,338, 90,147, 101,048 and 104,597 | Passed; `recovery_ms` was at most 2,253, 2,297, 2,127 and 2,013 |

In seed 4102's `halt/kill`, number 19 was first seen 52 ms after the kill began. The three restarted producers were not ready with it or with 20, and were ready at 21.
The review's tests ran at the lowest priority for 24 s beside seed 4101, and the analysis of the two records for 5 s beside the separate devnet.

| Fault | `recovery_ms`, 4101 | 4102 | Repair to the next final block in ms, 4101 | 4102 |
|---|---|---|---|---|
| `minority/kill` | 1,546 | 1,278 | | |
| `minority/pause` | 1,659 | 1,429 | | |
| `minority/wipe` | 1,200 | 1,829 | | |
| `long_minority/kill`, 42 hosts | 1,489 | 1,608 | | |
| `long_minority/kill`, 38 hosts | 1,334 | 1,560 | | |
| `no_producer_quorum/pause` | 1,627 | 1,132 | 536 | 105 |
| `no_pool_quorum`, kill and pause | 2,395 | 823 | 789 | 16 |
| `halt/kill` | 1,729 | 1,762 | 389 | 383 |
| `producers_dark`, pause and kill | 1,858 | 2,729 | 458 | 608 |
| `all/kill` | 4,414 | 5,083 | 2,827 | 3,532 |
| `all/wipe` | 4,456 | 4,247 | 2,844 | 2,565 |
| `all/kill_in_turn` | 1,181 | 1,660 | | |

## Results as published with 0.1.1

### One machine, commit 9cc2898

The script passed with seeds 2701, 2702, 3811 and 3812, each on 8 cores of a 32-core machine, with 90,000 to 105,000 requests over 79 to 83 blocks.

Two runs with `--dir`, seeds 4101 and 4102, used all 32 cores for 8 producers, 128 hosts, 1,024 checkers, 4 buckets and 10,000 accounts.
All 20 promises passed in both, with 297,760 and 307,818 requests.

| Fault | Start of the last process to the next final block | `recovery_ms`, which waits for two blocks |
|---|---|---|
| SIGKILL of every node at once, with or without a minority's data directories deleted | 2.6 to 3.5 s | 4.2 to 5.1 s |
| SIGKILL of 2 producers and 38 hosts (30%) for 12 intervals | No halt; the longest block gap was 1.3 s | 1.3 to 1.6 s |
| Every other fault | At most 0.8 s | At most 2.7 s |

A separate devnet with 8 producers and 10 hosts made a producer and a host miss the last block before a halt. They restarted after 14 s of the halt,
fetched the block, and failed `/readyz` for all of the 9 s in which they were polled.

No run above had consistently slow blocks. In the producer tests' simulated network, with 1 s intervals and one-way delays of 200 to 400 ms (42 to 22 blocks in 60 s),
the four polled nodes were ready at every poll. At 500 ms, blocks were 5 s apart and the hosts reported a stall at a fifth of the polls.

### 29 machines, commit b4d7ed9

One run used AMD EPYC virtual machines: 8 one-core producers, 20 one-core machines with 3 hosts each, and a two-core client, with 1,200 checkers, 6 buckets and
10,000 accounts. The network is tunnelled on the machines' own cores, and processors differ by up to a factor of 2. The median machine used 70% of its core.

```text
releasecheck --genesis genesis.json --endpoints URL,... --duration 150s --rate 200 --seed 4201 --record record.gob
```

All 20 promises passed, with 217,116 requests. `audit`, without a client history, found no violation in the chain's 166 blocks.

| Second | Fault | Repair to the next final block |
|---|---|---|
| 5 to 21 | Power loss on 18 hosts (30%) and on one producer | No halt; the longest block gap was 1.7 s |
| 29 to 41 | A partition with 4 producers and 30 hosts on each side | 1.9 s |
| 51 to 64 | Power loss on every producer | 1.5 s |
| 76 to 80 | Power loss on every node | 3.5 s |
| 91 to 101 | 2% loss of the packets that nodes send | No halt |

A repair counts from the command that ends the partition or starts the processes, which itself takes up to 0.6 s. The next block is timed by polling each
producer's status every 50 ms. The network differs from the one below, so the two tables do not compare the commits.

### 74 machines, commit d73de90

One run used 74 machines of the same kind: 8 two-core producers, 64 one-core hosts and 2 four-core clients, with 20,000 checkers,
100 buckets and 200,000 accounts.

```text
releasecheck --genesis genesis.json --endpoints URL,... --duration 220s --rate 200 --record record.gob
bucketchain bench --genesis genesis.json --endpoints URL,... --duration 220s --rate 2000 --reserved-accounts 2000 --history history.jsonl --json
```

All 20 promises passed, with 326,633 requests. Each of `bench`'s 440,000 transfers got its receipt within the 30 s timeout, the slowest
after 23.6 s. `audit` found no violation in the chain's 599 blocks.

| Second | Fault | Repair to the next final block | Receipt p99 of the 10 s windows |
|---|---|---|---|
| 6 to 22 | Power loss on 19 hosts (30%) and on one producer | No halt | 1.4 s in all three |
| 31 to 44 | A partition with 4 producers and 32 hosts on each side | 3.1 s | 16.9, 11.9 and 2.2 s |
| 51 to 90 | One host destroyed and replaced by an empty machine | No halt | From second 60: at most 1.3 s |
| 93 to 115 | 2% packet loss everywhere, and one producer's disk capped at 20 operations/s | No halt | 1.9, 2.0 and 1.8 s |
| 116 to 153 | One producer destroyed and replaced by an empty machine, which first answered at second 155 and was ready at 157 | No halt | From second 120: 1.3 s |
| 162 to 176 | Power loss on every producer | 1.9 s | 22.9 and 14.6 s |
| 188 to 193 | Power loss on every node | 4.6 s | 13.1, 10.2 and 1.3 s |

The 4.6 s preceded the faster first dials between hosts of commit 83f2b0f.
The windows are `bench`'s `window_p99_ms`. Each holds the transfers that were scheduled in it, so it includes the wait for a later repair.

**After the partition, receipts stay slow for about 9 s.** In `bench`'s history, the last of the 25,219 waiting transfers had its receipt 8.6 s after
the repair, and transfers scheduled from 8 s after it had a p99 of at most 1.4 s.
After the two power losses that halted finality, it took 9.2 and 7.5 s.

The replacement of silent relays was active.

At the same commit on one 32-core machine, with 16 hosts and the same load for 50 s, every producer ran `bucketchain-chaos node --behavior invalid-bucket`. 48 heights
were voided, each with a fraud proof, and neither tool found a violation. The longest block gap was 1.1 s. The three promises that need an outage were unchecked.

For 3 million accounts, building the replay's genesis state takes about 90 core-seconds and 0.8 GB.

### Summary of those runs

| Network | Machines | Hosts | Checkers | Buckets | Command | Seeds | Requests per run |
|---|---|---|---|---|---|---|---|
| Small | One, on 8 cores | 10 | 400 | 4 | `scripts/release-promises SEED` | 2701, 2702, 3811, 3812 | 90,000 to 105,000 |
| Large | One, on 32 cores | 128 | 1,024 | 4 | `releasecheck --dir D --seed SEED` | 4101, 4102 | 298,000 to 308,000 |
| Distributed | 28 of one core, and a client | 60 | 1,200 | 6 | `releasecheck --genesis G --endpoints URL,... --duration 150s --seed SEED` | 4201 | 217,000 |

Each has 8 producers and 10,000 accounts. The distributed network is tunnelled on the machines' own cores, of which the median used 70%.

| Fault that halts finality | Network | Repair to the next final block |
|---|---|---|
| SIGKILL of every node, with or without a minority's data directories deleted | Large | 2.6 to 3.5 s |
| Every other fault of a round | Large | At most 0.8 s |
| A partition with half of the nodes on each side | Distributed | 1.9 s |
| Power loss on every producer | Distributed | 1.5 s |
| Power loss on every node | Distributed | 3.5 s |

A repair counts from the start of the last process on the large network, and from the repairing command, which takes up to 0.6 s, on the distributed one.

| Fault that does not halt finality | Network | Longest block gap |
|---|---|---|
| SIGKILL of 2 producers and 30% of the hosts | Large | 1.3 s |
| Power loss on one producer and 30% of the hosts | Distributed | 1.7 s |

## Version 2, gateways and real wallets

The reviewer, a model, wrote none of the product's code. The docs gave six new promises: `child_waits_for_final_parent`, `subscription_misses_nothing`,
`gateway_keeps_every_block`, `order_paid_exactly_once`, `watch_resumes_exactly` and `statement_matches_chain`.

The wallets run as processes, so SIGKILL is a real crash and the checker still imports nothing of the product. `phone.mjs` gives the TypeScript client the
command line's flags and output, so one driver and one check serve both. Each wallet gets a new account, whose history needs no genesis balance.
A store is deleted only after its batch has ended, because the docs allow a double payment by two devices with open payments.

Outages counted block intervals, and with 100 ms blocks a pause of 1.2 s is invisible to polls with a 2 s timeout. They now last at least as long as with
1 s blocks. The stale time was 10 intervals, which at 100 ms is below the documented stall of 2 s. It is now twice the stall: 10 s as before, and 4 s at 100 ms.

| Run at 106e379 to f74d379 | Requests | Result |
|---|---|---|
| Script, 100 ms, seed 2 | 122,418 | Passed |
| Script, 1 s, seed 1 | 94,452 | Failed once in `halt_refuses_new_transfers`, by a mistake in the check |
| Script, version 1, seed 1 | 93,203 | Passed |
| 50 nodes on loopback with `--genesis`, beside `bench` at 300 transfers/s | 172,885 | Passed |
| Script, 1 s, seed 12, and 100 ms, seed 11 | 113,073 and 120,062 | Passed |
| Every producer with `invalid-bucket` and 3 of 10 hosts with `sign-anything`, 1 s | 33,316 | Passed, with 29 voided heights. The three promises that need an outage were unchecked |
| The same at 100 ms | 51,203 | 91 voided heights. Failed `no_double_vote` and `child_waits_for_final_parent`, for votes of the three dishonest hosts only |
| Every producer with `ignore-lists,rush` and 3 hosts with `late-lists`, 100 ms | 62,444 | Failed `no_double_vote`, for double lists of the three dishonest hosts only |

In the failed run a stalled gateway answered `pending` 0.2 s after the producers had begun to accept again. It passed on a true answer, and the promise is
about producers, so the check skips gateways. The saved record then passed.

### Compatibility with ec6c716

| Case | Result |
|---|---|
| A devnet of the old binary, killed under load and resumed by the new one | Every producer serves the same blocks, certificates and lists, and every host the same votes. `audit` with the old history and `releasecheck` pass. A new gateway fetches the whole history |
| An old key file, receipt, Go store and TypeScript storage, with final and open payments | They open. Each key keeps its transfer ID and pays once |
| The old wallets on new nodes | They work, but the old Go wallet ignores a gateway |
| The shell blocks of the old configuration, devnet, odds, operations, wallet, bench and audit pages | They run after three steps of the changelog: `--data-dir`, `--accept-revert-risk` and `--any-order` |

### Fault tests that changed since ec6c716

| Test | Change | Verdict |
|---|---|---|
| `relay`: `TestSilentRelaysAreReplacedBeforeAnyPull` | Removed with the acknowledgements. A mean of 70 ms replaced its 30 ms | Weaker. A new test restores 30 ms for hosts that have measured one block, where the block takes 23 ms. Without any sample it takes 445 ms, which a test bounds at 450 ms and only the product can change |
| `relay`: `TestWithheldBucketIsPulledAtBoundedRateUntilItAppears` | 3 pulls a second from producers, was 2 from anyone | Weaker. Restored for a block with a manifest. Without one a host does pull 3 times a second |
| `relay`: `TestTwoFaultyProducersAreCoveredByRedundancy` | Removed with the parity shards | Weaker, as the product is: two faulty producers now cause pulls. With a sample, a test bounds the block with their altered shards at 30 ms |
| Scenario `censor` | Read the deadline's block in place of the wallet's receipt | Weaker, and hid a fault that was fixed later. Restored |
| `sizing_test.go` | Removed with the old sizer, and later restored in `admission` | As strict but for two assertions, which follow the product: an idle network's first block has 60,000 transfers (was 100,000), and a flood after a pause starts with a backlog of at most half of the earlier capacity (was exactly half of the block limit) |
| `scripts/fault-scenarios` | Ran no scenario on version 1 | Weaker. The small scenarios run on it again. They and six Byzantine ones passed on it at a6e9400 |
| `producer`: `TestStoreBehindTheLogCatchesUpAndVotes` | 12 cases, with 5 s for readiness (was 4) | Restored: every case passes with 4 s |
| The shell blocks of the docs | The timeout is for each block, not for the page | Accepted: it guards against a hang and is no promise, and each block's status is now checked |
| `checker`: `TestIgnoredListHaltsFinalityUntilProducersComply` | A range of last numbers in place of one | As strict: the upper end is the promise, and version 2 fixes no lower one |
| `checker`: the list after a failed slot | 400 ms plus the due delay | As strict in version 1, where that delay is 0 |
| `producer`: the wiped producer's abstention, and the retry without its block | One more height for each block in flight; a restoring producer is not ready | As strict: the assertions are still exact |
| `freshness` | Moved to `health` | As strict: every case remains |
| Simulation: `single_seal`, `inclusion`, `fraud_proofs` | A share may leave with a logged precommit; a list may be resolved early; a discarded child needs no proof | They follow the protocol's rules, and the first two have planted bugs. Seed counts and progress limits are unchanged |
| Other scenarios | Durations keep their time with short blocks | Unchanged with 1 s blocks |

### Fuzzing

All 34 targets ran for 20 s on 4 cores each. Five were new: addresses and memos, signature hints, index files, stop statements and, not kept, records of `ordering.log`.
`FuzzDecodeSnapshotFile` failed by its own mistake, since it passed a limit on the number and then required a state. No decoder had a fault.

## Leaves and censors

The reviewer, a model, wrote none of the product's code. Three promises had no check: that a censored transfer executes, that lists continue while nodes
are down, and that each ready host votes. Without the last, up to 30% of the stake could be leaves that never verify a block.

The producers censor for the whole run, not as one fault, so every outage also meets censored wallets. They are then `bucketchain-chaos` and not the release binary, which is
why censorship is optional. A network without leaves keeps each seed's faults. No fault stops the mesh hosts together with only some producers, because a leaf whose
8 uplinks are all down answers polls, and the checks would count it as working.

Every run was on one machine. A short round omits `minority`, `no_producer_quorum` and `no_pool_quorum`.

| Product | Mesh hosts | Leaves | Run | Result |
|---|---|---|---|---|
| 9de4e4d | 3 | 7 | Censors, seed 1, `--rate 30`, only the leaf faults | Failed only by the two promises about halts being unchecked |
| 70f68f4 | 8 | 22 | Censors, seed 1 | Failed `ready_host_votes` by a mistake in the check: the record keeps a vote's first read, which may be a producer's. The saved record passed once votes were matched by checker |
| 3827d72 | 10 | 0 | Version 1 and depth 2 with seed 1, and 100 ms with seed 2 | Passed |
| 3827d72, 9a7139b, 7505521 | 8 | 22 | Censors, seed 1, short round | Passed in 140, 135 and 131 s, the first two at a load average above 100 |
| 9a7139b | 10 | 90 | Censors, one key a host, seed 3, `--rate 100`, short round without `halt` and `producers_dark` | Passed, with the two promises about halts unchecked |
| 9a7139b | 3 | 17 | Censors at 100 ms with seed 2, and version 1 with seed 4 | Passed |

On a separate devnet at 9a7139b, a leaf had 8 connections and one listening socket, its API. A second process with its keys exited, and the first stayed. With only its keys, the genesis hash
and three seeds it was ready in 2 s, and again when no seed answered. It refused the genesis under a wrong hash. No change of address was tried.

### Review of the router and the survey

No path to a wrong answer, an unsafe recovery or a panic was found. `FuzzDecode` seeds every registered message, and passed 3 million runs with the new ones.

| Finding | Shown by | State at 7505521 |
|---|---|---|
| A leaf that replayed producers' multicasts made its pinned host send 1,992 MiB | Test | Fixed |
| Six origins filled an honest uplink's verification queue | Test | Fixed for fewer than 128 origins |
| Replays muted an origin with an earlier clock, or displaced a message in flight | Tests | Fixed. Such an origin gets 5 messages a second on each link |
| A forwarding burst equals the send queue whose overflow closes a link | Reading | Open |
| Receipts never took the pinned host's path, and a chosen key could select a leaf's uplinks | Reading | Fixed |
| A result for an earlier nonce banned an honest coordinator | Reading | Fixed |
| Groups of one host cost quadratic time, and replayed queries used a coordinator's budget | Reading | Fixed |
| One host can keep every coordinator at one round a second | Reading | Open |

The hold of 314d142 is right: slot s closes at s + S, and the vote on s + S + P + 1 ends its window. The model has no time, so its results never depended on the hold.

`fallback-storm` entered CI at 3,000 phones a second in the commit that added it, after two passes at 5,000, so no failing test was changed.
At 5,000 it passed at 70f68f4 and 9a7139b, with 107 and 150 ms to spare.

## Runs at 06d664b

The product is that of aef0605. The three networks ran side by side on one machine, with every kind of fault. No run was repeated.

| Network | Seed | Faults | Requests | Promises | Result |
|---|---|---|---|---|---|
| Default | 7101 | 11 | 92,691 | 28 | Passed |
| 100 ms blocks | 7102 | 11 | 133,281 | 28 | Passed |
| 8 mesh hosts, 22 leaves, censors | 7103 | 15 | 159,400 | 29 | Passed |

No simulation seed with `-leaves` failed: 800 from 7100000 and 354 from 7110000 at depth 2, and 900 from 7120000 on version 1.
A planned run on every core, with and without leaves, did not start because another job held the lock for timed runs. So no fresh seed ran without leaves.

No scenario from before the leaves is weaker, and `fallback-storm` rose from 3,000 to 5,000 phones a second. The findings below come from reading.

| Change | Finding |
|---|---|
| `censor` with leaves, `pinned-host` | Left out of CI after they failed, and added by aef0605 with a product fix and the same limits. That commit also runs the scenarios with 228 processes one at a time, not two, which is a lighter load |
| Routed pulls | No defect found, but no regression test: `empty-disk` with leaves, which found the halt, is not in CI, and no test of `relay` has an overlay |
| Four paths | No defect found, and the pinned host's path remains. A leaf now sends its extra copy of a list proposal only to an uplink, so leaves no longer compare proposals directly |
| `maxEnvelopeQueueSize` | Closes the finding about forwarding bursts: envelopes fill at most 10 of the urgent queue's 32 MiB, and a full bulk queue closes no link. The drop has no test and no metric |

## Several devices, at a4c394e

`devices_pay_order_once` is new. A temporary build also added 8 accounts whose Go and TypeScript devices lose their stores under reservations, and 150 accounts
with three in-process Go senders each. Those call `Send`, `Start` and `SendBatch` without rounds, give a twelfth of the orders an expiry of 1 to 4 blocks, and
delay a third of their submissions by up to 5 s, also past their own end. At the end a new store pays every order. The runs shared 16 cores, at a load average of up to 200.

| Seed | Build | Shared orders | Paid twice | Result |
|---|---|---|---|---|
| 701 | Default | 154 | 0 | Passed |
| 702 | Temporary | 13,401 | 0 | **Failed** `receipt_never_lost` once |
| 703 | Control: `send-batch` sets `IsOnlyDevice` | 86 | 4 | Failed `devices_pay_order_once`, as expected |
| 704 | Temporary, 100 ms blocks | | | Stopped without a result. The overloaded chain made 4 blocks a second, so lost reservations outlasted the available time |

Seed 702 had 554 reservations and 31 gap fillers. Stores were lost 386 times with open payments in process, and 136 times by unfinished commands.
Ten control accounts with a false `IsOnlyDevice` paid 84 of 1,249 orders more than once.

**The failure.** A listed transfer executed in block 21, and its later lists left `skipped` entries in blocks 24, 25, 27 and 28. A wiped gateway, ready with `first_number` 25,
answered `GET /v1/transactions/{id}` with the `skipped` entry of block 25. That proof is valid and wallets keep such a payment open, but the protocol says that the receipt is the earlier entry.
`GetTransaction` lacks the test for missing blocks that `ExplainStaleTransfer` has. The check is stricter than its description, which covers only a node that has the block.

**`ErrNotExecuted` does not mean that the order is unpaid.** In seed 702, 1,197 transfers were reported `replaced` or `expired`. Another device paid 432 of their orders during the load,
66 of them before that report. A caller that then pays under a new key, as both client pages allow, pays twice.

### Tests that changed since 602b7f3

| Change | Less strict? |
|---|---|
| `TestBatchPaysOnceAcrossCrashesAndADamagedIndex` | Yes. Both crashes now precede the first payment: the account's nonce is 0 and 1 after them, against 0 and 832 with `IsOnlyDevice`. With six crashes it still pays each order once. The nonce check no longer bounds the count of reservations |
| Seven client tests with `IsOnlyDevice` | Their assertions stay, but they no longer test the default. Those that fill nonce gaps have no twin under a reservation |
| Simulation scripts | Slightly. The 300 seeds still check every promise, but need not reach five states, and no test notices if they stop mixing those with other faults. A script must reach its state in one of 4 seeds, and adds the requirement of progress after disk loss |
| `TestAuthorsProposeTheMoreOftenTheMoreIsNew` | No fault test. It bounds three rates on both sides. The escalation that it no longer requires was removed, so a list that does not complete gets 4 proposals a second, not 16 |
| Survey tests | No. Assertions are equal or exact, a replayed round gets 1 answer and not 3, and the rate limit moved to a flood test of the limiter |
| Batcher | No. One exact expectation changed with the behavior |

## Check of 0633281

**Verdict: passed on one machine.** The reviewer, a model, wrote none of the code. The seeds were chosen beforehand, no run failed and none was repeated.
The first four ran side by side, at a load average of up to 90 when sampled. Seed 702 overlapped their end, and the review's tests.

| Network | Seed | Faults | Blocks | Requests | Shared orders | Promises | Result |
|---|---|---|---|---|---|---|---|
| Default | 8641 | 11 | 88 | 97,200 | 104 | 29 | Passed |
| `BLOCK_INTERVAL=100ms` | 8642 | 11 | 649 | 136,734 | 98 | 29 | Passed |
| `PIPELINE_DEPTH=0` | 8643 | 11 | 84 | 111,814 | 180 | 29 | Passed |
| `HOSTS=8 LEAF_HOSTS=22 CHECKERS=120 CENSOR=1` | 8644 | 15 | 123 | 166,686 | 200 | 30 | Passed |
| Default | 702 | 11 | 85 | 99,381 | 211 | 29 | Passed |

Seed 702 repeats the faults of the failed run, but not its timing or the temporary build's extra load. So the regression test, not this run, is the evidence for a0025bb.
One `wallet watch` process exited with status 1 in each of seeds 8644 and 702. No check counts that as a violation, and the script deletes a passing run's record, so the cause is unknown.

### Review of the three fixes

The Go tests of these commits pass. The TypeScript changes were only read. A mutation below is a temporary `go test -overlay`.

| Commit | Fixes the finding? | Evidence |
|---|---|---|
| a0025bb | Yes. A producer or gateway with missing blocks answers `pruned` if the nonce is used and no other transfer is known to have used it | Its test fails with the old `query.go` |
| 0633281 | Yes. A retry keeps its key, and passes the same history search and scheduler as a first payment. No page, comment or hint still advises a new key for a dead payment | If `AllowRetry` does not override `IsNewKey`, three tests fail, one by a double payment. One fails if the other device's transfer is not stored |
| a698ec1 | Yes. The batch test has six crashes, not two, and fails unless one is among the payments. It bounds the reservations at 1 to 7. Both clients fill a gap under a reservation, the Go one also across a crash | Diff against the parent of 048d471 |

**The tests are as strict as before 048d471, with two qualifications.** The batch's last nonce is a range and not one value, since each process may sign a reservation.
The seven tests with `IsOnlyDevice` keep their assertions and that option, because they need several open payments without a reservation. The new tests cover gaps under the default.

Two gaps remain, neither a violation:

- The change of a0025bb to `waitForProducerTransaction`, which repeats the lookup when a skip ends a wait, has no regression test: the package's tests pass with the old `waiting.go`.
- A host serves `skipped` after 8 lookups have missed an earlier result. The proof is valid and wallets keep the payment open. `receipt_never_lost` applies its `skipped` rule only to producers and gateways.

### Promises, and what `releasecheck` does not check

| Source | Promise | Not checked by these runs |
|---|---|---|
| Brief | Two thirds of every committee sign; an invalid bucket is never final and gets a fraud proof | No bucket is invalid, so no height is voided. `voided_height_has_fraud_proof` counts blocks, and passes without a proof |
| Brief | One final chain that never reverts | Partitions, double seals and the clients' conflict alarm |
| Brief | No checker signs two roots, even after a restart | No checker is offered two headers. SIGKILL keeps unsynced writes, and no signing record is rolled back |
| Brief | A listed transfer lands within 4 blocks, or finality halts | The halt: no producer ignores a list. Full lists and full blocks |
| Brief | Without producers finality halts, and only a final transfer is saved | Lists without producers |
| Brief | 20,000 checkers, 100 buckets, 5,000 transfers/s, one block a second, relayed buckets, low capture odds | All of it: the runs have at most 400 checkers and 4 buckets on loopback, and no bound on latency or bandwidth |
| Guarantees | Safety with 30% dishonest stake; finality with 6 producers and 70% of the stake; lists with a pool quorum | Dishonest checkers, uplinks and withheld data |
| Guarantees | Overload is refused with bounded memory; damaged files give no false answer; a duplicated key stops; a successor reverts nothing | All of it |
| Clients | One key pays once, across crashes and devices | `AllowRetry`, `IsNewKey`, `IsOnlyDevice`, a store lost under a reservation, pruned history, and the guards on fees and addresses |
| Clients | Watches and statements miss nothing; a client accepts only verified answers | Endpoints that forge or omit, other than the censors' refusals |
| Gateways | An archive keeps every block, and subscriptions have no gap | Rebuilding blocks from hosts on demand, `--from-snapshot`, export and capacity |
| Leaf hosts | A leaf votes and lists like any host | Address changes, seeds and the limit of 8 connections |
| API and operations | Stable errors, readiness and resumable events | Retention, HTTP limits, fee order, HTTPS, CORS, metrics, alerts and operator commands |

### Results that these runs replace

| Mesh hosts | Leaves | Checkers | Chain | Censors | Omitted kinds of fault | Requests | Longest recovery, ms |
|---|---|---|---|---|---|---|---|
| 10 | 0 | 400 | 1 s | No | | 92,691 | 1,651 |
| 10 | 0 | 400 | 100 ms | No | | 133,281 | 1,091 |
| 10 | 0 | 400 | Version 1 | No | | 95,378 | 1,738 |
| 8 | 22 | 120 | 1 s | Yes | | 159,400 | 1,988 |
| 3 | 17 | 120 | 100 ms | Yes | | 202,944 | 2,428 |
| 3 | 17 | 120 | Version 1 | No | | 150,610 | 2,151 |
| 10 | 90 | 100 | 1 s | Yes | All but `long_minority`, `all`, `mesh_hosts` and `leaves`, so the two promises about halts are unchecked | 158,549 | 3,201 |

All precede the current timeouts for late producers and leaf links. Those with version 1, 17 leaves or 90 leaves also precede the current routing of leaves' pulls and of messages between hosts.

## Watch exits and retries

The checker, a model, wrote none of the clients, but made the fixes below.

### Why a watch exited with status 1

Seed 702 with its record kept repeated it: `waiting for the holder of .../chain.lock: context canceled`, 52 ms after the start. It was `releasecheck`'s own SIGINT.
The command treated a cancellation as success only after `client.Open`, whose role discovery waits up to 300 ms for silent nodes. No payment was missed.
Seed 8644 was not repeated. Its schedule also has early SIGINTs to Go watches, after 24 and 116 ms.

The code had one more exit that nodes could cause: a first watch with `--genesis-hash` failed if no endpoint served the genesis. It now retries.
So a wrong hash gives warnings and no exit, as a wrong `--genesis` file already did. Exiting when an endpoint serves another genesis would let that endpoint end a watch.

| 3,000 first watches on a silent endpoint, SIGINT within 40 ms | Status 0 | Status 1 | Ended by the signal, before its handler exists |
|---|---|---|---|
| 6bf598d | 0 | 2,050 | 950 |
| cb02325 | 2,113 | 0 | 887 |

`watchPayments` in TypeScript had neither defect: its two new tests pass on the old code. Its `open` throws the documented `unavailable`.

### Causing retries

| Option | Outcome |
|---|---|
| Rely on the faults | Seed 702 reported one dead transfer in the whole run |
| First attempt: `--expiry-blocks 1` for half of the killed processes | 3 processes a run reported one, none of them in TypeScript |
| A proxy that refuses submissions, with that expiry | Chosen. Each of the five clients retried in every run of cb02325 |

A promise that counts retries would depend on timing, so they are notes. The two promises about orders now require exactly one payment, not at most one.

### Finding: the TypeScript wallet did not notice that its nonce was used

In seed 9104, two processes of a device ended at their 30 s timeout as `queued` and `listed`, 11 and 21 s after other devices had paid the orders. No promise bounds that time.
The wallet took the first account proof of any age. Each `nonce_used` refusal puts a producer behind the checkers, and a checker has only the state at a transfer that it listed.
A test with such a checker gives the same `listed` after 30 s, and `replaced` in 0.5 s since 8486454. The record has no wallet requests, so that is the only evidence that this was the cause in the run.
The Go client reads that account from producers, at the latest block.

A delay of 16 s in seed 9102 may have the same cause. The first guess, a refusal that the wallet missed inside a batch answer, was wrong: a single transfer gets status 409.
After the fix, every process of 30 s or more overlapped two faults that halt finality.

### Runs

All ran on 8 cores of a shared machine, one at a time except 9101 and 9102. Leaves and censors is `HOSTS=8 LEAF_HOSTS=22 CHECKERS=120 CENSOR=1`.

| Code | Network | Seed | Blocks | Requests | Orders | Reported `expired` | Reported `replaced` | Watches with status 1 | Result |
|---|---|---|---|---|---|---|---|---|---|
| 6bf598d | Default | 702 | 92 | 99,224 | 1,747 | 0 | 1 | 1 | Passed |
| First attempt | Default | 9101 | 102 | 85,308 | 933 | 2 | 1 | 0 | Passed |
| First attempt | 100 ms | 9102 | 550 | 108,781 | 701 | 41 | 1 | 0 | Passed |
| Proxy, each device by itself | Default | 9103 | 85 | 92,936 | 1,253 | 21 | 7 | 0 | Passed |
| Proxy | 100 ms | 9104 | 701 | 140,789 | 1,345 | 20 | 0 | 0 | Passed |
| Both fixes | Leaves and censors, with the faults of `.ci/run` | 1 | 103 | 141,901 | 446 | 6 | 4 | 0 | Passed |
| Both fixes | `PIPELINE_DEPTH=0` | 1 | 89 | 93,210 | 1,582 | 17 | 5 | 0 | Passed |
| Both fixes | `PIPELINE_DEPTH=2` | 1 | 88 | 96,402 | 1,181 | 25 | 5 | 0 | Passed |
| Both fixes | 100 ms | 2 | 561 | 120,779 | 1,255 | 39 | 0 | 0 | Passed |
| cb02325 | Default | 9105 | 79 | 107,429 | 1,211 | 26 | 2 | 0 | Passed |
| cb02325 | 100 ms | 9106 | 594 | 118,466 | 1,837 | 24 | 3 | 0 | Passed |
| cb02325 | Default | 9108 | 85 | 111,184 | 1,102 | 31 | 0 | 0 | Passed |
| cb02325 | 100 ms | 9107 | 600 | 116,220 | 1,576 | 37 | 1 | 0 | Passed |
| cb02325, mutated | Default | 702 | 89 | 100,101 | 1,915 | 21 | 1 | 1 | Failed, as intended |
| cb02325 | `PIPELINE_DEPTH=0` | 9109 | 89 | 94,492 | 1,449 | 27 | 1 | 0 | Passed |
| cb02325 | Leaves and censors | 9110 | 129 | 152,572 | 1,741 | 27 | 3 | 0 | Passed |

The mutation restored the old `wallet watch`, and made the Go client's `AllowRetry` skip the history search. `order_paid_exactly_once` had 96 violations,
`devices_pay_order_once` 27 and `watch_resumes_exactly` 1.

## Independent check of 0ef89a9

The checker, a model, wrote none of the code and changed none.

### Runs of 0ef89a9

The seeds were fixed in advance, and each ran once. Seeds 47311 to 47314 ran concurrently on 32 cores, and then the other four.
The mutation tests below ran beside them, and the load average reached 108.

| Network | Seed | Faults | Blocks | Requests | Longest recovery, ms | Statements with status 1 | Result |
|---|---|---|---|---|---|---|---|
| 1 s | 47311 | 11 | 84 | 111,135 | 2,349 | 7 | Passed |
| 1 s | 47316 | 11 | 83 | 107,623 | 1,960 | 8 | Passed |
| 100 ms | 47312 | 11 | 589 | 116,041 | 1,289 | 8 | Passed |
| 100 ms | 47315 | 11 | 604 | 117,240 | 1,350 | 5 | Passed |
| Version 1 | 47313 | 11 | 81 | 109,169 | 1,948 | 10 | Passed |
| Version 1 | 47318 | 11 | 88 | 96,370 | 1,832 | 2 | Passed |
| Leaves and censors | 47314 | 15 | 125 | 159,217 | 2,828 | 7 | Passed |
| Leaves and censors | 47317 | 15 | 111 | 154,254 | 2,660 | 5 | Passed |

Each of the five clients retried a dead transfer in every run. The causes of the failed statements were not read, because a run that passes deletes its record.
With 1 s blocks and no leaves, `quorum_keeps_finality` and `quorum_keeps_lists` rest on only 2 or 3 periods a run.

### Coverage of the promises

| Promise | Checks | Not exercised by these runs |
|---|---|---|
| Two thirds of every committee sign; an invalid bucket is never final and gets a fraud proof | `every_quorum_signed`, `invalid_bucket_never_final`, `voided_height_has_fraud_proof` | An invalid bucket, so the last check passes without a proof |
| One final chain that never reverts | `one_final_chain`, `final_never_reverts`, `child_waits_for_final_parent` | Partitions, double seals and the conflict alarm |
| No checker signs two roots | `no_double_vote` | Two headers at one height, power loss and rolled-back records |
| A listed transfer lands within 4 blocks, or finality halts | `listed_transfer_lands`, `censored_transfer_executes` | Producers that ignore a list; full blocks |
| Without producers finality halts, and only a final transfer is saved | `dark_producers_halt_finality`, `halt_refuses_new_transfers`, `saved_only_once_final`, `receipt_never_lost` | Lists without producers |
| Quorums keep finality and lists | `quorum_keeps_finality`, `quorum_keeps_lists`, `ready_host_votes`, `network_recovers` | Dishonest checkers and uplinks; withheld data |
| One key pays once, across crashes, devices and retries | `order_paid_exactly_once`, `devices_pay_order_once`, `no_double_payment` | A retry after `failed`, `IsNewKey`, `IsOnlyDevice`, a store lost under a reservation, and pruned history |
| Balances are proved, and watches and statements miss nothing | `balances_match_replay`, `no_stale_read_as_current`, `watch_resumes_exactly`, `statement_matches_chain` | Endpoints that forge or omit |
| Merchant verification, fee and address guards, key files, damaged stores and successors | None | All |
| 20,000 checkers, 100 buckets, 5,000 transfers/s, latency, bandwidth, capture odds and overload | None | All |

### Changed tests

Each mutation was applied with `go test -overlay`, to 98e37e5 (before) and 0ef89a9 (after).

| Commit | Mutation | Before | After |
|---|---|---|---|
| 7ddf737, 6a35831 | `openJournal` drops the locations of index records | Caught | Caught |
| | A damaged index record is an error | Caught | Caught |
| | Open payments are not resumed | Caught | Caught |
| | `appendSegment` ignores a failed write | Caught | Caught |
| 4ca9d98 | Refused transfers bypass the resend queue | Caught | Caught |
| | A resend holds 1 transfer | Caught | Caught |
| | A resend holds at most 20 transfers | Missed | Missed |
| | No delay after a refusal | Missed | Caught |
| de81fc4, only the tests of the changed fixtures | The assigned producer's manifest replaces no other | Caught | Caught |
| | An invalid shard is always rejected | Caught | Caught |
| | An invalid shard is always held | Missed | Missed |
| | The forwarding quota is doubled | Caught | Caught |
| 5b93338 | Layout 1 is never converted | Caught | Caught |
| | A plain transfer list is decoded as a bucket with a proof | Caught | Caught |
| | Every open runs the conversion of layout 1 | Caught | **Missed** |
| | The conversion does not store `metadata.Layout` | Caught | **Missed** |
| | A layout above `layoutVersion` is accepted | Missed | Missed |
| 2056add | An order may have no payment | Not applicable | Caught |
| | A later process without `--allow-retry` may pay a dead order | Not applicable | Caught |
| | A transfer that was reported dead may execute | Not run | Caught |

- **5b93338 lost coverage.** The deleted `TestLayout2StoreAboveItsRetentionDoesNotBecomeAnArchive` was the package's only test that a converted store
  does not become an archive when its retention is lowered. The product is correct: a test that opens layout 1, lowers the retention and opens it again
  passes, and fails under both mutations. The released ec6c716 has no `metadata.Layout`, so merging layouts 2 and 3 affects no released store.
- 7ddf737 has 7 crashes in place of 6, with the same limit of 7 reservations. 6a35831 caches a test node's proofs and changes no assertion.
- 4ca9d98 bounds the requests at 216 on a simulated clock. The run over sockets no longer bounds them, so no bound in these two tests covers receipt polls.
- de81fc4 sets `assignedProducer` in the fixture to keep producer 1 assigned, and changes no assertion.
- 2056add is stricter: exactly one payment, a `final` report and a successful last batch. Its one relaxation, a later retry that pays a dead order, is the documented behavior.
  It does not require that the retry's batch held that order.
- `-p=8` in f5acf17 changes no package list, assertion or timeout. The tests get less contention. The variable also hides any `GOFLAGS` of `go env -w` in that stage.

Both findings are fixed: `TestConvertedStoreAboveItsRetentionDoesNotBecomeAnArchive` restores the coverage that 5b93338 lost, and `.ci/run` keeps the flags of `go env`.

## Recovery times on one machine

These networks kept every promise, on loopback of one shared 32-core AMD EPYC virtual machine.
Recovery is the time from the end of a fault, including SIGKILL of every node, until two more blocks are final.

| Mesh hosts | Leaves | Checkers | Chain | Censors | Seed | Requests | Longest recovery, ms |
|---|---|---|---|---|---|---|---|
| 10 | 0 | 400 | 1 s | No | 47311 | 111,135 | 2,349 |
| 10 | 0 | 400 | 1 s | No | 47316 | 107,623 | 1,960 |
| 10 | 0 | 400 | 100 ms | No | 47312 | 116,041 | 1,289 |
| 10 | 0 | 400 | 100 ms | No | 47315 | 117,240 | 1,350 |
| 10 | 0 | 400 | Version 1 | No | 47313 | 109,169 | 1,948 |
| 10 | 0 | 400 | Version 1 | No | 47318 | 96,370 | 1,832 |
| 8 | 22 | 120 | 1 s | Yes | 47314 | 159,217 | 2,828 |
| 8 | 22 | 120 | 1 s | Yes | 47317 | 154,254 | 2,660 |

Each row is one run of `scripts/release-promises SEED` with every kind of fault that its network allows. They ran four at a time on all cores, beside unit tests.

With `CHAOS=1`, these runs keep every promise and void four heights each. Each had 4 of the cores, which it shared with builds and tests.

| Chain | Seed | Requests | Longest recovery, ms |
|---|---|---|---|
| 1 s | 1 | 153,809 | 5,331 |
| 1 s | 3 | 138,107 | 7,769 |
| 100 ms | 4 | 179,831 | 4,192 |
