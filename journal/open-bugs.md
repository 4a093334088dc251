# Untried leads and gaps in the checks

The [known issues](../README.md#known-issues) list each open cause with its expected-failure test. This file has what lacks such a test.

## Untried leads

### Could lose data or give a wrong answer

- Replacing every host's disk removes the buckets that a recent backup needs, without a warning.
- By reading, after a halt that is longer than `bucket_retention_minutes`, the next block expires the buckets that a recent backup needs.
- A batch row that has an unquoted thousands separator and also lacks its ID is misread ([csv-rows-misread.md](bugs/csv-rows-misread.md)).
- A newest segment that is truncated while its index is lost looks like an older backup: the node fetches the blocks again and reports nothing. One lost segment can hold both copies of an alarm ([segment-files.md](segment-files.md)).
- By reading, a migration from Pebble may still drop undamaged keys where a range deletion hides a damaged block.
- A rolled-back signing record together with two seals, a stop statement, a captured committee, and the loss of all producers' disks within a height are outside every simulated seed.

### Could halt, hang or refuse

- At full size, a load above the capacity gets far fewer receipts in time than its blocks carry, and single orderings take seconds ([where-the-time-goes.md](where-the-time-goes.md#the-last-runs-at-full-size)).
- At full size, a paused site and a killed producer with paused hosts cost twice as much as in an earlier visit, and `global` links had a p99 of 4.6 s through one gateway. No cause was isolated.
- With 10 ms blocks at 5,000/s on one machine, three of six runs had a p99 of 122 to 127 ms in place of about 50, and 180 extra requests. Release 0.3.0 had no such run in three. Five runs on another machine had 38 to 51 and no extra request.
  Resends after a delay of 100 ms would fit.
- The scenario `censor` at depth 1 took 3.1 s to a list, against its limit of 3 and a usual 0.9, in one of 9 runs of this build and one of 4 of 68457867. That would be four held blocks, but the cause was not traced. With twelve runs at once on 32 cores, both builds always failed.
- With large-pool timers forced and direct answers nearly disabled, two of 400 seeds got no receipt through a host. Dishonest pinned hosts are suspected.
- By reading, `handleValidity` can credit a late block of round 0 to the leader of round 1 ([stable-leader.md](stable-leader.md)).
- A restarted mesh host accepts leaves before producers use it, and some leaves then avoid it for a minute ([active-hosts.md](active-hosts.md)).
- By reading, a snapshot of an epoch whose state the node has skipped may be refused, and the fault scenarios' observer retries a false epoch proof without reporting it.
- A gateway at three times its capacity lets many phones time out unrefused, probably in the kernel's accept queue. Over HTTPS a shed connection is only closed.
- The Go `SendBatch` still resubmits after a partial refusal, and only `bench` uses `stream=true`. `bench` waits until its timeout for another client's unfunded transfers.
- By reading, a leader with a slow clock causes brief refusals of reads at intervals above about 3 s, and a command's last error message can block on a full standard error.
- If most producers restart after a long halt and at most a third reaches a pool quorum, blocks are slow and their timestamps early. Producers that are 55 s and 80 s ahead together may stall some blocks for 20 s.
- A certificate more than 64 numbers after an invalid final block, with no headers between them, still refuses the successor.
- The 16 certificates that a host fetches for a deadline may evict its recent ones and delay a vote.
- Seen once: on a link with twice the chain's rate, a gateway was still 70 blocks behind after 170 s.
- Without an archive and with 24 s of retention, two phones that shared accounts with other devices stayed refused in one of five runs. It looks like the documented need for an archive, and was not isolated.
  A nearly full storage of 0.2.0 that cannot list its keys may stay blocked after pruning.
- A censored Go wallet may stay `unresolved` once its transfer has left the hosts' index. Two loads under faults each had two `incomplete_history` refusals, which were not isolated.
- By reading, a link below about 1 Mbit/s cannot fetch a genesis of 5.1 MB within the timeout of 40 s.
- Seen twice under CPU overload: 100 `wallet send` processes with one state directory timed out on `chain.lock`.

## Gaps in the checks

- Three relay tests and two sizing assertions still follow a slower product ([release-check.md](release-check.md#fault-tests-that-changed-since-ec6c716)). `list-flood` only reports whether memory levels off.
  A broken pipe in `overload`, a restart of 5.3 s, rejected shards on 990 hosts and a silent API on 1,000 machines each occurred once, and have no known cause.
  `TestBatchPaysOnceAcrossCrashesAndADamagedIndex` needs over 0.3 cores with `-race`.
- The independent records of requests under faults had few hosts, and covered the promises of gateways in part. That of the wallets had no forging endpoint or wrong clock.
- No independent test has run the fair queues, an old fraud proof against a full budget, a disk quota or an export with a damaged snapshot on real processes.
- `fallback-storm`, `list-flood`, `list-load` and the scenarios with leaves can fail when a hypervisor takes CPU time from their 32 cores; see [recovery-after-a-stall.md](recovery-after-a-stall.md) and [leaf-scenarios-share-cores.md](bugs/leaf-scenarios-share-cores.md#what-remains-stolen-cpu-time).
