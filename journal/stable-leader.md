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
the leader. A restart cannot cause a second proposal, because the log does not depend on the nomination.

**Liveness.** Only round 0 follows a nomination. Later rounds rotate from the term's owner, which depends on the height alone, so Tendermint's termination proof holds from round 1.

**Censorship.** A voter accepts another leader for a turn only if more than f producers, and so a correct one, report each producer that is passed over as late or absent.
A correct producer reports that from its own probes alone. So of any f + 1 consecutive terms with timely owners, one starts with an honest block, whatever is nominated or claimed.

**Capture.** A dishonest leader can keep the leadership to the end of its term, and no longer. An honest nominator ranks by the (f + 1)th longest report, which lies between two honest ones,
and within one of f + 1 disjoint classes, so one of f + 1 consecutive terms has only honest candidates while they are fit.

**No split turn.** A nominator passes over an owner on 2f + 1 reports. At least f + 1 of those are honest and reach every voter, which remembers them for 1 s.

**Timeouts.** A stable leader could have filled the window of 15 samples and raised its own timeout. Each leader now holds at most 15 / (2f + 1) of them.
The timeout is also at least twice the response delay of the fastest quorum, which f producers cannot raise while the others run.

`TestLeaderSchedule` in the model finds an undecided height if later rounds rotate from the nominee, and a captured leadership if one report, or none, takes a turn.
The random runs of `internal/producer/ordering` give a quarter of all starts their own leader of round 0.

**Limits.** A dishonest leader can delay each block of its term by just under a timeout. A proposal that takes over half of a timeout raises its reported delay until its next turn.
A leader that nominates different successors to different voters costs one round, like a dead one. Nobody can tell it from a failed successor, so both are passed over until their next turn.

**Dishonest leaders on real processes.** A patched build, 8 producers and 2 hosts on a loaded 32-core machine, 200 transfers/s for 14 s, one run each. Producers 0 and 1 misbehave.

| At 20 ms / 100 ms blocks | Their share of blocks | Longest time between other leaders' blocks, s | Receipt p99, ms |
|---|---|---|---|
| Honest | 7% / 17% | 0.5 / 1.1 | 167 / 149 |
| Each nominates the other | 33% / 35% | 3.5 / 1.5 | 246 / 149 |
| They also wait 65% of a timeout (at 20 ms: from height 200, for 30 s) | 23% / 39% | 2.6 / 1.3 | 142 / 397 |
| They send two nominations | 4% / 7% | 0.1 / 0.2 | 180 / 145 |

Two nominations cost no round, because the voters' repetitions converged. When the two waited from height 1, their own samples were the whole window: the timeout stayed at 450 ms, and 14 s had 50 blocks of 20 ms.

## Results

**Simulated time.** 8 producers at the four sites of `regional`, 50 ms blocks, 1 to 3 ms for each sync or job, 20 s after the fault. A stutter is 75 ms of every 250.
The figures are the p50 / p99 / maximum in ms from a transfer's arrival at the leader to the first commit. One seed each.

`go test ./internal/producer -run MeasureRegional -v -regional-duration 20s`

| Fault | Rotation | Stable leader | With [fewer syncs](ordering-syncs.md) and the changes below |
|---|---|---|---|
| None | 95 / 121 / 124 | 94 / 120 / 124 | 91 / 117 / 121 |
| A central producer stutters | 103 / 214 / 308 | 103 / 147 / 263 | 98 / 138 / 227 |
| A remote producer stutters | 100 / 245 / 284 | 96 / 127 / 231 | 92 / 120 / 127 |
| The leader is killed | 119 / 200 / 209 | 113 / 144 / 196 | 108 / 138 / 178 |
| The leader is paused | 119 / 200 / 211 | 113 / 145 / 252 | 109 / 141 / 240 |
| Both producers of its site are paused | 132 / 251 / 263 | 119 / 157 / 279 | 113 / 150 / 247 |

The last column was measured with seal shares signed at the prevote, which was then reverted. With a paused leader the longest gap between blocks is 132 ms: one interval, one timeout and one hop.
The maximum is no better than before in the last two rows, because the fault now always hits a producer that is about to lead.

**Real processes.** The layout of `experiments/full-size/run-local regional 50ms 5000` with loads of 15 s, on 32 AMD EPYC cores that were 85% busy. c6f1c7b alternated with the first commit of this design.
The hypervisor took 23 to 69 s of CPU time from the runs of c6f1c7b and 7 to 28 from the others, which flatters the change. No transfer was refused or answered wrongly.

| Three runs, ms | Rotation | Stable leader |
|---|---|---|
| Receipt p50 / p99 | 282 / 672, 232 / 322, 227 / 315 | 210 / 291, 224 / 313, 245 / 352 |
| With `slow4:30`: receipt p50 / p99 | 369 / 675, 349 / 517, 302 / 466 | 280 / 428, 276 / 423, 284 / 433 |
| With `slow4:30`: finality p99 | 300, 239, 216 | 171, 173, 180 |
| With `slow4:30`: longest gap between timestamps | 327, 158, 180 | 124, 122, 119 |

