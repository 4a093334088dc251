# A changed interval or a halt deleted data within its retention time

Independent tests of the epochs and of recovery raised `block_interval`. From the announcement on, every node answered `pruned` for certificates that were 26 s old, deleted those blocks at its next start, and could not restore a fresh backup. After a halt longer than `bucket_retention_minutes`, the first block made the hosts delete every earlier bucket.

Certificates, votes and blocks converted hours to a count with the latest epoch's interval, and a host's certificates with that of the genesis. Buckets compared timestamps, which include halts.

`epochstore.CountBlocks` now gives each block the interval of its own epoch, and every retention uses it. A bucket expires only if its timestamp is old too. Nothing expires by age while damage has removed the head's epoch, because its interval is then unknown.

Timestamps alone were rejected: they count a halt, and need a search on disk. The cost is that a chain that is slower than its interval keeps data for longer, up to the limits in bytes.

`TestRetentionCountsEachBlockWithTheIntervalOfItsEpoch`, `TestRetentionAgeHoldsAcrossAChangeOfTheInterval` and `TestHaltDoesNotCountAsRetainedTime` show it.

One of the test's scripts waits for either a pruned certificate or two more epochs of 24 hours, so after the fix it ends in a timeout. With a fixed wait of 15 s in that place, its restore succeeds.
