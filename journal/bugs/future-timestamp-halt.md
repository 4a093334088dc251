# A forward clock step on producers halted finality

Found by an independent test of the core on real processes. The clocks of a quorum of producers were ahead by more than `max_clock_drift_ms` for 2.5 s.
They sealed a header with that time. Hosts refuse to vote for it, no fraud proof exists, and no other header may take the height. So the halt lasted as long as the step was large.

The cause was that producers compared a timestamp only with their own clocks.

## Fix

A producer keeps a reference time that its own clock cannot advance: the latest final timestamp, or the clocks of a pool quorum, plus the monotonic time since.
It proposes its own time only near that reference, and prevotes only near it. [Protocol](../../docs/protocol.md#timestamps) has the rules, and `internal/producer/chaintime` the code.
Finality continues during the step, with right timestamps.

| Event | Why finality continues or resumes |
|---|---|
| A halt during which producers run | The monotonic time advances the reference |
| A halt during which they are stopped | They query the hosts, which confirm the new time |
| A suspended machine, or a clock that is corrected forward | Blocks continue at the old reference for 30 s. Then the hosts confirm the new time |
| The producers' clocks step with the hosts', for less than 30 s | No host's answer counts meanwhile |
| A restarted producer reaches no pool quorum | It takes the reference time of over a third of the producers. Failing that, a late round takes the parent's timestamp plus 1 |

**Safety.** The rules choose a timestamp and withhold prevotes. Both were already a producer's free choice, in the ordering model too. No host signs anything new.

**Dishonest stake.** While blocks become final and clocks agree, nobody is asked. Otherwise the answer that counts is the lowest of a pool quorum, so it is at most an honest clock.
The honest hosts alone are such a quorum, and a low answer never blocks a proposal, since the leader then proposes the reference time. Dishonest stake can so give one block an
early timestamp after a restart, before the last honest answers arrive, or more blocks while honest hosts are absent and it could halt finality anyway. Any dishonest leader could already propose such a timestamp.

## Faults of the first version

An independent test of the rules found three, on real processes. Each has a test in `clock_test.go`.

| Trigger | Effect | Change |
|---|---|---|
| A producer that is needed for the quorum restarts after over 60 s, and one cut link keeps it from a pool quorum | It withheld every prevote, so finality halted without any wrong clock | Heartbeats carry the reference time, and a late round needs no answers |
| A third of the stake has clocks 50 s behind, and the producers restart after 55 s | Every timestamp was 50 s early, and wallets refused balances | A leader keeps its own time whenever a pool quorum would vote for it |
| One producer is an hour ahead, and all other clocks step for 6 s | The hosts confirmed that leader's time, which halted finality | The 30 s apply to prevotes too |

A later independent test found a fourth, in the first of these changes. Two of four producers restarted during a step of 10 s. They had not seen it, took the hosts' time, and passed it to the others in their heartbeats.
The 30 s now apply to heartbeats too. A timestamp then needs the prevotes of a quorum that has not seen the step. The change only withholds more prevotes, for at most 30 s, and a producer that has seen the step still proposes
its reference time, which every other accepts. It costs early timestamps for those 30 s if a producer's slow clock is corrected just after a long halt and it is needed for the quorum.
An independent retest got 9 blocks instead of 31 in those 30 s, and no lasting halt.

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
- For the same reason, a short step of the hosts' clocks confirms the time of producers that have all been ahead for over 30 s. `TestKnownBugShortStepOfHostsConfirmsProducersThatAreAhead` shows it.
  Ignoring a jump between one host's answers is untried; a delayed answer looks the same.
- If most producers restart after a long halt and at most a third of them reaches a pool quorum, each block takes several rounds and has an early timestamp, until the links are repaired.
- Clocks that advance in several steps of under 30 s each move the reference with them, until hosts refuse. That delays a block by at most 30 s, or 60 s under a dishonest leader.

## Tests

`clock_test.go` in `internal/producer`, and `TestTimestampRule` and `TestTimestampRuleDuringAShortStep` in the model, with six mutations. The simulation moves producers' clocks an hour ahead, with and without a restart,
while dishonest hosts answer with extreme times. Three planted bugs remove the leader's rule, the prevote's rule and the 30 s.
[lost-decided-body.md](lost-decided-body.md#tests) has the seeds. The rule for heartbeats passed 10,000 more from 5,000,000, over the three depths. The independent test passes, also with every node's clock stepped.

## The rules in detail

Hosts refuse a timestamp that is too far ahead, and no other header may take a sealed height. So a producer does not rely on its own clock alone.
With T for half of `max_clock_drift_ms`, and at least 1 s, its **reference time** is the latest of:

- the latest final timestamp, plus the monotonic time since the producer learned it. An older final timestamp does not lower this value;
- the latest time that the clocks of a pool quorum have reached, by their answers of the last 10 s to a **clock query**, plus the monotonic time since each.
  The limits below add T to this value. It is ignored for 30 s after the own clock has stepped forward by over T, because the hosts may share its time source;
- the latest time that more other producers than can be faulty have reached by the first two values, as their heartbeats report.

| Case | Rule |
|---|---|
| The leader's clock is at most T ahead of the reference time | It proposes its own time |
| It is further ahead | It queries the hosts, and proposes the reference time once a pool quorum has answered |
| It is further ahead, within 30 s of such a step | It proposes the reference time at once |
| It lacks those answers after every producer has led a round | It proposes the parent's timestamp plus 1 |
| A prevote | The timestamp is at most half of `max_clock_drift_ms` ahead of the own clock, and at most 2 T ahead of the reference time |

A timestamp is at least the parent's plus 1. That value is always acceptable, as is one with a prevote quorum.

These rules only choose a timestamp and withhold prevotes, so they cannot cause a second seal or certificate. Every pool quorum has an honest host, so dishonest
answers cannot raise the reference time above an honest clock, and the third value is at most an honest producer's. They cannot lower it below the first value, and the honest hosts alone are a pool quorum.
While blocks become final and clocks agree, no query is sent.
