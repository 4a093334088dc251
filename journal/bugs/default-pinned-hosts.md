# Removing a default pinned host changed two uplinks

An independent test of leaves compared the uplinks that a leaf logs with two address books. Without `pinned`, removing one of the four default pinned hosts
replaced two uplinks of some leaves, where the docs promised one.

## Cause

The default was the first four mesh hosts of one ranking. The promoted fifth stopped being an ordinary uplink, and also took leaves from the three that remained.

## Fix

The hosts form four classes by their genesis position, and the first mesh host of each class is pinned. A leaf ranks the classes, not the hosts. So a successor gets exactly the leaves
of its predecessor, which lose only that one. Any other leaf loses at most the successor. The leaves of a class without a mesh host spread over the others.

## Cost

An address book without `pinned` gets other pinned hosts at the upgrade, and its leaves other uplinks. All nodes upgrade together for mesh protocol 3, and each computes the same result.
A book with `pinned` is not affected.
Empty classes and repeated uplinks were [fixed later](uplinks-of-small-meshes.md).

## Rejected

- Ranking pinned hosts for the ordinary uplinks too, which still moves two where the promoted host outranks a leaf's pinned one.
- Choosing the pinned hosts from the genesis alone, which would pick leaves.
- Classes by a hash of the key. With 10 mesh hosts, one is empty in about 1 network of 5.

## Test

`TestRemovingAMeshHostChangesOneUplinkWithDefaultPinnedHosts` removes each host of 1 to 20.
