# Every honest approver lost an update

A planted-bug test failed because its first violation was of `progress`, not `epochs`. The first guess was a race among its seeds, and the first fix let it continue past other promises. That would have hidden the finding: seed 69 with `-epoch-duration 4s` fails without the planted bug too. The fix was dropped.

In that seed two honest hosts and a dishonest one approved an update, and both honest ones then got old disks. The epoch was announced, and no honest host could compute its bond table. The dishonest host served garbage.
The adversary, which plays all producers and cooperates after healing, never served a table. So the chain halted 7 numbers before the boundary.

An approval guarantees an honest holder only while disks keep what they have synced. Real producers store each update that they check, and serve its table, so this halt needs the lost disks and producers that all withhold. Those can halt the chain anyway.
No rule changed. `docs/guarantees.md` states the case, and the adversary now serves the table after healing, but only if a disk was replaced and no honest host holds the table or its update. A reviewer asked for the second condition, since the first alone could hide a fault of downloads between hosts.
