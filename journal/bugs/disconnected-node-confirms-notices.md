# A replaced producer confirmed an exit that it could not spread

**Found by** an independent test of the core.

**Symptom.** `stake exit` succeeded through a replaced producer that its peers had disconnected, and the bond stayed active.

**Cause.** A node confirmed every notice that was valid in its own, outdated bond table.

**Fix.** A producer or host that is connected to no member of its latest epoch answers `not_ready`. It still stores the notice, and spreads it if it reconnects.

**Rejected.** A check of the node's membership: one that was down during its replacement never learns of it, and a leaving one that is still connected does spread notices. A check of the head's age would refuse exits during a halt.

**Tests.** `TestPeersCompareNoticesOnConnecting`, which used to expect a confirmation from the isolated node.
