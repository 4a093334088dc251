# Small meshes had too few pinned hosts and distinct uplinks

Both were known issues, left open when [the default pinned hosts](default-pinned-hosts.md) became classes.

| Trigger | Effect | Fix | Test |
|---|---|---|---|
| The mesh hosts' indexes miss a remainder modulo 4 | As few as one host was pinned | An empty class takes the remaining host that its own seed ranks first | `TestFourMeshHostsArePinnedWhateverTheirClasses` |
| At most four mesh hosts are unpinned | A leaf's pinned host filled two positions | It is no candidate for the others, if there are 7 more. A leaf still attaches to a network's only mesh host | `TestUplinksAreDistinctInAnySmallMesh` |

**Cost.** In such networks, old and new nodes disagree on some uplinks during the upgrade. They accept 256 such leaves each, and those leaves' signatures may arrive late.
If two empty classes rank one host first, a removal can change two uplinks of a leaf. One pinned host for all leaves is worse.
