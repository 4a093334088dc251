# A restart with an earlier clock limited a node's routed messages

An independent test of leaves found it. A node's sequence numbers start at its clock. If that was earlier than at the previous start, each recipient took its messages
for replays, and delivered 5 a second on each link until the clock had caught up.

## Fix

A recipient keeps the signed fields of each origin's highest envelope. When it drops a message at that limit, it returns them in a `SequenceNotice`, at most once a second.
The origin verifies its own signature, and continues 2^36 above that number. The margin keeps its numbers clear of those that other recipients remember.

A peer cannot choose the number, since only an earlier run can have signed one above the counter. A replayed notice has no effect.
It costs 112 bytes for each origin, and the messages above the limit until the notice arrives. A network without replays sends none.

## Rejected

- A stored counter. It is lost with the disk, and rolled back with a copy.
- A window for each run of an origin. A recipient cannot tell which run is the latest, so an uplink could replay old runs at full rate.

## Tests

`TestRestartWithAnEarlierClockKeepsTheMessageRate` and `TestSequenceNoticeNeedsTheOriginsSignatureAndCountsOnce`.
