# Untried leads and gaps in the checks

The [known issues](../README.md#known-issues) list each open cause with its expected-failure test. This file has what lacks such a test.

## Untried leads

### Could lose data or give a wrong answer

- `notify` treats an address that a nonempty file lacks for over an hour as removed. `--after` discards that hour's record, and a queued block of a predecessor or a pruned block is only reported.
- A sponsor's directory from an older backup restarts part of its limits. A signature lasts for 24 hours of blocks, so after a halt or a longer interval several periods' fees can be paid in one. An accounts file that is briefly empty gives 403, which removes phones' queued payments.
- A request that is issued again after its payment gets a later start, so `request-status` of the new URI says `open`. An `Invoice` without a start has no lower bound. A queued TypeScript payment of a request may be signed on a successor.
- A queued deposit whose block is pruned is hidden from `stake bond`.
- A replaced archive is disconnected after two epochs. By reading, its successor then stays not ready and needs a file backup of it.
- A wiped host skips a bucket whose only other holder is down for over 30 s, and asks 4 hosts for each certificate. Buckets that damage removes are not fetched again. Peers of build a65195e7 ignore its requests.
- Copying a migration's plan over the genesis file skips the check of the signed settings. By reading, a holder drops a last number if it lacks the earlier pool's hosts, as after an import during a change of the pool.
- Stored votes and double-vote evidence use the epoch of the header's own number, so votes for a header with a false number may be missing.
- A batch whose transfers are all refused answers with the first error only, which a client may apply to a transfer whose own answer is `pruned`.
- The check of `max_draws` covers only the current pool size, and the capture check counts the largest host's share only at the genesis.
- In Go, one call's timeout may withdraw another call's unsigned payment of the same key. A forward clock step under 2 minutes may give a false `too_late`.
- A newest segment that is truncated while its index is lost looks like an older backup: the node fetches the blocks again and reports nothing. One lost segment can hold both copies of an alarm ([segment-files.md](segment-files.md)).
- By reading, a migration from Pebble may still drop undamaged keys where a range deletion hides a damaged block.
- A rolled-back signing record together with two seals, a stop statement, a captured committee, and the loss of all producers' disks within a height are outside every simulated seed.

### Could halt, hang or refuse

- No failing run of `censor` or `pinned-host` was traced. The wallet's cause is fixed; a second suspect is that `inclusion/pacing.go` gives turns to authors that have already proposed.
- Epochs need over half of the stake to run for two grace periods with right clocks. The proposer sets an update's timestamp before its own check, which can outlast a grace period of 1 s. By reading, no list forms during a halt in an epoch's last three blocks.
- By reading, lowering `min_fee` may make producers ignore each other's transfers for 10 s. `audit --follow`, a gateway's batch interval and a sponsor's longest expiry take the interval of the latest or the genesis epoch.
- A wallet that knows an announced `bond_amount` could not bond until that epoch, in one run. A repeated `stake apply` failed once because the configuration applied during the command.
- A gateway without a state waited up to 28 s while its upstream offered an older shared snapshot. One returned a receipt only at the timeout of `wait=final`, after a snapshot had skipped that block. Gateways never answer `dropped`, and `wait=final` reports it only at its timeout.
- A version 1 `state.snapshot` above the head, whose epoch is lost, ends the start. A producer that an earlier build advanced past epoch 1 without the migration needs an empty data directory.
- If no endpoint completes an answer, only the size limit or the caller ends a wallet's download above 32 kbit/s. If most endpoints quickly answer that they lack a page, the one that has it gets little more than the plain timeout, so Go may fail at 128 kbit/s.
- A leaf forgets proven addresses at a restart, so its dials of a mesh host that is down then back off for up to a day. A proven address that passes to a third party is redialed without a bound.
- Root can run a node in an empty volume of another user, but `producer restore` refuses that volume.
- A seed's address book can name private addresses for founders.
- Go and TypeScript derive different references for a key with over 30 combining marks, so only one accepts such a prepared file.
- At full size, a load above the capacity gets far fewer receipts in time than its blocks carry, and single orderings take seconds ([where-the-time-goes.md](where-the-time-goes.md#the-last-runs-at-full-size)).
- At full size, a paused site and a killed producer with paused hosts cost twice as much as in an earlier visit, and `global` links had a p99 of 4.6 s through one gateway. No cause was isolated.
- With 10 ms blocks at 5,000/s on one machine, three of six runs had a p99 of 122 to 127 ms in place of about 50, and 180 extra requests. Release 0.3.0 had no such run in three. Five runs on another machine had 38 to 51 and no extra request.
  Resends after a delay of 100 ms would fit.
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
- Without an archive and with 24 s of retention, two phones that shared accounts with other devices stayed refused in one of five runs. It looks like the documented need for an archive, and was not isolated.
  A nearly full storage of 0.2.0 that cannot list its keys may stay blocked after pruning.
- A censored Go wallet may stay `unresolved` once its transfer has left the hosts' index. Two loads under faults each had two `incomplete_history` refusals, which were not isolated.
- By reading, a link below about 1 Mbit/s cannot fetch a genesis of 5.1 MB within the timeout of 40 s.
- Seen twice under CPU overload: 100 `wallet send` processes with one state directory timed out on `chain.lock`.

## Why some known issues stay open

- A new key that stays queued: skipping the search at the first read could pay twice, since a copy of the storage may have paid meanwhile. It needs a proved lower bound on the block at which the request was stored.
- A listed transfer's lost receipt needs a block range in the API and in a new message between hosts. A shared budget for rebuilding old pools, for an old proof of funds, would be used up by the same junk.
- A backup that is older than the hosts' buckets: no node has the data. `BucketchainBackupExpiring` fires before that.
- A wiped node whose address book has no running node needs a new handshake. Pending evidence in a successor needs a new handover format.

## Gaps in the checks

- No fault scenario limits a link, so the fixes of [repeated requests](bugs/repeated-requests-fill-links.md) have only component tests in CI. The clients' slow links were tested without a deep TCP queue.
- Only scripts on real processes show a restore of buckets across an epoch without a bond table, a censor's padded false epoch, and a Go sender whose clock is set back. [Some changed tests](bugs/test-review-after-the-fixes.md) are weaker or unchecked.
- Read errors are tested for segments, the index and `ordering.log`, and not on real processes. The test that changes every parameter has no gateway, client or connector.
- One seed in eight catches the planted bug `producers_choose_notices`, and others may be as fragile. `cmd/bucketchain/epochs_test.go` expects exact rewards, so a host that stalls for whole epochs can fail it.
- Three relay tests and two sizing assertions still follow a slower product ([release-check.md](release-check.md#fault-tests-that-changed-since-ec6c716)). `list-flood` only reports whether memory levels off.
  A broken pipe in `overload`, a restart of 5.3 s, rejected shards on 990 hosts and a silent API on 1,000 machines each occurred once, and have no known cause.
  `TestBatchPaysOnceAcrossCrashesAndADamagedIndex` needs over 0.3 cores with `-race`.
- The independent records of requests under faults had few hosts, and covered the promises of gateways in part. That of the wallets had no forging endpoint or wrong clock.
- No independent test has run the fair queues, an old fraud proof against a full budget, a disk quota or an export with a damaged snapshot on real processes.
- `fallback-storm`, `list-flood`, `list-load` and the scenarios with leaves can fail when a hypervisor takes CPU time from their 32 cores; see [recovery-after-a-stall.md](recovery-after-a-stall.md) and [leaf-scenarios-share-cores.md](bugs/leaf-scenarios-share-cores.md#what-remains-stolen-cpu-time).
