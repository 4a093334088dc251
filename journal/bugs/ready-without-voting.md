# Nodes were ready although they could not vote

Independent tests of the core, of inclusion lists and of a merchant's use found these on real processes. Readiness followed only the arrival of certificates,
which a node also gets from hosts. An operator who waits for `/readyz` before restarting the next node could therefore halt finality.

| Case | Was | Is |
|---|---|---|
| A host reaches no producer | Ready | Not ready without a vote since its start, or on the final blocks of one stall timeout |
| A producer reaches no other producer | Ready most of the time, and admitted transfers that it could not forward | Neither, after 2 s without heartbeats of a quorum |
| The chain has reached the last number of a host's stop statement | Ready | Not ready, and `detail` names the statement |
| A producer restarts or catches up during a halt | Admitted transfers for one stall timeout | Refuses while its head is older than that timeout |
| Missing leaves halt the chain | Producers counted all stake as reachable, because a vote counted as missed only after a pool quorum had voted | Producers name each leaf whose vote is 2 s overdue |
| Producers are catching up | Were named as unreachable | Are reachable while their heartbeats arrive |
| No peer has the certificate or the lists that the next block needs | `detail` had no cause | `detail` names them |

Naming every host with an overdue vote was rejected: where producers withhold a bucket, connected hosts would be blamed for it.

## Cost

A host becomes ready up to one block later, and one that is too slow to vote on any block is [not ready](outpaced-host-not-ready.md). The producers of a new chain whose genesis
timestamp is older than the stall timeout refuse transfers with `not_ready` until the first block.

## Tests

`readiness_test.go` in `checker` and in `producer`.

## Still open

| Bug | Why | Test |
|---|---|---|
| A producer or gateway that starts during a halt, with a clock that is behind by about the halt's length, is ready for one stall timeout | An old block and a wrong clock look the same | `TestKnownBugOldBlockCountsAsCurrentOnAClockThatIsBehind` |
| A producer that was just cut off serves the previous block for one interval plus 500 ms | Excluding that takes a round trip to a quorum for each read | `TestKnownBugProducerThatWasJustCutOffServesThePreviousBlock` |
