# A leaf whose uplinks had left never connected

An independent test of epochs started a new leaf after its 8 genesis uplinks had left, while other founders ran. It stayed at number 0, so its bond unbonded.

## Cause

A leaf dialed only the uplinks of its latest epoch, and learns later epochs only on a connection. Likewise, replaced producers stayed uplinks for two epochs after they could stop, so a running leaf could lose both of its producers.

## Fix

- While no uplink is connected, a leaf dials 8 other nodes in each round, in a random order over all that have an address. Rounds are 5 to 30 s apart, or a grace period if that is less. It closes those links once an uplink connects.
- A leaf's first producer uplink is of the latest epoch, and its second of the one before. One of the two epochs is running. With unchanged producers, the uplinks are as before.
- A host whose bond was removed while it was down reported "recovering" forever. It cannot learn the later epochs, because peers refuse its key. The transport now notes that refusal, and the status names it while the host has no connection. A peer can cause only that text.

**Cost.** A leaf that waits for its bond makes up to 16 dials in 30 s, in place of 8.

**Still open.** A node with an empty disk needs one running node in its address book. Accepting an unknown key that claims later epochs needs a new handshake.

Tests: `TestLeafWithoutAnUplinkConnectsToAnotherNodeUntilOneReturns`, `TestLeafHasAnUplinkAmongTheReplacedAndAmongTheNewProducers`, `TestHostLearnsThatPeersRefuseItsKeyUntilOneAccepts`.

**A departed uplink that still runs.** An independent test of the fix found that one such uplink kept a leaf at its last block, because spares were dialed only without any uplink.
They are now also dialed while under half are connected and the leaf's latest epoch is a whole duration overdue (`TestOutdatedLeafWithOneUplinkAlsoConnectsToAnotherNode`). Dialing at every stall would double all connections in a halt.
