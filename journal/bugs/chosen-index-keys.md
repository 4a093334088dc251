# A sender could choose colliding index keys

## How it showed

Independent tests of gateways and of a merchant's flow paid addresses that share an account's first 8 bytes. After 400,000 such transfers, an empty page of that account
with `limit=1` took 0.77 s of CPU time, and a few such requests made other balance reads fail with 429.

## Cause

An account's index key was the start of its address, and a recipient is any 32 bytes. A lookup read and proved each entry of the key before it compared the address.

## Fix

A key is now a keyed hash of the whole address: SHA-256 with a secret in the block store's metadata for the index files, and `hash/maphash` with a seed of the process for
blocks in memory, whose entries are computed before they reach a store. A page thus reads at most `limit` + 1 transactions, so it needs no cancellation.
An unkeyed hash was rejected: two addresses with the same 63 bits take about 2^32 attempts, and the attacker may query either.

## Cost

The index files have version 2. The first start, and a start after the loss of the metadata, index every stored block again before the node serves.
Writing a run takes two more hashes for each transfer, and no longer reuses a block's account entries from memory.

## Tests

`TestAddressWithTheSamePrefixSharesNoIndexEntry`. The upgrade test opens the index files of earlier releases.
