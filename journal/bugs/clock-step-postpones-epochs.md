# A clock step of 2 s duration halted the chain seven epochs later

**Found by** an independent test of the core. A shared time source stepped every clock 30 days forward, and back 2 s later. Blocks continued, no epoch ended, and the closing limit halted the chain.

**Cause.** The step made an update due, with the raw clock as its timestamp. The next is due one duration after that.

**Fix.** An update takes its timestamp from the reference time that blocks use, which adopts a step only after 30 s.

An independent test of that fix restarted one producer during the step. It had seen no step, so it proposed the wrong time. Hosts now also refuse a timestamp that is over a grace period, `max_clock_drift_ms` and an interval after that of the update's snapshot.
That only removes approvals, so it is safe. A running chain's head is recent.
A first version assumed that a halted chain needs no update. The same test then showed that a halt at the closing limit became permanent after a minute, so that case is exempt (`TestLongHaltAtTheClosingLimitEndsWithAnUpdate`).

**What remains.** A step that lasts over 30 s is the known issue about all clocks being ahead.

**Test.** `TestEpochsEndOnTimeAfterAShortStepOfAllClocks`.
