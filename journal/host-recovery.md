# Host recovery

## Problem

A host must never sign two headers at one height, or vote against a list that it confirmed. After a start its disk may
be current, old or empty, and it cannot tell old from current. The whole network must still be able to restart at once.

## The signing record

The record only ever gains restrictions, so one `merge` applies a change, replays the log and imports an export. An import
therefore cannot lower a record. Where two records conflict, the result signs neither side. The record holds the whole
sealed header, so that a producer that lost its log can learn it from hosts after a power loss everywhere.

| Option for a damaged record | Outcome |
|---|---|
| Refuse to start | The guard itself blocks the restart |
| Use the readable prefix | That is an old disk, which gets the weaker guarantee |
| Rename it and recover as if it were lost | Chosen, unless its [second copy](bugs/damaged-signing-records.md) repairs it |

## The normal path

1. A pool quorum of hosts that are not recovering answers a fresh nonce with the highest height H that they signed. An
   answer counts only once verified certificates reach H-1. A signature at height k needed a pool quorum's at k-1, and
   the two quorums share an honest host, so anything forgotten is at H+1 or below.
2. The host waits for a final block at H+1 or above, with number n, and then for n+2. It signs only above that, and only
   for anchors above n, so a forgotten confirmation cannot matter.

This takes about four blocks, and is the only path for a host without a record. The host counts as recovering until the
end, and creates its record only then. So a second restart in between needs no stored state, and a host with a record can
still leave by the stall path. Otherwise a rolling restart that does not wait for readiness could leave too much stake
waiting for blocks that need it.

## The stall path

A host with a record trusts it when finality has stalled and a pool quorum, itself included, has answered. Up to the
highest answered height plus one, it then signs a header only if it is the recorded one, or if neither the host nor a
pool quorum of the answers knows another header at that height.

An old disk may also lack confirmations, which needs no double seal to do harm. So answers name the lists that their
sender enforces, and the trusting host enforces those too, and signs for no anchor that is already final. [Late answers](bugs/old-disks-lose-a-list.md) count too.

| Test for a stall | Time until a fresh 4-host `devnet` reports ready, on a shared machine |
|---|---|
| Only a timer of two block intervals | Not measured: at least 2 s by construction |
| Also at once if the answers show that recovering hosts leave no pool quorum | 4.2 s in one run: a host that started 15 ms late found its peers already trusting, and took the normal path |
| Also counting peers that have trusted and seen no final block since (chosen) | 1.2 to 1.3 s in four runs |

The shortcuts give an attacker nothing: abusing trust needs two seals, and a quorum that can make those can also stall
finality for the length of the timer.

Step 1 counts as stalled too, after about 4 s without its quorum. The simulation found the need
([simulation.md](simulation.md)): dishonest stake that votes but withholds its answers keeps finality going, so a restarted
host stayed recovering for good, and without it no inclusion list reached a quorum. This gives an attacker nothing either.

## Surveys

