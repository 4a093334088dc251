# A lost epoch proof or state stopped a node

A design review and independent tests of the nodes and the epochs changed one bit in a stored epoch. The earlier damage tests had run only in epoch 1.

| Effect | Cause | Fix |
|---|---|---|
| Every start exited with "it lacks the queued deposits" | The state was checked against the last epoch that had loaded | The check needs the head's epoch and the latest state |
| Every start called an intact snapshot corrupt | Its certificate has no checksum, so it was verified, in an epoch that was gone | Version 2 of the file has a checksum, which suffices if the epoch is unknown |
| A host did not vote until the next epoch | The follower downloads only the states of epochs that it has not appended | `epochstore.Open` stops before a needed epoch without a state |
| New wallets could not use a running node | Nothing fetched the proof of a known epoch | A read that finds the hole answers `not_ready`, and the follower fetches the proof |
| A node served a later certificate as the proof of epoch 1. The new test found this | The first certificate whose number seemed to be in epoch 1 was taken | It must name that epoch |

Two more followed by reading. A producer opened its first instance in the last epoch that it knew; it now waits for the right one. A replay that fails while the head's epoch is lost now moves the head back, as a damaged block does.

Rejected: a second copy of the epochs beside the snapshot, which leaves a node stuck once both are damaged, and fetching the epochs before the ledger opens, which would keep an isolated node from serving its blocks.

The costs: a65195e7 cannot read the new snapshots, and a stopped node that has lost one of its last two states must run again before it can export. A snapshot of version 1 whose epoch is lost still ends the start.

`TestEachRoleRecoversFromDamageToEachFileOnAChangedChain`, `TestLostStateOfANeededEpochIsDownloadedAgain` and `TestRunningNodeFetchesLostProofsAgain` show it.
