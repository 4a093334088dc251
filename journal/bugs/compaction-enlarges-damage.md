# A compaction enlarged damage, and an unreadable sector stopped a node

A design review and an independent test of the nodes changed single bits in the segments of a running node.

| Effect | Cause | Fix |
|---|---|---|
| One bit in a frame's directory lost about 30 certificates at the next compaction | It copied only the frames that it could parse, although the index located every value | After such a scan it also copies the values that the index locates outside those frames |
| A dropped key silently had its earlier value after a compaction and an index rebuild | The drop was only in the index, so the compaction saw an obsolete value | The index records each dropped location, and the compaction writes a deletion for it |
| A second damage in one segment started no scrub | `RepairKey` changed once for each segment | It changes with each drop. A scrub runs to its end and then repeats, since restarting at each drop would take quadratic time |
| `EIO` ended every start, scrub or compaction that read the sector | Only checksum failures counted as damage | Readers of segments and of the index return zeros for such a sector, so the checksums decide. A log counts as lost, and a body file as damaged |

A deletion in the log at each drop was rejected: a sector can be readable again later. For the same reason, a newest segment with an unreadable sector is never truncated. A deletion for every key that the index lacks was rejected, because it would keep one for each pruned key.

The cost is a second scrub after one that found damage. `segmentdb/running_damage_test.go` has the tests.
