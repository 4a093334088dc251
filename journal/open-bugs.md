# Open finds and untried leads

The README's [known issues](../README.md#known-issues) list each open cause with its expected-failure test. This file has what lacks such a test.

## Open finds

None of these has a test yet. Those with figures of runs were shown on real processes. The others come from reading, or are documented limits that nobody has reproduced in isolation.

- An upgrade from 0.2.0 during a stall with lists, and then the loss of every producer's `database/`, halted finality in 3 of 6 attempts. Hosts of 0.2.0 stored no certified lists, which is the inferred cause.
- A seed that stalls within its response delays a first start by 40 s.
- On a slow chain a wallet postpones its list by up to 20 s.
- A few dishonest peers can impose work or delay through the list hold, receipt queries, invalid votes, ignored block requests and withheld parts. A dishonest coordinator can keep surveys running.
- With at most four unpinned mesh hosts, a leaf's pinned host fills two of its 8 uplink positions.
- In a halt, the third of three chained gateways with round trips of 300 ms refused 55% of the reads in one run, because a confirmation ages in transit.
- A gateway of 0.2.0 states no confirmation age, so a cycle of gateways with one of them serves old balances until its stall timeout.

## Untried leads

### Could lose data or give a wrong answer

- A producer that restores its history is ready once its only source has been silent for 10 minutes, or if it restarts while that source is down.
- Replacing every host's disk removes the buckets that a recent backup needs, without a warning.
- With over 16 stop statements, a host that loses its record may restore the higher copy of a last number that was lowered. One that loses it before the owner is ready may count as a holder without a copy.
- A host that was down at a list's deadline, and stops again before it has fetched the certificates, does not check that list.
- A producer that only followed an instance, and alone built and lost its certificate, can still confirm the old head.
- Seen once: a producer behind a growing inbound delay served balances that were 3.6 s old while it was ready. A steady delay is untried.
- TypeScript starts a block scan before it has saved its first position, and a second tab's first position may override an earlier tab's.
- Small imports may fill a phone's storage to about 1.3 KB free.
- With timeouts of 5 s under faults, phones returned 97 `final` results without a receipt, and none with 15 s. The timeout is the likely cause.
- A rolled-back signing record together with two seals, a stop statement, a captured committee, and the loss of all producers' disks within a height are outside every simulated seed.

### Could halt, hang or refuse

- If most producers restart after a long halt and at most a third reaches a pool quorum, blocks are slow and their timestamps early. Producers that are 55 s and 80 s ahead together may stall some blocks for 20 s.
- A certificate more than 64 numbers after an invalid final block, with no headers between them, still refuses the successor.
- The 16 certificates that a host fetches for a deadline may evict its recent ones and delay a vote.
- Seen once: on a link with twice the chain's rate, a gateway was still 70 blocks behind after 170 s.
- Without an archive and with 24 s of retention, two phones that shared accounts with other devices stayed refused in one of five runs. It looks like the documented need for an archive, and was not isolated.
  A nearly full storage of 0.2.0 that cannot list its keys may stay blocked after pruning.
- A cut-off producer's `detail` can suggest restoring a backup. Before its first update, `wallet watch` says "has not started" even with a stored position.
- A second upstream whose genesis takes over 5 s is left out of the agreement on the predecessor certificate without a warning.

## Gaps in the checks

- Three relay tests and two sizing assertions still follow a slower product ([release-check.md](release-check.md#fault-tests-that-changed-since-ec6c716)). `list-flood` only reports whether memory levels off.
  A broken pipe in `overload`, a restart of 5.3 s, rejected shards on 990 hosts and a silent API on 1,000 machines each occurred once, and have no known cause.
  `TestBatchPaysOnceAcrossCrashesAndADamagedIndex` needs over 0.3 cores with `-race`.
- The independent records of requests under faults had few hosts, and covered the promises of gateways in part. That of the wallets had no successor, censorship, forging endpoint or wrong clock.
- No independent test has run the fair queues, an old fraud proof against a full budget, a disk quota or an export with a damaged snapshot on real processes.
- `fallback-storm`, `list-flood`, `list-load` and the scenarios with leaves can fail when a hypervisor takes CPU time from their 32 cores; see [recovery-after-a-stall.md](recovery-after-a-stall.md) and [leaf-scenarios-share-cores.md](leaf-scenarios-share-cores.md#what-remains-stolen-cpu-time).
