# A host counted a missing leaf as reachable

Left from the [readiness fixes](ready-without-voting.md), which independent tests on real processes prompted. When missing leaves halted the chain, a host's `detail` and `reachable_stake_ratio` counted them as reachable.
A host sees no votes, and has a route to every leaf whether or not that is running.

For a host without a direct link, a host now uses the reports that it already polls for `/v1/participation`: that host is missing if most producers call it unresponsive. A connected host is never named,
so producers that withhold a bucket cannot blame it. Probing every leaf during a halt was rejected, because that is quadratic in the hosts. So was the latest report alone, which one producer could falsify.

It adds no message. The status lags by up to one polling cycle, which is 10 s for every 128 hosts. `TestHostNamesTheLeafThatHaltsFinality` shows it, and so waits 5 s longer than the producer's test.
