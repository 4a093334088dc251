# The third of three chained gateways refuses reads in a halt

Superseded by [head-age-rule.md](../head-age-rule.md).

Open. An independent test of gateways saw it refuse 55% of the reads, with round trips of 300 ms. `TestKnownBugThirdChainedGatewayRefusesReadsInAHalt` reproduces it with 53% on a simulated clock.

In a halt a confirmation lasts 1.5 s from the producer's answer. Each gateway adds its round trip, and the time until its next answer, which is up to 500 ms. The third one's confirmation is thus up to about 2.2 s old.
No answer is wrong, and a gateway that also lists a producer, or hosts with a third of the stake, is not affected.

| Attempt | Result |
|---|---|
| Polls every 100 ms, or back to back on a slower link | The third gateway refused 0 to 37% of the reads, depending on the phases of the polls, and a fourth 32 to 100%. Upstreams get up to five times the requests |
| A longer life for a confirmation, or omitting the round trip | Not built. Gateways that are cut off would serve old balances for longer, as they did [before](stale-head-confirmations.md) |
