# Inclusion lists

## Problem

A censored wallet needs a promise that binds the producers, within 3 s, from a path that no producer is on. It then
needs its receipt, although the producers may refuse reads too.

## Why two quorums

One checker's signature binds nobody: the signer may be cut off, or may sign many lists. If an acknowledgement were
binding, an author that sends two lists could leave hosts with demands that no bounded list set satisfies. So a pool
quorum of acknowledgements first makes a proposal unique, and a pool quorum of confirmations then makes it binding.
A host confirms only until it votes on a+2, and stores the list before it signs. `internal/signer` enforces both.

## The hold applies while lists are in demand

Producers that rush blocks would pass a+2 before any list is confirmed, so a host holds that vote until 1.5 block
intervals after it learned that a was final.

At a steady pace the hold never delays a block, at 1 s or at 100 ms
(`TestHonestPaceNeverWaitsForTheHoldWhileListsAreInUse`). The wrong guess was that honest blocks never wait at all.
After a stall a+1 is built at once, so a+2 comes half an interval early. A host that learns a certificate late also
starts its timer late.

| Hold | Wait of honest blocks after a 3 s partition, with no list in use | Test |
|---|---|---|
| Unconditional (`always_hold`) | 1.94 s in total, at a 1 s interval | `TestAlwaysHoldDelaysHonestBlocksAfterAStall` |
| While lists are in demand (default) | 0 (the test has a 2 s partition and a 100 ms interval) | `TestUnusedListsCostNoMessageAndNoHold` |

A host with an unlisted transfer broadcasts a `ListDemand` before it forwards. That message, a forward or a proposal
enables the hold for 30 s. Hosts always note when they learned each number, so an enabled hold is as long as the
unconditional one.

- Safety is unchanged. The argument that a listed transfer lands uses the cutoff and the list set rule, and no timing.
- Liveness loses at most the first attempt: a demand takes one message delay, and a proposal two. Producers carry neither.
- A dishonest host can keep the hold enabled, which gives the unconditional rule.

While lists are in use, honest blocks do wait after a stall, as in the first row.

The header is recorded only after the hold, because recording it also passes the cutoff.

## Reaching an author

| Choice | Reason |
|---|---|
| Three authors per attempt, retried after 0.6 intervals (150 to 600 ms) | With 30% of stake faulty an attempt fails with probability 2.7% |
| The choice follows the transfer's ID | A wallet that asks three hosts would use up to nine of the 16 authors if each host chose at random |
| A retry also goes to the next anchor's authors | Under a flood every author proposes within milliseconds of a new anchor. A host from which producers withhold certificates would always be too late |
| Separate quotas for funded and unfunded transfers at each author | Junk from the same host must not use up the room first |
| About 16 confirmers pass a list to the producers | 1,000 copies of 16 full lists would be 150 MB per producer. Any other confirmer sends it when a list set lacks it |

During a halt the anchor stays fixed, so lists are issued until its 16 authors have each proposed. Further transfers
wait at the next anchor's authors.

Time from submission to the list, on simulated time with 10 hosts and 1 to 3 ms links, one seed
(`go test ./internal/checker -v -run 'CensoredTransfer|Flood'`):

| Condition | Time |
|---|---|
| Honest pace, or rushed blocks with withheld certificates, a host cut off from producers, or 30% of stake ignoring lists | 31 to 57 ms |
| Rushed blocks, 80 ms round trip | 288 ms |
| Every list full of junk, with a proof of funds | 1,251 ms |

With real processes (`bucketchain-chaos run censor`, on a shared machine with a load average above 200) the slowest
wallet had its list 2.9 s after sending, of which the client spends 1.5 s waiting for the producers.

## When a wallet turns to checkers

On 300 one-core machines (290 hosts, 20,000 checkers, 5,000 transfers a second, blocks rushed at 307 ms)
`bucketchain-chaos run censor` failed: the slowest wallet had its list after 3,194 ms, and the limit is 3,000 ms. A wallet
whose transfer the producers claim is pending waited 1.5 s, although they had all just refused the read of its account.

