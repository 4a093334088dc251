# Open finds and untried leads

The README's [known issues](../README.md#known-issues) list each open cause with its expected-failure test. This file has what lacks such a test.

## Open finds

None of these has a test yet. The first three were shown on real processes. The others come from reading, or are documented limits that nobody has reproduced in isolation.

- After an invalid final block, `genesis verify` refuses the stop statements if the operator's node missed the alarm. The runbook says to omit them.
- A restore from a backup that is older than the hosts' buckets cannot finish. `detail` names the missing blocks.
- A new Go client process takes a block as recent for half of `HaltTimeout`, which can hide a halt for 5 s.
- A gateway that is cut off together with most of its hosts takes that for a halt. An upstream that lies about its hop count decides a gateway's going fee.
- `paid_fee` of an export can be empty for a failed transfer before the gateway's first snapshot.
- A survey loses answers whose round trip exceeds 5 s. A seed that stalls within its response delays a first start by 40 s.
- During a halt the first wallets use up the 16 open authors. On a slow chain a wallet postpones its list by up to 20 s.
- A few dishonest peers can impose work or delay through the list hold, receipt queries, invalid votes, ignored block requests and withheld parts.
  Many requesters, a dishonest coordinator, or any requester within 7 blocks of an overdue one can still keep surveys running.
- Each block that needs a leaf whose unpinned uplinks drop envelopes takes about 7 s. With at most four unpinned mesh hosts, a leaf's pinned host fills two of its 8 uplink positions.

## Untried leads

### Could lose data or give a wrong answer

- A manifest that is truncated at a record boundary may open as an older version and delete newer tables.
- A host that signs only lists keeps those signatures in memory, so `record import` or `record create` in that state gives it an old record.
- Replacing mesh hosts' disks one by one may erase the copies of a leaf's last number.
- A node whose fraud proof budget is full of newer proofs does not pull a large one against an older final block, and may miss that alarm.
- A host that never gets a header of the numbers that may resolve a list does not fetch it. A missed deadline then goes unnoticed if every honest host that knows the list was down.
- A producer that only followed an instance, and alone built and lost its certificate, can still confirm the old head.
- A host may answer `listed` for good after 50 failed receipt lookups.
- A late first watch takes a short history if the endpoint with the longer one fails at that moment. In Go it does not count the time of a suspension.
- Seen once, on a starved core: the 740th periodic statement of a store seemed to lack its checkpoints.
- Seen once: a gateway answered 202 during a halt. One may do so for a resubmission during an index rebuild. A stale gateway still serves `/v1/certificates/latest`.
- A producer that restores its history reports ready when its only source pauses.
- `--predecessor-data` converts a database of 0.1.1 before it checks its chain. `genesis verify` checks neither `peers.toml` nor `pinned`.
- A rolled-back signing record together with two seals, a stop statement, a captured committee, and the loss of all producers' disks within a height are outside every simulated seed.

### Could halt, hang or refuse

- If most producers restart after a long halt and at most a third reaches a pool quorum, blocks are slow and their timestamps early.
- An upgrade during a stall writes no body file for a block on which the producer is already locked.
- One host's stop statement can keep another, wiped host from recovering. A successor is refused if the statements skip a descendant of an invalid final block.
- `record stop` refuses a freshly imported directory. A damaged `state-NUMBER.snapshot` fails `gateway export --number`.
- Seen once: on a link with twice the chain's rate, a gateway was still 70 blocks behind after 170 s.
- Mesh hosts whose indexes are equal modulo 4 yield only one default pinned host.
- The flush at a stop may hang on EDQUOT. Lost metadata may turn a producer with a small retention into an archive.
- One unconfirmed refusal may fail a downstream gateway's whole batch.
- An endpoint that has never stated its role and is down blocks the decision that a nonce is pruned, until it is removed. Go's `GetReceipt` asks at most 64 hosts in one call.

## Gaps in the checks

- Three relay tests and two sizing assertions still follow a slower product ([release-check.md](release-check.md#fault-tests-that-changed-since-ec6c716)). `list-flood` only reports whether memory levels off.
  A broken pipe in `overload`, a restart of 5.3 s, rejected shards on 990 hosts and a silent API on 1,000 machines each occurred once, and have no known cause.
  `TestBatchPaysOnceAcrossCrashesAndADamagedIndex` needs over 0.3 cores with `-race`.
- The independent records of requests under faults had at most 16 hosts, verified no signature themselves, and covered few promises of gateways and none of clients.
- No independent test has run the late-answer and lists-only rules, the evidence of a missed deadline, or the fair queues on real processes, or cut the power under the write-ahead log's check.
- `fallback-storm` and the scenarios with leaves fail when a hypervisor takes CPU time from their 32 cores; see [leaf-scenarios-share-cores.md](leaf-scenarios-share-cores.md#what-remains-stolen-cpu-time).
