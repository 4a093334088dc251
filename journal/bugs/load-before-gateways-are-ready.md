# Phones started before any gateway was ready

A comparison of two builds on a quiet 32-core machine found this. The network had 8 producers, 8 hosts, 20,000 checkers, 3,000,000 accounts,
15 ms blocks and 2 gateways, and the load was `bench --rate 5000 --duration 30s --phones`. The receipt p99 of three runs rose from 91, 91 and 148 ms
to 2,601, 3,650 and 30,008 ms. Blocks of 1 s, and batches without gateways, were unaffected.

## Cause

A gateway's first start [verifies every proof of possession](fetched-genesis.md) of the genesis that it fetches, and only then downloads a snapshot
and the blocks after it. `devnet` waited at most 10 s after the first final block for its last nodes, and `bench` waited only for producers.
So the load could begin while no gateway was ready. Phones that know a gateway know no producer, which left them the hosts' inclusion lists.

On 21 shared cores, the gateways of release 0.2.0 were ready 8 s after they had started to listen, just within that limit. With the verification they
began to listen 20 s after their first log line and 6 s after `devnet.json` was written. Under the load, their snapshots then took 25 and 28 s instead of 7 s.

## Fix

- `devnet` waits up to 2 minutes while a gateway is not ready. Other nodes keep the limit of 10 s. The fault scenarios start their networks the same way.
- `bench --phones` waits for one ready gateway if any gateway answers.

## Wrong guesses

The new syncs, the shared forward attempts and the client's store reads were suspects. With ready gateways, both builds ran at the same time on the same
overloaded cores, five times at 1,500 or 2,000 transfers a second. The new nodes had the lower receipt p99 in four, and a gateway used between 7% less and 13% more CPU.
Two earlier pairs of consecutive runs beside other work favored the old build, by a factor of 3. That noise can hide a small cost, but no run collapsed.

## Rejected

Without the verification, one upstream could leave false proofs in the stored genesis for good. In the background it would take the same cores during the first payments.

## Cost

`devnet` returns later: after 35 s instead of 22 s for the network above, in one run each on those shared cores. A gateway's first start still includes the verification.
Its snapshot is also later, so an archive gateway fetches older blocks for about 2 s after it is ready.
`bench` cannot know the role of an endpoint that does not listen yet, so with `--endpoints` the gateways must have started.

## Tests

`TestStartWaitsLongerForAGatewayThanForAHost` and `TestPhonesWaitForAReadyGateway`.

The comparison on a quiet machine was repeated with the fix, and no run collapsed. [Its figures](votes-before-durable-data.md#cost) are with the cost of the added syncs.