With leaves, a message between two hosts takes about 24 link messages. If 20,000 hosts restart and each asks each, that is 800 million
routed messages. [protocol.md](../docs/protocol.md#surveys) has the rules that replace them.

| Option | Outcome |
|---|---|
| Ask only the uplinks, or a sample | No quorum intersection, so the bound H+1 is lost |
| Use a recent certificate as the answer | Nothing shows that it is newer than the start, unless the clock is trusted |
| One aggregated query for each requester | Still quadratic when every host restarts |
| One root for all pending nonces, and aggregates of equal answers | Chosen |

### Safety

Both paths need three facts about an honest host's answer, and use nothing else about its delivery.

| Fact | Direct answer | Survey |
|---|---|---|
| That host made it | The authenticated link | All of its checkers sign the claims, under their own purpose. Proofs of possession exclude rogue keys |
| It was made after the requester's start | It repeats the nonce | The signed root commits to the nonce, and the host builds its claims after it receives the root |
| It counts once | One table entry for each host | The same table. The requester's own bit is dropped, because the stall path adds that stake itself |

The nonce must be unpredictable until the start, and need not be secret afterwards: a coordinator or uplink that sees it can only obtain
more answers from after the start. A requester accepts no tree with more nonces than the genesis has hosts, so one made earlier contains a given 64-bit nonce
with a probability of about 2^-48. A replayed result for the current nonce is a delayed answer, and a coordinator's choice of
groups is message loss. The network could always do both. Shared lists only add to the lists that a trusting host enforces, and only if they are
certified, as one dishonest answer always could.

So the model needs no new rule. `emitEmptyRestart` has no messages: it reads the other honest hosts' states in the step of the restart.
Those are the earliest answers that the three facts allow, and later ones only raise the floor. The model assumes the three facts;
`internal/consensus/survey` and `internal/checker` test them.

### Liveness

| Attack or fault | Response |
|---|---|
| 30% of stake gives all-distinct answers | Groups are sampled by stake, so splitting gains nothing. The 16 draws miss a group with 70% with a probability of at most 0.3^16 |
| They also use the largest claims | Two of those leave little of the 64 KiB. Both precede a group with 70% in at most 9% of results, and the next round samples again |
| Honest hosts have more than 16 distinct answers | Taking the 16 largest would omit the same hosts every time. Samples differ, and the requester keeps answers across rounds |
| k lists that each reached only some hosts make up to 2^k honest groups | Shared lists merge them in the following rounds |
| Invalid signatures | The aggregator bisects once, and then no result waits for those hosts |
| Fast, useless answers complete a quorum | A round ends by time, and has three results so that the first need not wait for slow hosts |
| An invalid seal in valid claims | It bans one of the group's signers, never the coordinator |
| A replay, or shared lists that do not exist | A group replaces no answer that is of more use (`rankAnswer`) |
| An uplink replays a coordinator's queries | A host answers a scheduled round once. Older replays use only the budget for unscheduled queries |
| A result for the previous start arrives | It names its nonce, and is dropped unverified. Verifying it would ban an honest coordinator |
| A coordinator makes a group of each host | A requester keeps the 64 groups with the most stake from each coordinator |
| A host knows a certificate that the coordinator lacks | It attaches it once it is 1 s old. Before that, most answers of a running chain would carry one |

### Who coordinates

At first only producers and pinned hosts did, each at its own rate. At 657c994, seeds 91, 1020 and 1486 of 2,000 with leaves at depth 2 halted: every producer and
all four default pinned hosts were dishonest, so restarted hosts never signed. One dishonest host could also keep all 12 coordinators at a round a second.
Up to 1,000 mesh hosts must be able to coordinate, and a round costs every host a query, a signature and an answer.

| Option | Outcome |
|---|---|
| More default pinned hosts | The halt is rarer, and the load that they can cause grows with their count |
| A leaf asks its uplinks, and each host shares one budget fairly among coordinators | Signatures are bounded, but queries are not: a mass restart starts 1,000 rounds a second. Each host serves another few of them, so a round gets a few answers |
| All requesters try the mesh hosts in one order, by their count of attempts | Honest requesters converge, but one dishonest host can still start a round at every coordinator |
| A schedule by the clock, with one coordinator for each tier and second | Chosen |

The schedule is the only rate limit of a coordinator, the order in which a requester tries them, and each one's share of a host's signatures.
It has no part in safety.

| With 8 producers and 4 pinned hosts | Before | With the schedule |
|---|---|---|
| Nodes that can coordinate | 12 | Every producer and mesh host |
| Rounds a second that a mass restart or one dishonest host can start | 12 | 3 |
| Signatures a second that dishonest coordinators can demand of a host | 36 | 6 |
| Mean wait for a single host's first round | None | 0.5 s |
| Producers that share the results of a mass restart in one second | 8 | 1 |

- **Three tiers, not one list.** In one list of 1,012 nodes, a trusted pinned host would coordinate once in 17 minutes.
- **Rendezvous hashing for the unpinned hosts.** A running leaf keeps its address book when a mesh host is added. In round-robin order it would disagree on almost every epoch.
  The small tiers are round-robin, because k stopped members then cost at most k seconds.
- **Clocks.** A host may vote with a clock that is 60 s behind, so it accepts epochs within 65 s. Beyond that it still answers from the shared budget, which a dishonest
  mesh host can exhaust. A request that misses its epoch stays pending: for at most 8 s at one of 8 producers, and for about n seconds at one of n unpinned hosts.
- **Results are paid for by requests.** A rate for each coordinator would let 1,000 of them demand 16 aggregate verifications for each result.

Those 2,000 seeds now pass. A change to the messages changes what a seed does, so `TestUnpinnedHostCoordinatesWhileTheOtherMeshHostsFloodAndForwardNothing`
keeps the case. It fails without the third tier, and with one shared budget for all queries.

| Commit | Leaves | Depth | Seeds | Failed | Longest time from healing to finality, s |
|---|---|---|---|---|---|
| 556e9ea | Yes | 2 | 0 to 6,999 and 20,000 to 29,999 | 0 | 11.3 |
| 556e9ea | Yes | 1 | 10,000 to 12,999 | 0 | 7.3 |
| 556e9ea | No | 2 | 200,000 to 205,999 | 0 | 3.1 |
| 556e9ea | No | 1 | 220,000 to 221,999 | 0 | 2.3 |
| 556e9ea | No | 0 | 210,000 to 213,999 | 0 | 3.1 |
| 13577a2 | Yes | 2 | 0 to 1,999 and 30,000 to 34,999 | 0 | 7.1 |

With `--hosts 20 --leaf-hosts 200 --checkers 220 --buckets 6` on a shared machine, `restart-all` and `empty-disk` each passed their one run. The three restarts took 2.4 to 2.8 s
to a new final block, against 2.6 s in one run of 657c994.

### Cost at 20,000 hosts

These are computed, not measured.

| One round | Cost |
|---|---|
| Each host | 1 query, 1 signature and 1 answer, as for a vote |
| The coordinator's verification | That of one block's votes |
| Each requester, for each result | One verification of at most 16 messages, for the [groups that add an answer](cold-start.md) |
| Size of a result | 480 bytes of path, 2.5 KB of bitmap for each group, the claims, the shared lists and up to two certificates |
| The coordinator's upload if all hosts restart, for one result of 2 groups | About 200 MB. Routing doubles that for a producer, and quadruples it for a mesh host |
| `Guard.Advance` | Linear in the direct answers and at most 64 groups for each coordinator |

## Checks

On simulated time with real producers, finality resumes within 5 s of a power loss of every node, continues through a rolling
restart, and recovers from 30% of stake on empty disks. With 40% on empty disks it halts until an operator runs
`bucketchain checker record create`.

Each of these changes was applied on its own, to see whether the tests of `internal/checker` and `internal/signer` notice:

| Planted fault | Caught by |
|---|---|
| H in place of H+1; n+1 in place of n+2 | `TestEmptyDiskSignsOnlyNumbersAboveThoseItMayHaveForgotten` |
| Answers of recovering hosts count | `TestRecoveringHostsDoNotCountTowardTheQueryQuorum` |
| The stall path without a record | `TestOperatorRecordEndsTheHaltAfterAThirdOfStakeIsWiped` |
| No check for a conflicting header | `TestOldDiskDoesNotSignAHeaderThatConflictsWithOneItsPeersKnow` |
| Peers' lists are not taken over | `TestOldDiskEnforcesTheListsThatItsPeersConfirmed` |
| A signature leaves before the sync; no cutoff for confirmations | `TestReleasedSignaturesNeverConflict` |

## Limits

- With leaves, recovery needs an honest producer or mesh host, and routes to it. If it is the only honest one of n unpinned hosts, it coordinates once in n seconds on average,
  and a round reaches only the leaves for which one of its four paths is honest. Answers add up across rounds.
- Shared lists come from a coordinator's own earlier rounds, so one of many unpinned hosts rarely has any.
- A survey loses an answer whose round trip exceeds 5 s (`TestKnownBugSurveyLosesAnswersSlowerThanItsRound`).
- One dishonest host can start [one round in 64 s at each coordinator](imposed-work.md), or 3 a second during a halt. One dishonest mesh host can make every host sign 3 more answers a second.
  If all coordinators are dishonest, they can save the epochs of 131 s for one burst of about 400 signatures.
- An old disk, together with two seals at one height of which one is hidden from the answering quorum, counts toward the 30%.
- For a list that it confirmed and forgot, an old disk counts toward the 30% even without a second seal: the hosts that answer before its vote
  may hold no other honest confirmer ([simulation.md](simulation.md)).
- A host that knows two seals at its uncertain height signs neither, unless its record names one. That can halt finality,
  as any double seal can.
- If 30% of stake votes but never answers, a host with more than 3.3% of stake cannot finish step 1. With a record it
  rejoins after about 4 s, or as soon as finality needs it. Without one it [signs only lists](bugs/withheld-recovery-answers.md).

## The survey in detail

Each second of Unix time has one coordinator from each of three **tiers**. Every node computes them from the members and their addresses.

| Tier | Coordinator of a second | Asked from the host's | Seconds ahead |
|---|---|---|---|
| Producers | Round-robin | 1st request | 1 |
| Pinned hosts | Round-robin | 3rd request | 2 |
| Other mesh hosts | Rendezvous hashing of the second | 5th request | 3 |

1. While it needs answers, the host sends its nonce once a second, or [less often in a large pool](cold-start.md), to the coordinators of the coming seconds as in the table.
2. A coordinator with pending nonces, at most one for each host, starts one round in its next second. It sends every host that second, the Merkle
   root of their nonce hashes, and the **shared lists**: up to 216 open certified lists that answers of earlier rounds named.
   A host that got a pool quorum of hosts that are not recovering starts no round at that coordinator for 8 s, doubling to 64 s, unless one of the last 7 blocks was overdue.
3. Each host signs `survey` over the root and its **claims**: whether it is recovering or has just trusted its record, whether it has any last number, its signed
   and decided heights, the sealed headers that it knows above the latter, and the shared lists followed by its other confirmed lists.
   It answers each coordinator of a second once, if that second is within 65 s of its clock. All other queries of producers and mesh hosts share
   one budget of 3 a second, which serves nodes whose clocks or address books differ.
4. With [sums](../docs/leaf-hosts.md#sums) from the mesh hosts, the coordinator aggregates the valid signatures of equal claims into a **group**. At 0.3, 0.9 and 5 s after the round's start, it sends each
   requester the groups of the new answers, the requester's Merkle path, and the certificates that the requester lacks. A result holds at
   most 16 groups and 64 KiB of claims, sampled in proportion to stake.
5. The requester computes the root from its own nonce and the path. It drops the groups that add no answer, and accepts the others if they are disjoint and their sum is valid.
   It verifies at most 3 results of a coordinator for each request to it.

So honest coordinators together start at most 3 rounds a second, however many hosts ask. A host signs at most 6 answers a second on average, and no coordinator can use
another's second.
