# A truncated table stopped a node at every start

An independent record of requests under random faults removed the last 100 bytes of a `database/*.sst`. Every role then exited with "object size mismatch", although the same bytes as zeros were [repaired](../damaged-tables.md).
Pebble compares each table's size with the manifest before any read can start a repair.

A start now extends such a table with zeros to its recorded size, and opens the database again. The usual repair then keeps its intact data blocks. It costs nothing otherwise.
Turning Pebble's check off was rejected: it also finds a missing table, or a complete one from another database, and both still need the operator.

`TestTruncatedTableKeepsItsIntactDataBlocks` and `TestMissingOrForeignTableIsRefused` show it.
