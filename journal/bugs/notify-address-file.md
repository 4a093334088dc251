# `notify` passed payments while its address file was incomplete

**Found by** an independent test of the connectors. No fault was needed.

| Trigger | Cause | Fix |
|---|---|---|
| `query > addresses.txt` ran while a block arrived, or at a start | An empty or partial file is valid, and the position advanced | The lookback below. A file that has become empty pauses delivery |
| `sort -u` moved rows above the header | A line counted as a row only with an address and a digit in another cell | With one required column, any line with an address is a row, and so an error. Repeated headers and byte order marks of concatenated files are accepted |
| One append a second to 3 million addresses | Each change parsed 190 MB, for each block or sponsor request | A hash of the parsed text shows that only rows were appended, also with the line break before each, which an independent test found missing. Blocks and requests that preceded a read share it |

**The lookback.** No reader can tell a prefix of a rewritten file from a complete file, or from an append: `{a}`, an unseen `{a, b}` and a half-written `{a}` look like no change.
So the notifier stores an 8-byte prefix of each recipient that the file lacked, for an hour of the chain's time. When an address appears, each block with its prefix goes to the retry queue, which downloads it again.
The prefixes are synced before the position, so a restart keeps them.

**Rejected.**
- Waiting while the file lacks a known address. A deliberate removal then stops all delivery, and an address that no read saw is still lost.
- Remembering every address for good. A restart is the documented way to stop following one.
- Replaying the last minutes at each start. It repeats webhooks after every clean restart, and stalls if those blocks are pruned.
- A lease on the file, to detect a writer. It needs ownership, an appender may keep the file open, and a failed query leaves no writer.

**Cost.** 144 MB of memory, and up to twice that on disk, at 5,000 distinct unlisted recipients a second. A new address may get webhooks of the hour before it was listed.
A file that has some addresses and lacks others for over an hour is a removal, since nothing tells the two apart.

**Tests.** `TestAddressThatAPartlyWrittenFileLackedGetsItsWebhooks`, `TestEmptiedAddressFileHoldsThePositionBeyondTheLookback`, `TestAddressFilesAsPeopleSaveThem`, `TestFollowedFileEqualsAFreshRead` and `TestAppendedRowsAreParsedWithoutTheEarlierOnes`.
