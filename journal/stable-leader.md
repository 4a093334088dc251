# A stable leader

## Problem

Leaders rotated with every height, and a late one was skipped by a penalty of at most 3 s. At full size across regions, with 5,000 phones/s and 50 ms blocks,
all eight gaps of over 230 ms belonged to one producer that lost CPU time: it missed a turn, was skipped, and missed the next ([where-the-time-goes.md](where-the-time-goes.md)).
A skip was not free either. It took a round of nil votes, and a later round needs one more hop for its seal shares, so a dead producer delayed every eighth block.

## Design

`docs/protocol.md` has the rules. One measurement replaces the three penalties (late height, late heartbeat, missed turn), and one nomination replaces most skips.

| Option | Verdict |
|---|---|
| Each producer computes the leader from the delays in all heartbeats | Rejected on paper. Two liars that send each producer other numbers split any near tie, at every height, and nobody is to blame |
| The header names the next leader | True agreement, but a new header format for every verifier, for something that safety does not need |
| The leader nominates its successor with its proposal, and voters repeat it | **Chosen.** One party decides, so measurements need not agree. The successor is known one block ahead |
| The fastest producer leads every term | Rejected: a dishonest producer that is really the fastest would lead nine blocks of ten. Hence the classes |
| Delays from timestamps that a producer echoes with its holding time | No extra message, but a producer could claim to be near. A nonce costs 7 answers every 75 to 100 ms |

## Argument

**Safety.** No lock, quorum or signing rule mentions the leader. `instanceModel` lets every producer prevote any header in any round, which covers producers that disagree on
the leader. A restart that loses a nomination still restores an own proposal from the log, so a correct producer signs no second one.

**Liveness.** Only round 0 follows a nomination. Later rounds rotate from the term's owner, which depends on the height alone, so Tendermint's termination proof holds from round 1.

**Censorship.** A voter accepts another leader for a turn only if more than f producers, and so a correct one, report each producer that is passed over as late or absent.
A correct producer reports that from its own probes alone. So of any f + 1 consecutive terms with timely owners, one starts with an honest block, whatever is nominated or claimed.

**Capture.** A dishonest leader can keep the leadership to the end of its term, and no longer. An honest nominator ranks by the (f + 1)th longest report, which lies between two honest ones,
and within one of f + 1 disjoint classes, so one of f + 1 consecutive terms has only honest candidates while they are fit.

**No split turn.** A nominator passes over an owner on 2f + 1 reports. At least f + 1 of those are honest and reach every voter, which remembers them for 1 s.

**Timeouts.** A stable leader could have filled the window of 15 samples and raised its own timeout. Each leader now holds at most 15 / (2f + 1) of them.

`TestLeaderSchedule` in the model finds an undecided height if later rounds rotate from the nominee, and a captured leadership if one report, or none, takes a turn.
The random runs of `internal/producer/ordering` give a quarter of all starts their own leader of round 0.

**Limits.** A dishonest leader can delay each block of its term by just under a timeout. A proposal that takes over half of a timeout raises its reported delay until its next turn.
A leader that nominates different successors to different voters costs one round, like a dead one. Nobody can tell it from a failed successor, so both are passed over until their next turn.
