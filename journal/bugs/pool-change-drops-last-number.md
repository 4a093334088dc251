# A change of the pool erased a lost host's last number

An independent test of recovery let a host sign its stop statement, become ready and lose its machine. One checker joined, and the rebuilt host voted above its last number.

**Cause.** Peers store copies by host index, and deleted them at each change of the pool. Only the owner sent its limit again.

**Fix.** The `limit` message names no pool, so its signature stays valid while the owner's checker keys are the same.

| At a change of the pool | The holder | Who verifies the copy |
|---|---|---|
| The owner has the same checkers | Moves the copy to the owner's new index | Every host, as before |
| The owner has other checkers, as when the bonds of a silent host are removed, or has left | Keeps it by node key in `retired_limits`, and returns it to the owner | The owner, in the pool that the copy names |

The owner also accepts a copy from a holder that is still in an earlier pool. It had ignored that copy, and counted the answer.
A joining host asks for its peers' copies in its recovery queries, as one without a record does.

**Safety.** A host restores only a number that its own checkers have signed, and restoring only restricts it. No copy is deleted, so the earlier holders remain.

**Rejected.** A signature by the node key would be valid in every pool, but changes a released message. Passing retired copies to third hosts needs them to verify it, and nodes do not keep old bond tables.

**Cost.** A signing record with a retired copy has version 4, which earlier builds refuse. No message changed.

**Limit.** A retired copy reaches neither a joining host nor a holder that has lost its record, and a joining host misses a statement that is signed after its start if the owner is lost before it joins. Each such host reduces the overlap between the holders and the quorum that answers the owner.

**Test.** `TestLastNumberSurvivesChangesOfThePool` and `TestJoiningHostGetsTheLastNumberOfAnAbsentHost`. `TestKnownBugRetiredCopyOfALastNumberReachesNoOtherHost` shows the limit.
