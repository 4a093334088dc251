# A clock step of 2 s duration halted the chain seven epochs later

**Found by** an independent test of the core. A shared time source stepped every clock 30 days forward, and back 2 s later. Blocks continued, no epoch ended, and the closing limit halted the chain.

**Cause.** The step made an update due, with the raw clock as its timestamp. The next is due one duration after that.

**Fix.** An update takes its timestamp from the reference time that blocks use, which adopts a step only after 30 s. Hosts' rules are unchanged.

**What remains.** A step that lasts over 30 s is the known issue about all clocks being ahead.

**Test.** `TestEpochsEndOnTimeAfterAShortStepOfAllClocks`.
