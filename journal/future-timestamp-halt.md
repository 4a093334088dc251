# A forward clock step on producers halts finality (open)

Found by an independent test of the core on real processes. The clocks of a quorum of producers were ahead by more than `max_clock_drift_ms` for 2.5 s.
They sealed a header with that time. Hosts refuse to vote for it, no fraud proof exists, and no other header may take the height. So the halt lasts as long as the step was large.
`TestKnownBugForwardClockStepOnProducersHaltsFinality` shows it, and resumes with a step of 10 s.

## Design

Prevention comes first, since it needs no new signature. A producer proposes and prevotes for a timestamp only if it is also within the drift limit of the clocks
that hosts with a pool quorum last reported, advanced by its monotonic time. With 30% of the stake dishonest, the value that a pool quorum reaches is at most an honest host's.
The rule only removes prevotes, so it cannot harm safety. A bound from the parent's timestamp and monotonic time alone is weaker: it is lost at a restart.
Neither helps if the hosts' clocks step too.

An exit for a height that is already sealed needs an **abandon vote**, with its own signing purpose:

1. A host signs it for an instance only if it has signed no vote there. It syncs that first, and then never votes there.
2. A pool quorum of abandon votes skips the height, as a void certificate does.

A certificate and such a quorum would share over a third of the stake, and so an honest host, which rule 1 excludes. The reason for abandoning, here a timestamp
far ahead, matters only for liveness. Today's void vote cannot serve: a host may sign it after a vote, which is safe only because it carries a fraud proof.

## Why it is not built

- A host with an old record may have forgotten its vote. Today that does harm only with two seals. With abandon votes one seal suffices, so such a host must never abandon at or below its uncertain height.
- Votes and abandon votes can split so that neither has a quorum, which turns a temporary halt into a permanent one. Dishonest stake can cause that split whenever honest clocks straddle the limit.
- It changes the signing rule, the record's format and the succession of heights, and has had neither the model nor the simulation's seeds.
