# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and the wrong guesses. [docs/](../docs) describes the product as it is. An entry is not updated when a later one replaces its design, except for the sections on current policy that docs/ links to. [bugs/](bugs) has one entry for each single bug.

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [A receipt's wait, part by part](receipt-wait.md)
- [Baseline](baseline.md)
- [Comparison with CometBFT](cometbft-comparison.md)
- [Runs on 100, 300 and 1,000 machines](separate-machines.md)
- [Throughput](throughput.md)
- [What a transfer costs](transfer-cost.md)
- [A declared capacity](declared-capacity.md)
- [Memory and garbage collection](memory.md)
- [Generating the load of phones](phone-load.md)

## Ordering and blocks

- [Ordering](ordering.md)
- [Syncs on the way to a seal](ordering-syncs.md)
- [A stable leader](stable-leader.md)
- [Proposal bodies, pacing and timeouts](proposal-bodies.md)
- [Overlapped execution](overlapped-execution.md)
- [The critical path, and two blocks in flight](pipeline.md)
- [The seal is the committees' seed](seal-as-seed.md)
- [Sequential buckets](sequential-buckets.md)
- [A slow producer and its own users](slow-producer.md)
- [Producer recovery](producer-recovery.md)
- [Lagging sources](lagging-sources.md)
- [The way in and out under faults](gateways-under-faults.md)

## Admission and overload

- [Admission by delay](admission-by-delay.md)
- [Backlog by the final rate](backlog-by-final-rate.md)
- [Overload](overload.md)
- [Shedding phones by queueing delay](load-shedding.md)
- [Cheap and prompt refusals](cheap-refusals.md)
- [A limit on the rate of refusals](refusal-rate.md)
- [Mempool](mempool.md)
- [The mempool's cost](mempool-cost.md)
- [Waiting for receipts](receipt-waiters.md)
- [Receipts stayed slow for 12 s after a stall](recovery-after-a-stall.md)

## Relay and votes

- [Transport: a full mesh of 1,000 nodes](transport.md)
- [Relay: one route rule, and no parity](relay.md)
- [Relay: erasure-coded shards](relay-erasure-coding.md)
- [Home producers](home-producers.md)
- [What a producer sends](producer-traffic.md)
- [Buckets on the relays before the seal](prepositioned-buckets.md)
- [Backup committees](backup-committees.md)
- [One vote message for all buckets](single-vote-message.md)
- [Merged vote batches](merged-vote-batches.md)
- [Vote aggregation](vote-aggregation.md)
- [Active hosts](active-hosts.md)
- [Partial sums for lists, approvals and surveys](partial-sums.md)
- [Address gossip](address-gossip.md)
- [Leaf hosts](leaf-hosts.md)
- [A start with slow leaves](cold-start.md)
- [Queries that every leaf answers alone](queries-of-every-leaf.md)
- [One working uplink did not suffice](single-uplink.md)

## Lists, fraud proofs and recovery

- [Inclusion lists](inclusion-lists.md)
- [Lists that slow each other](list-congestion.md)
- [What a list costs a slow pool](list-cost.md)
- [Spreading fraud proofs and evidence](fraud-proofs.md)
- [Host recovery](host-recovery.md)
- [Dishonest hosts imposed work on others](imposed-work.md)
- [One finality tracker and one health monitor](finality-and-health.md)
- [Evidence that a successor starts from the last final block](successor-evidence.md)

## Cryptography

- [Signature verification](signature-verification.md)
- [Vector signature verification](vector-signature-verification.md)
- [AVX2 signature verification](avx2-signature-verification.md)
- [Batched hashing](batched-hashing.md)
- [Batched proofs of possession](batched-proofs-of-possession.md)
- [State trie: proofs, storage and block execution](state-trie.md)
- [Genesis, keys and the seal ceremony](genesis-and-keys.md)

## Storage

- [Block storage](block-storage.md)
- [Segment files](segment-files.md)
- [Transaction index](transaction-index.md)
- [Telling a torn write from damage in a log](log-synced-size.md)
- [Damaged tables](damaged-tables.md)
- [An online backup of the balances](producer-backup.md)

## Membership

- [Decisions for protocol version 3](version-3-decisions.md)
- [Review of protocol version 3](version-3-review.md)
- [Protocol version 3: the unbuilt rule, and the naive versions](version-3-specification.md)
- [Seams for epochs and for aggregating hosts](epoch-seams.md)
- [Switching epochs on running nodes](epoch-switch.md)
- [Notices: joining, leaving and forfeits](notices.md)
- [Following members that change](changing-members.md)
- [Running version 3, and migrating to it](migration.md)
- [Retiring protocol version 1](retiring-version-1.md)
- [The successor of a chain with stakes](successor-with-stakes.md)
- [Epochs in the phone client](phone-epochs.md)

## Gateways and clients

- [Gateways](gateways.md)
- [One age rule replaces head confirmation](head-age-rule.md)
- [Light client and load generator](light-client.md)
- [The phone client](phone-client.md)
- [The phone's native verifier](native-verifier.md)
- [How a wallet delivers a payment](wallet-delivery.md)
- [The Go client's store and idempotency across devices](wallet-store.md)
- [Reservations: one order, several devices](wallet-reservations.md)
- [One ID paid twice in two forms](idempotency-key-forms.md)
- [A watch starts from a checkpoint](watch-start.md)
- [Sponsors, external signers and prepared payments](sponsored-fees.md)
- [Payment requests](payment-requests.md)
- [Notifications for a backend](notifications.md)
- [Nodes prove an account at the genesis](genesis-account-proofs.md)
- [Watching the producers](monitoring.md)

## Structure and tests

- [Splitting the producer and the host into components](components.md)
- [Simulating the production state machines](simulation.md)
- [Checking two blocks in flight](pipeline-check.md)
- [Scenarios with dishonest nodes](byzantine-scenarios.md)
- [Crash, partition and overload scenarios](crash-scenarios.md)
- [Lists and active hosts on 32 cores](leaf-scenarios-on-32-cores.md)
- [Release check](release-check.md)
- [Wallets against a replay, on version 3](wallets-against-a-replay.md)
- [Release review](release-review.md)
- [Test stability](test-stability.md)
- [One queue for CI](ci-queue.md)
- [Untried leads and gaps in the checks](open-bugs.md)