**Wrong guess: a central leader shortens the median.** It does not on `regional`. A quorum of 6 needs three sites wherever the proposal starts, so the first seal is 24 ms of propagation from the best leader and 26 from the worst.
The gain is in the tail under faults. The receipt p99 with the slow producer still misses its target of 300. Its finality p99 is within 30 ms of that without a fault, so the rest is outside ordering. The slow producer is also a home and admits transfers; that was not measured.

## Later changes

- **Only absence skips round 0.** Voters that each skipped a leader by their own measurement split the round, which then needs two more timeouts. Slow leaders are left to the nomination.
- **A nil prevote quorum ends round 0**, which saves a hop and a sync after a failed leader. In every round it would widen the skew between producers from a third of a timeout to two thirds, and the next leader's lock timeout takes the rest.
- **The timeout follows the probes.** When every link went from 2 to 300 ms, rotation lost three rounds at one height, and this design at first four at two heights, which failed a test.
  With twice the quorum's response delay as a lower bound it loses none. That replaced the reset of all samples after many failed rounds.
- Probes at a random spacing missed a lag of 150 ms in half of the phases of a 1 s block. With blocks over 100 ms, every heartbeat to all producers is now a probe.
- **The timeout follows the own validation time.** One leader holds 3 of the 15 samples, and slow jobs do not delay probes. So when every job suddenly became slow, round 0 failed at each height until three leaders had proposed.
  The timeout is now at least four times this producer's time to execute and sync the last block. A leader can raise that only with real work, and for one height.

  Simulated time, 8 producers, 50 ms blocks, one seed. The figures are final blocks / failed rounds in the 6 s after each job starts to take between half of the given time and all of it.

  | Job time, ms | 30 | 50 | 80 | 120 |
  |---|---|---|---|---|
  | Rotation (c6f1c7b) | 36 / 0 | 14 / 6 | 10 / 5 | 6 / 5 |
  | Stable leader | 35 / 2 | 14 / 14 | 7 / 13 | 4 / 10 |
  | Extending the timeout while the leader's selection executes | 36 / 1 | 11 / 12 | 6 / 11 | 4 / 8 |
  | A sample for each timed-out leader, with which false nominations could raise the timeout | 31 / 4 | 16 / 7 | 11 / 6 | 4 / 9 |
  | **The own validation time** | 36 / 1 | 22 / 1 | 13 / 2 | 9 / 2 |

  Real processes showed no gain. With 20 ms blocks, one core for each producer and a sudden 35,000 transfers/s for 6 s, on an overloaded machine, eight alternating runs had a receipt p99 of 0.5 to 10.7 s before (median 5.3)
  and 0.9 to 12.8 s after (median 7.1). Two runs of c6f1c7b had 15.0 and 16.2 s. A later round still builds a new block, even if the late one has been validated.
- **Counting a missing sample as zero was tried and undone.** The first two leaders after a start are the whole window, and can keep the initial timeout for their terms. With zeros, the probes and the own validation time set it until eight samples exist.
  But a restarted producer whose vote was needed then lost one more round, and was ready after 2.3 s in place of 1.9, which failed `TestWipedProducerLoadsSnapshotPastLyingPeers` on version 1. The gain had not been measured on real processes.
  No round fails at a start on global links (`TestNoRoundFailsOnGlobalLinks`).
- **Not built: proposing a late block again in round 1.** A faulty leader could send its block only to the next one, whose round would then fail too, unless it resends the whole body. And a body that arrives after its round is not validated, so few would qualify.

## The rules in detail

f is the count of producers that may be faulty.

| Subject | Rule |
|---|---|
| Delay | The time until a producer has returned a heartbeat's nonce and reached its height, at about the 94th percentile of the last 2.5 s |
| Leader timeout | At least 50 ms, four times the median proposal delay, and four times the own time to validate the last block, up to `propose_timeout_ms`. Large blocks get more. A proposal also gets [twice the median time to a seal](receipt-wait.md) |
| Late | The delay exceeds that of the fastest quorum by one leader timeout. A producer prevotes nil at once if the leader is silent, and after round 0 also if it is late |
| Nominee of a turn | The first producer from the owner on that at most 2f report as late. A voter accepts it if over f report each one before it |
| Nominee of another height | The producer with the shortest reported delay, without the f longest reports, among those whose index equals the term modulo f + 1 |
| A failed round | Its leader is nominated only for turns until it has proposed again. After round 0, so is its nominator |

## The leader of a round

Producer `term mod producer_count` owns a term, whose first height is the owner's **turn**. Round r > 0 has the leader `(owner + r) mod producer_count`.
Round 0 has the producer that the previous height's leader **nominated** with its proposal, or else the owner. Producers that disagree on a leader lose a round.
