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
A book with `pinned` is not affected. A network whose mesh hosts miss a class has fewer than four default pinned hosts,
as `TestKnownBugMeshHostsOfOneClassYieldOneDefaultPinnedHost` shows. A substitute from another class would bring the first bug back: its promotion removes an ordinary uplink of leaves that also lose their pinned one.

A substitute that stays an ordinary uplink avoids that for one empty class. Several empty classes need distinct substitutes. If they are taken in rank order, one removal shifts the later ones, and a leaf can lose
both the removed host and its pinned one. If each class ranks them alone, two can choose the same host. Neither is built; `pinned` gives such a network its four hosts.

With at most four unpinned mesh hosts, the pinned host fills two positions of a leaf, which then has 7 distinct uplinks although more exist. `TestKnownBugPinnedHostFillsTwoUplinkPositions` shows it.
Adding that host can replace two producers, with or without `pinned`. Skipping it among the first seven positions is a small change, but it gives leaves of existing address books another uplink, on which old and new nodes would disagree during an upgrade.

## Rejected

- Ranking pinned hosts for the ordinary uplinks too, which still moves two where the promoted host outranks a leaf's pinned one.
- Choosing the pinned hosts from the genesis alone, which would pick leaves.
- Classes by a hash of the key. With 10 mesh hosts, one is empty in about 1 network of 5.

## Test

`TestRemovingAMeshHostChangesOneUplinkWithDefaultPinnedHosts` removes each host of 1 to 20.