| Option | Outcome |
|---|---|
| Skip the wait if every producer refuses the account read | Chosen. Honest producers answer that read, so honest traffic requests no more lists. In the Go client a timeout or an older block does not count |
| Send the first attempt also to the next anchor's authors once the anchor is 0.75 intervals old | Chosen. When the attempt under the old anchor fails, the list takes 246 ms instead of 718 ms on simulated time (`TestFirstAttemptReachesTheNextAnchorOnlyIfTheCurrentOneIsOld`). It costs up to three more proposals |
| A shorter wait for every transfer | Rejected: the median receipt took 1,165 ms in that run, so honest traffic would request lists |

A sweep of submission times under rushed blocks, with 10 hosts and 60 ms links, gave at most 410 ms with and without the
second change. It matters only if the two quorums are slower than a block, and it is not proven that this happened in the
failed run. The effect of both changes on separate machines was not measured when they were made.

A censor that serves reads and claims that the transfer is pending still costs the wallet the 1.5 s.

The TypeScript wallet waited 5 intervals. It now has the same default as the Go client, and skips it after any failed
account read.

## Receipts without producers

The wallet's host must find the bucket that holds the transfer. That is often not in a+4, because honest producers
execute a listed transfer at once and a+4 then only skips it.

| Option | Outcome |
|---|---|
| Fetch the first buckets of a+4 from their committees | Finds only the skipped entry |
| Ask which bucket holds the ID, then fetch it | Two round trips, and 60 KB per bucket |
| Ask for proofs by ID; a host that verified the bucket derives them | Chosen: one round trip, about 2 KB per transfer plus a certificate |

A lookup asks random hosts with three checkers per bucket in total. Each host keeps 4 bytes per verified transaction
and scans them on demand, so the index costs almost nothing while unused. The account proof is the bucket's multiproof,
re-executed and cut down to one key, so it exists only while the whole bucket is in memory; the entry in a+4 always
supplies a recent one.

A skipped result is served at once if the account proof shows the nonce unused. Otherwise it is withheld for eight
lookups, which miss an earlier execution with probability 4e-8 at 30% faulty stake.

## Requests that outlive a stall

Wallets of version 0.1 ask hosts for a list 1.5 s after they send, even during a halt. Afterwards a producer gives them the receipt and they
disconnect, but each host held up to 4,096 of their transfers for two minutes, and listed and proved them all.

The wrong guess was that verifying the lists costs most. In a profile of a host the largest item was answering receipt queries.

| Option | Outcome |
|---|---|
| Drop transfers that the host's own buckets show as final | Not built. A host with 20 checkers sees 18% of the buckets, and a wallet whose producers hide an executed transfer's receipt needs a list before it asks for one |
| Refuse requests during and after a halt | Not built. Lists during a halt are a promise, and a refused wallet asks the next host at once |
| Expire every transfer after a few seconds | Not built. One phone that goes offline would lose its list on an idle network |
| Drop transfers that no client has read for 2 to 3 s, only while they exceed the host's share of one anchor's lists | Chosen. It needs no knowledge of the chain. Junk cannot trigger it for funded transfers |
| Pause for twice a receipt query's duration, in place of 5 ms | Chosen. It caps proofs at a third of a core, and makes a full queue of queries up to three times slower |

`bucketchain-chaos run fallback-storm`, one run each, on 16 cores of a shared AMD EPYC machine, with consecutive 8 s CPU profiles of one host that was not paused:

| CPU time of that host | Before | Both changes |
|---|---|---|
| Whole run (144 and 136 s) | 51.4 s | 24.7 s |
| Receipt proofs | 13.4 s | 1.8 s |
| Bucket verification | 7.9 s | 8.5 s |
| Busiest profile, share of a core | 86% | 42% |

