# Damaged tables

## Problem

After one changed bit in an `.sst` file, reading that block ended the producer: Pebble's default handler for corruption is fatal.

## Options

| Option | Result |
|---|---|
| Return the error, and write the fetched block again | Reads recover, but every compaction that includes the table keeps failing. Rejected after reading Pebble's source |
| Excise the table's key range | Also deletes that range on every other level, and a table's range may hold the metadata, the alarm or every certificate. Rejected likewise |
| Copy what an iterator can read | An iterator fails across the damaged block, so newer values of its keys are lost. Rejected likewise |
| List the keys of each overlapping table, `Get` each, and ingest the result in place of the range (chosen) | One bit in a data block loses only that block's keys. [A later change](bugs/repair-deletes-intact-blocks.md) reads the intact blocks of a table with a damaged filter, index or footer |

Writes wait during a repair. The read that found the damage is repeated, so callers see only a missing key.

The block store turns a block with a missing key into a gap, which block sync fetches. A compaction may find the damage first, so each repair changes a marker key,
and the store then reads every block once. A block after the state snapshot cannot be a gap at startup, so the head moves back before it.

## What the devnet found

With every table's footer damaged, the producer did not start: Pebble reads a table to cut it at the end of a replaced range, so two overlapping damaged tables blocked
each other's repair. The range now grows to hold both. With that, a producer served all blocks and certificates again after 3 changed bits in one table, after 40 in every
table and index file, and after damage to the end of each, and `audit` passed.

## Limits

Votes, events and a host's buckets in a damaged block are not fetched again by this mechanism. A damaged manifest, write-ahead log or state snapshot still needs the operator.

## Reads during a repair

**Wrong guess:** that `IngestAndExcise` is atomic for readers, so that only writes need the repair's lock. A concurrent `Get` missed an intact key in 94 of 500 repairs,
and in none of 1,000 with the read lock. Reads now wait for a repair (`TestIntactKeyStaysReadableDuringARepair`).
