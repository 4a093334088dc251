# A leaf could not import its signing record on a new disk

An independent test of the operator's tools moved a leaf that had only `genesis_hash` and `seeds`. Its genesis was in the old data directory, and `checker record import` did not ask the seeds.
The record commands now fetch a missing genesis as a start does, at no other cost. `TestLeafJoinsFromSeedsWithOnlyItsKeys` shows it.