Both runs failed the scenario's latency checks. Its generator had too few descriptors and sent a median of 5 and 11 s late, so the hosts got less than the
intended load, and less in the second run. The two changes were not measured apart on processes. On simulated time, where work is free and the pause has no effect,
the first alone makes `TestListsStopSoonAfterAHaltExceptForClientsThatStillWait` pass: no list is proposed later than 4 s after a 10 s halt.

## The fallback storm

`fallback-storm` was rewritten, with 4 producers, 10 one-core hosts and 5,000 phones a second. The changes above had not ended the collapse.
Each row adds to the previous one, and is one run of the 10 s halt with released phones. The 32 virtual cores were shared with builds and tests,
which the healthy p99 reflects, so neighboring rows differ by more than their change.

| Change | Healthy p99, ms | p99 from 8 to 13 s after the repair, ms | Observation |
|---|---|---|---|
| None | 1,280 | 13,173 | One block a second, with 2.2 s of transfers pending. A host held its votes for 0.7 s of each second |
| The hold starts at n - P - 1. Passes over a large table are rarer | 1,370 | no receipt | Hosts got 0.6 cores. Buckets were 7% of their time and HTTP handlers 34%; a block took 3 to 5 s |
| Yield before each connection and list request | 1,425 | 10,551 | One block a second again. Buckets 21%, list checks 25%, receipt proofs 11% |
| Forwards, proposals and arriving queries wait for verification. A draft verifies 128 candidates of a class, not 4,096. Half of the authors for few transfers | 1,311 | 1,712 | Full lists of final transfers added up to 2,000 entries to a block |
| A busy host postpones the transfers that it has verified in a block | 1,401 | 6,791 | Every second block was late. Receipt proofs took 0.8 s beside 1.1 s of buckets |
| Each receipt query starts only after verification | 1,317 | 1,276 | Below 1,500 ms from 5 s after the repair |

The fifth change has a simulated test, but no run shows a gain from it alone. At 3,000 phones a second the first row gave 8,438 ms and the last 1,186 ms.
Two complete runs at 5,000 then passed, with 125 and 64 ms to spare after current phones' 30 s halt. The phones that a halt refused enlarge the blocks
for about 12 s, because the generator resumes them only as connections become free. That margin is too small for CI, which runs 3,000 a second.

**The hold.** The wrong guess was that only CPU time mattered. With two blocks in flight, a late block n is built when n - 2 becomes final, which also
started its hold. So it took at least 1.5 s, the lag shrank by at most 0.5 s in two blocks, and released wallets kept the hold enabled.
The vote that ends slot s's window is on s + S + P + 1, and the slot closes at s + S. Starting the hold there keeps the 1.5 s for the slot's last proposal.
Rushing producers now reach 2 blocks a second, not 1.33. `TestListDelaysAtScale` with 1 s blocks and rushing gave a list p99 of 935 and 940 ms before, and 945 and 985 ms after.
Delaying the producers' next block instead was not built: it would give up the overlap of two blocks under load.

**Votes first.** Go has no priorities, and a preempted verification goes behind every runnable request. Refusing requests at a fixed rate was not built: it would let less
junk lock out a funded wallet, and a released wallet answers a refusal with a request to the next host. The price of yielding is that a saturated host leaves connections in the
kernel's queue. In the third row's run, a new connection got no metrics for 20 s, and in the last rows' for up to 6 s. A step of a list waits up to 300 ms.

**Fewer lists.** For 10 transfers a second all 16 authors proposed, since each repeats what is not confirmed yet. In `list-load` that took 0.19 cores of each of 70 hosts, and the
other receipts' p99 rose by 51 ms, against a limit of 40. With every second author and votes first it took 0.13 cores and rose by 27 ms; the list's p99 was 542 ms in both runs.
With all changes, on a quieter machine, it rose by 11 ms.

| Option | Outcome |
|---|---|
| An author skips its turn after another's recent proposal | Not built. Dishonest authors could silence the others |
| Forward to every fourth author | Not built. With 30% of them silent, the p99 would rise by about 700 ms |
| Forward to every second author for 750 ms | Chosen then, and replaced by the pacing below |

