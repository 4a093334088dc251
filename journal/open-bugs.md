# Open finds and untried leads

The README's [known issues](../README.md#known-issues) list each open cause with its expected-failure test. This file has what lacks such a test.

## Open finds

None of these has a test yet. Most come from reading, or are documented limits that nobody has reproduced in isolation.

- A key that release 0.2.0 paid with surrounding white space is found by its trimmed form only in the Go store that paid it. Other stores, and the TypeScript client, need the original bytes.
- A gateway that is cut off together with most of its hosts takes that for a halt. An upstream that lies about its hop count decides a gateway's going fee.
- `paid_fee` of an export can be empty for a failed transfer before the gateway's first snapshot.
- A survey loses answers whose round trip exceeds 5 s. A seed that stalls within its response delays a first start by 40 s.
- During a halt the first wallets use up the 16 open authors. On a slow chain a wallet postpones its list by up to 20 s.
- A few dishonest peers can impose work or delay through the list hold, receipt queries, invalid votes, ignored block requests and withheld parts.
- `wallet history` on a successor does not say that older transfers are on the predecessor.

## Untried leads

### Could lose data or give a wrong answer

- With 256 stored checkpoints, `saveCheckpoint` can evict the one that the same call needs.
- An endpoint can omit a failed incoming transfer from a complete statement. It moves no money.
- A crash within a line of `wallet watch` merges it with the next run's first line.
- An alarm that a fraud proof raises may not reach gateways. A listed transfer that a host evicts from its pending table may stay `listed` there.
- Pinning a successor clears a stored conflict after checking only the latest certificate.
- A stale gateway still serves `/v1/certificates/latest`. A gateway may answer 202 to a resubmission during an index rebuild.
- An archive gateway replaces the configured `[retention]` sizes with the defaults, and one that stays an archive still prunes certificates (`internal/node/process.go`).
- A producer that restores its history reports ready when its only source pauses.
- `--predecessor-data` converts a database of 0.1.1 before it checks its chain. `genesis verify` checks neither `peers.toml` nor `pinned`.
- A rolled-back signing record together with two seals, a captured committee, and the loss of all producers' disks within a height are outside every simulated seed.
- Seen once: `wallet send --to` pays a public test key's address on a real network, and the TypeScript client spends from such a key.

### Could halt, hang or refuse

- One host's stop statement can keep another, wiped host from recovering. After an invalid final block, a statement that carries its certificate failed the documented successor steps once.
- `record import` on a leaf's new disk finds no genesis. `record stop` refuses a freshly imported directory.
- Consistently slow hosts may never be ready with 100 ms blocks.
- `gateway_mib_per_second` has no upper bound, and is shifted by 20 bits.
- The flush at a stop may hang on EDQUOT. Lost metadata may turn a producer with a small retention into an archive.
- Gateways that list each other may block `POST /v1/fraud-proofs`. Evicted fraud proofs may be fetched again without end. One unconfirmed refusal may fail a downstream gateway's whole batch.
- The Go client discovers roles only at `Open`, so an offline start with over 64 endpoints may miss every producer.
- Seen once: a TypeScript wallet that was upgraded in mid-batch waited for its own reservation. Two stored geneses nearly fill a phone's 5 MiB.

## Gaps in the checks

- `releasecheck` keeps its tolerances for gateways in a halt, for the stale time at 100 ms and for a node that has just fetched a block. It does not require a failed statement to overlap an outage.
  CI runs it without a partition or an invalid bucket.
- The loosened checks and the unexplained observations in [release-check.md](release-check.md) and [test-stability.md](test-stability.md) are unchanged.
- The independent records of requests under faults did not cover two seals, alarms, dishonest hosts, censorship, overload, clock faults or large networks.
- No Go test covers that a host's configuration extends its certificate retention to that of its buckets, and `TestOnlyABackupRecoversBlocksThatTheHostsHaveDeleted` no longer prunes by retention.
- `fallback-storm` and the scenarios with leaves fail when a hypervisor takes CPU time from their 32 cores; see [leaf-scenarios-share-cores.md](leaf-scenarios-share-cores.md#what-remains-stolen-cpu-time).
