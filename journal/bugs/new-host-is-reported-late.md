# Every new host was reported as late

**Found by** an independent test of the operator's tools.

**Symptom.** A host that missed no vote had a `voted_ratio` below 0.75 for 24 s after it joined, which fired `BucketchainHostLate`.

**Cause.** Its vote count started at 0, while the seal count covered the whole window.

**Fix.** A new host's vote counter starts with the history of the seal counter. One that never votes falls as any host that stops.

**Rejected.** A seal count for each host, which changes a released message.

**Cost.** A new host's mean vote delay is too low for its first 30 s.

**Tests.** `TestNewHostOwesNoVoteOnEarlierBlocks`.