**Pacing.** That escalation was positive feedback: once a list took over 750 ms, all 16 authors a second repeated it. `censor` with 200 leaves, beside
`invalid-bucket` on the same 32 cores, took 3,028, 7,305 and 8,305 ms to a list against a limit of 3,000, with every core busy for a minute. The wrong guess was
that the envelopes' signatures were the cost. They were 7% of a leaf's profile, and the lists' BLS operations half. By the profile's times, each leaf verified about 190 proposals
in 22 s for 15 wallets, of which about 35 were confirmed.

Now every author gets the forwards, and its turns are 62, 125 or 250 ms apart as much, some or none of its draft is in no known proposal. Silent authors cost what they did,
and one that proposes and stalls can only impose the 250 ms. During a halt all 16 get a turn within 4 s. The same pair of scenarios then took 1,089 ms, and left a quarter or more of the cores idle most of the time.
`TestListDelaysAtScale -packet-cost 100us` at depth 2 gave a list p99 of 1,015 to 1,405 ms before and 1,075 to 1,420 ms after.
A bound on the lists in flight was not built: 30% of the authors could keep it filled.

**Four lists a second, tried and reverted.** A host in `list-load` spends 37% of its CPU time on pairing checks and 10% on signing. On half of a busy machine the other wallets' p99 rose
by 49 and 53 ms, against the limit of 40, and `pinned-host` took 3,166 ms to a list. Without the 125 ms spacing, one run each gave -6 and 1,286 ms. **Wrong guess:** that this was the change's
gain. The machine's other load differed. Three alternating runs on a quiet machine, p99 in ms:

| `list-load` | Measurement | 8 a second | 4 a second |
|---|---|---|---|
| 1 s blocks, 32 cores | Rise of the others' receipts | 2, 2, 4 | 6, 5, 2 |
| | Request to list | 503, 505, 507 | 614, 626, 622 |
| 100 ms blocks, 32 cores, with other changes | Rise of the others' receipts | 6, 10, 5 | 14, 15, 12 |
| 100 ms blocks, 16 cores, where all runs fail | Rise of the others' receipts | 112, 63, 52 | 51, 138, 56 |
| | Request to list | 757, 687, 670 | 889, 984, 884 |

`TestListDelaysAtScale` went from 1,075–1,345 to 1,395–1,625. So the count of lists is not what delays blocks on a machine that is short of cores. At both rates most
blocks probably have a list set, for which all 8 producers ask every host, and producers whose sets differ cause a second vote. That was not measured.

**Deferred requests** expired only when a number became final or a list became due. During a halt, an author's full quota thus made a host drop its later requests without fetching
their lists (`TestDeferredRequestsExpireDuringAHalt`). They now expire on each tick. No run of `list-flood` depended on it.

**A gateway's outage.** With the only gateway down for 5 s, 500 current phones a second sent each host 493 requests a second. The p99 was 301 ms in the fourth second after the
restart, and then 87 ms, against a healthy 85 ms (`gateway-outage`).

## Limits

- The index is in memory and covers minutes. A transfer that executed before that gets a skipped receipt with an account
  proof that shows its nonce used.
- A proof of funds may be old, so an emptied account keeps its priority. It still gets only one sender's share.
- Hosts answer receipt queries one at a time in arrival order. Hundreds of hosts that query without pause delay a receipt by seconds.

## The authors' pace

Authors act in round-robin order: about 16 a second if over L / 2 of their transfers are in no proposal that they know, 8 if any is, and otherwise 4.
The last two rates fall to 2 while they know 2 and 1 uncertified proposals, respectively. [Later rules](list-cost.md#rules) add a grace period, and slow the turns of a large or slow pool. In version 1 it is always 16.

For the alarm about a missed deadline, a host that lacks the certificates of those numbers asks its peers for them, for up to 16 s after it has learned that the deadline is final.

## When the hold applies

A host holds its votes for 30 s plus 4 block intervals after it sees a demand, a forward or a proposal. A host with an unlisted transfer broadcasts a demand after 2 s without a certified list.
