# A checksum that matched by chance made the repair of a table panic

**Found by** the scenario `damaged-files` in a full CI run at b7724b9. A producer with one changed bit in a table of 7.4 MB panicked while it repaired that table, and would have at every start.

**Cause.** The repair took the first offset that holds the checksum of a block's earlier bytes for the block's end. A 32-bit checksum matches by chance at one offset in 4 GiB, so about one repair in 600 of such a table,
and one in 70 of a table of 64 MB. Here it cut an intact block of over 9,180 bytes to 3,383. Without the table's index, it also ended the search and dropped all later blocks.

**Fix.** A block's header names the offset of its last column, whose size follows from the row count. Only offsets within that column's reach count, about 40 for each block.
The table of the failed run now yields 784 of its 785 blocks. No cost was measured; the same bytes are read.

**Tests.** `TestValueThatMatchesTheChecksumDoesNotEndItsDataBlock` fails without the fix. `TestDataBlocksWithManyObsoleteRowsAreIntact` checks that the reach suffices.
