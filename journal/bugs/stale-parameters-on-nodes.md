# Nodes used a parameter of the wrong epoch

Independent tests of configuration changes found the first three, and reading the others.

| Effect | Cause | Fix |
|---|---|---|
| One transfer from before a rise of `min_fee` stopped inclusion lists, and hosts banned each other | A host verified it once and kept forwarding it. Authors verified it in the slot's epoch, and banned the sender | Forwarders and authors skip a candidate below the slot's `min_fee`, and a host drops it once the open slot refuses it |
| After `block_interval` fell, stale reads and readiness kept the longer limits for a whole epoch | The limit took the longer interval of the two latest known epochs | `Chain.GetHeadInterval` takes those of the head and of its child |
| `bench` got only refusals after a rise | It read `min_fee` from the genesis file | It follows the verified epochs, and fetches an announced one before it signs |
| After `max_block_transactions` rose, the mempool kept its size until a restart | The size was computed at startup | `Pool.SetConfig` follows the current epoch |
| From the announcement of a much shorter interval, a gateway ended its feeds between two blocks. Garbage collection kept the interval of the start | They read the latest known epoch | They read the head's |

A run of `bench` that has signed its transfers before an announcement still pays the earlier fee.

**Tests.** `TestEveryParameterRisesAndFallsUnderLoadWithLists`, `TestAgeLimitFollowsTheLongerIntervalOfTheHeadAndItsChild`, whose predecessor never advanced the head and so expected the fault, `TestPoolFollowsANewConfig`, `TestFeedTimeoutFallsWithTheIntervalAndNotWithItsAnnouncement` and `TestBenchPaysARaisedMinFee`.
