# A forward clock step on producers halted finality

Found by an independent test of the core on real processes. The clocks of a quorum of producers were ahead by more than `max_clock_drift_ms` for 2.5 s.
They sealed a header with that time. Hosts refuse to vote for it, no fraud proof exists, and no other header may take the height. So the halt lasted as long as the step was large.

The cause was that producers compared a timestamp only with their own clocks.

## Fix

A producer keeps a reference time that its own clock cannot advance: the latest final timestamp, or the clocks of a pool quorum, plus the monotonic time since.
It proposes its own time only near that reference, and prevotes only near it. [Protocol](../docs/protocol.md#timestamps) has the rules, and `internal/producer/chaintime` the code.
Finality continues during the step, with right timestamps.

| Event | Why finality continues or resumes |
|---|---|
| A halt during which producers run | The monotonic time advances the reference |
| A halt during which they are stopped | They query the hosts, which confirm the new time |
| A suspended machine, or a clock that is corrected forward | Blocks continue at the old reference for 30 s. Then the hosts confirm the new time |
| All clocks step, for less than 30 s | The step is never adopted |

**Safety.** The rules choose a timestamp and withhold prevotes. Both were already a producer's free choice, in the ordering model too. No host signs anything new.

**Dishonest stake.** While blocks become final and clocks agree, nobody is asked. Otherwise the answer that counts is the lowest of a pool quorum, so it is at most an honest clock.
The honest hosts alone are such a quorum, and a low answer never blocks a proposal, since the leader then proposes the reference time. Dishonest stake can so give one block an
early timestamp after a restart, before the last honest answers arrive, or more blocks while honest hosts are absent and it could halt finality anyway. Any dishonest leader could already propose such a timestamp.

## Rejected

- **A leader that waits** until hosts confirm its time. Producers that are constantly 61 s ahead would then halt a chain that ran slowly before.
- **Periodic queries as the only reference.** Every start of a producer would wait for a pool quorum, and dishonest stake would have a say in every timestamp.
- **Abandon votes** for the sealed height. They split the stake with ordinary votes; see [sealed-block-without-data.md](sealed-block-without-data.md).

## Cost

An ordinary block gains two clock readings and no message. The mesh has two new messages. After a restart that follows a halt of over 30 s, the first proposal waits for a
round trip to a pool quorum. A producer whose clock is ahead queries the hosts twice a second. After a suspension, timestamps are early for 30 s.

## What remains

- **The clocks of the producers and of a pool quorum are ahead together**, for over 30 s or at a producer's start, and are then corrected. No node can tell that from a suspension.
  Blocks with that time become final, so finality halts until the time is reached. `TestKnownBugLongForwardStepOfAllClocksHaltsFinality` shows it, and `detail` names the timestamp.
  Hosts could accept the parent's timestamp plus 1, but every block would then pass as recent for the size of the step, and a header that is sealed during the correction would still halt.
- Clocks that advance in several steps of under 30 s each move the reference with them, until hosts refuse. That delays a block by at most 30 s, or 60 s under a dishonest leader.

## Tests

`clock_test.go` in `internal/producer`, and `TestTimestampRule` in the model, with four mutations. The simulation moves producers' clocks an hour ahead, with and without a restart,
while dishonest hosts answer with extreme times. Three planted bugs remove the leader's rule, the prevote's rule and the 30 s.
[lost-decided-body.md](lost-decided-body.md#tests) has the seeds. The independent test passes, also with every node's clock stepped.
