# Leaves without a live mesh host approved no update

An independent test of epochs stopped the only mesh host after its exit, as `docs/stake.md` allows. No epoch ended, so that host stayed an uplink, and finality halted at the closing limit with "has no sealed header".

## Cause

A host approves only after two grace periods with a connection to another host, because producers alone might relay no notice. It counted dead, waiting and departed mesh hosts as hosts that it should reach, and only an update removes those.

## Fix

- Only a mesh neighbor in the pool makes the connection necessary.
- An update whose timestamp is two epoch durations after the current record's needs none. The host must still have run for two grace periods, and every check of its notices stays.
- A refusing host logs its reason, and the status of a stall names the closing limit.

**Argument.** Approvals never conflict, and an update must still be valid and backed by notices. So the change can only let an update omit a notice that its approvers never received.
That needs dishonest producers, and over a fifth of the stake to be honest and cut off from every host. The notice stays stored, and the next informed majority requires it.

**Cost.** In that case producers can delay an exit, where the chain halted before. While a crashed mesh host of the pool is all that most leaves have, epochs last two durations.

**Rejected.** Counting each host's own isolation, which a daily restart resets. Waiving the two grace periods of running too: a restarted host does not know how long it has held its notices.
So epochs still need over half of the stake to run that long, with a clock within a grace period of a producer's.

Tests: `TestHostWithoutAHostConnectionApprovesOnceNoneIsExpectedOrTheUpdateIsOverdue`, `TestStallAtTheClosingLimitNamesIt`.
