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
| Rename it and recover as if it were lost | Chosen |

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
sender enforces, and the trusting host enforces those too, and signs for no anchor that is already final.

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

- An old disk, together with two seals at one height of which one is hidden from the answering quorum, counts toward the 30%.
- For a list that it confirmed and forgot, an old disk counts toward the 30% even without a second seal: the answering quorum
  may hold no other honest confirmer ([simulation.md](simulation.md)).
- A host that knows two seals at its uncertain height signs neither, unless its record names one. That can halt finality,
  as any double seal can.
- If 30% of stake votes but never answers, a host with more than 3.3% of stake cannot finish step 1. With a record it
  rejoins after about 4 s, or as soon as finality needs it. Without one it stays out.
