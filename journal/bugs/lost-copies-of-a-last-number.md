# Replacing disks in turn erased the copies of a last number

A lead from reading the recovery rules, reproduced in the model and in a test with real hosts. A host that lost its record got its copy of another host's [last number](forgotten-stop-statement.md) back only from that host's own answer.
Its recovery needs no answer from a host that is down, and a mesh host's often needs none from a leaf. After enough replacements no copy was left. If the owner then lost its machine, it voted above its last number.

## Fix

The query of a host without a record has a bitmap of the hosts whose numbers it stores. A direct answer carries up to 16 of its sender's copies, the missing ones first, and says if more are missing.
It counts only when none is, and its copies are verified and stored. Hosts now verify a number before they store it, because a forged one that they passed on would get them banned, or displace the true one.

## Safety

The owner is ready once a pool quorum has answered with a copy. Assume that none of them has lost its record by then. Take the first later recovery of one of its honest members. The answering quorum shares an honest host with that one, which is not recovering and so still has its copy.
That answer counts only with the copy. So every honest member that is not recovering has one, by induction, and the owner's own recovery meets one of them.

The rule only delays a recovery. A dishonest host can withhold its answer as before, and can add only the numbers of its own stake. With k numbers stored, each round of queries brings at least 16 of them.

| Rejected | Reason |
|---|---|
| Query every host once any number exists | It misses an owner that is down, which is when the copies matter |
| Every copy in every answer | 30% of 20,000 hosts could make each of 13,334 answers 600 KB long |
| The owner repeats its number periodically | That is quadratic, and also misses an owner that is down |

## Cost

Each statement costs every host one signature verification, and so does each stored number after the loss of a record. A query without a record grows by one bit for each host.

## Open: a lowered number

The bitmap does not show that a number was lowered by a second statement. The free positions of each answer carry random known copies for that. With over 16 statements, and without the owner's answer,
a host can therefore keep the higher number. It misses the lower one only if no honest holder's answer draws it.
`TestKnownBugWipedHostKeepsTheHigherCopyOfALoweredLastNumber` shows it with 17 lowered numbers and one holder of each version. The owner votes above its number only if it then also loses its machine, and no answering host has the lower copy.

A fix needs the numbers, or a digest of them, in the query, which changes its format. A separate bitmap for each peer needs no new format, but makes every peer send every copy, which is rejected above.

## Open: a holder loses its record before the owner is ready

The owner counts answers that arrive at different times. A holder that loses its record meanwhile recovers from a quorum that may have no copy yet, and stays counted.
`TestKnownBugWipedHostStillCountsAsAHolderOfALastNumber` shows it on 10 hosts. The owner reaches two at a time, four of them are wiped, and it becomes ready with two copies. After the loss of its machine it votes above its last number.
An operator avoids it by replacing no disk while a host waits for its copies.

| Not built | Reason |
|---|---|
| The owner discounts a holder whose query shows that it has no record | It sees that query only if it is reachable, and its answer then restores the copy anyway |
| The owner needs the whole quorum in one round | That only shortens the time for the loss, and a round over leaves or lossy links may never be complete |
| Each recovery gets an incarnation number that a pool quorum stores, and each answer lists those that its sender knows | The owner could then discard an answer from a replaced incarnation. It changes the answer's format, the signing record and the recovery rule, and is not modeled |

## Tests

`TestLimitCopyRules` in the model, with two mutations. `TestLastNumberSurvivesTheReplacementOfEveryDiskInTurn`, `TestWipedHostRestoresMoreLimitsThanOneAnswerHolds` and `TestForgedLimitIsNeitherStoredNorPassedOn`.

No simulated seed has a stop statement, so seeds show only that recovery is otherwise unchanged. On 2fd91f6 with this change, the [partial record](list-signatures-without-a-record.md) and the fetch of
[missed certificates](missed-deadline-evidence.md), none failed: 3,500 from 4,000,000 at depth 2, 3,000 from 4,010,000 at depth 1, 3,000 from 4,020,000 in version 1, and 500 from 4,030,000 with leaves at depth 2.
