# One upstream blocked a gateway's fraud proof route

A review of the gateway found this by reading, and an independent test of gateways showed it on real processes. A gateway verifies one submitted proof at a time, and held that slot until all 16 upstreams had answered.
With one hung upstream, or a gateway that listed this one and returned the proof, each submission took the 2 s timeout, followed by the route's proportional pause.

The gateway now answers when the first upstream has taken the proof. That alone would let two gateways pass it back and forth without end, so a taken proof is not forwarded again for a minute.
Forwarding only to producers and hosts was rejected, because a gateway may list none. The cost is a table of 4,096 keys.

`TestFraudProofIsForwardedOnceAndWaitsForNoSlowUpstream` shows it.
