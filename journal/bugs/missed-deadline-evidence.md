# The alarm of a missed list deadline reached no other node

An independent test of the clients' record found this on real processes, with censoring producers and 7 of 10 hosts that sign anything. Only a host that ran
from the list's confirmation to its deadline stopped. Its gateway, a host that had restarted and one that had been down stayed ready, and followed the censoring chain.

## Cause

This alarm had a reason and no evidence, so there was nothing to send or verify. A host also kept the confirmations that it checks only in memory.

## Fix

The evidence is the inclusion list, the certificate of the last number that may resolve it, the headers from there down to `slot` + 4, and the list sets that those
headers resolve. It is stored with the alarm, sent to each peer as `MissedDeadline`, and served as `alarm.missed_deadline` in `/v1/status`. Every role and both audits verify it.
At a start, a host loads its stored inclusion lists whose window is open, and the certificates since their slots.

## A host that was down at the deadline

A lead from reading, reproduced in a test: a host that missed those numbers never asked for them, and dropped the list a window later. If every host that knew the list was down, nobody raised the alarm.

A host now keeps a list that is past its deadline and not known to be resolved. Twice a second, at most 32 times, it asks a host and a producer for the missing certificates of the resolving numbers, and for those that hold their list sets.
A host that has seen every certificate sends nothing more. `TestHostThatWasDownAtTheDeadlineFetchesTheEvidence` and `TestHostThatWasDownAtTheDeadlineStopsFetchingOnceTheListIsResolved` show it.

A second lead, also reproduced in a test: the host stored the new head, and stopped before it had those certificates. A start loaded only the lists whose window was open, so the check never resumed.
A start now also examines the expired ones among its 256 newest lists. It keeps those whose stored certificates are incomplete or prove a miss, and resumes the fetch at the next final block.
That reads up to 256 lists and a few certificates for each of their slots, and stores nothing new. A list is not checked if 256 newer ones were confirmed before its fetch ended and the host then stopped.
`TestHostThatRestartsBeforeItsFetchStillChecksTheDeadline` fails without the fix. `TestRestartedHostFetchesNothingForAnExpiredListThatWasResolved` shows that a resolved list causes no request.

What remains: a host stores the first certificate of each number. Producers can give hosts one with another list set than that of the certificate that they later name, and no request returns the named set of an old block.
`TestKnownBugDeadlineIsUncheckedIfPeersStoreAnotherListSet` shows it. Sending the list to peers was rejected, since they keep list sets for only 32 numbers and a window. A fix needs hosts to store every named list set.

## Why under a third of the stake and all producers cannot construct it

An alarm is permanent, so false evidence would halt the chain for good. Take valid evidence for a list of slot s and anchor a, at depth D. Let c = min(a, s + W - 1) and n = c + 4 - D,
so its certificate has the number n + D. The steps are those of [Inclusion lists](../../docs/protocol.md#inclusion-lists).

1. The certificate has a pool quorum of draw 0 votes, whatever its committees are. So an honest host voted for its header. That host knew the parent to be final,
   had verified the named certificate C of number n, and had compared `ResolvedListsHash` with the list set of C. The other headers are bound by parent hashes,
   and each set by its hash. So they are those of the only final chain, and no set of the numbers s + 4 to n + D holds the list.
2. C and the confirmations are pool quorums, so an honest host h is in both. The confirmation message binds the proposal, the anchor and the chain ID, and differs from an acknowledgement.
3. If h confirmed because a final block r resolves the list, then r ≤ a + 4. Honest hosts allow a list only in its window, so s + 4 ≤ r ≤ n + D. That contradicts 1.
4. Otherwise the list was due at h with a first anchor f ≤ a and f < s + W, so f ≤ c. A vote on n before then would have given f ≥ n - 1 > c. So h voted on n afterwards.
   By step 6, the set of C holds the list, which n + D then resolves, or a final block up to n resolves it. Both contradict 1.

A restart keeps the list and f, which were synced before the confirmation. A host that lost its record signs only numbers above m + 2, for a final m > a, and n ≤ a + 3.
A [rolled-back record](old-disks-lose-a-list.md) can forget the list. The deadline is then really missed, and every node now stops where only the witnesses did.

The predicate is `Chain.IsDeadlineMissed`, as before. The simulation fails a seed in which a host raises that alarm for a list that was not lost. No signing rule changed.

## Rejected

A certificate for each resolving number, which costs up to 216 pairing checks where the parent hashes cost one.

## Tests

`TestMissedDeadlineAlarmReachesEveryHost`, `TestRestartedHostChecksTheDeadlineOfAStoredList`, `TestMissedDeadlineInAnUpstreamsAlarmStopsTheGateway`, `TestEvidenceOfAMissedDeadlineHaltsProducer`,
`TestEvidenceOfAMissedDeadlineRaisesADurableAlarmAndIsPassedOn`, `TestFalseEvidenceOfAMissedDeadlineHasNoEffect` and `TestBothAuditsVerifyTheEvidenceOfAnAlarm`.
