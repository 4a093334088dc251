# Release review

## Problem

The packages were tested against their own reading of the protocol. This pass read `protocol`, `wire`, `signer`, `checker`, `inclusion`,
`aggregator`, the receiving side of `relay` and the message handling of `producer` and `gossip` against
[docs/protocol.md](../docs/protocol.md) and the libraries' sources. It looked first for what one dishonest peer can do to a node.
A [second pass](#second-pass) covered the HTTP server, the trie, the key ceremony and the two clients.

## Faults found

| Fault | Fix | Test |
|---|---|---|
| **One peer could crash any host.** Shards were grouped by Merkle root, which was thought to bind the code. It binds each leaf's code, and a sender can put leaves of two codes in one tree. Decoding them together panicked | The code is part of the group's key | `TestShardsOfTwoCodesUnderOneRootAreNotDecodedTogether` |
| **Peer messages could bypass `protocol.Decode`.** The CBOR library calls `UnmarshalBinary` only for a byte string, and fills the same struct from a map. A leader could send a memo of over 256 bytes, which producers store before they validate it. Loading that body again is a fatal error, also after a restart. That consequence was read from the code and not reproduced | `wire.Decode` first checks that the bytes have the shape that `Encode` produces | `TestProtocolValueDecodesOnlyFromItsCanonicalBytes` |
| One byte of a list decoded to a whole struct: up to 700 allocated bytes per input byte | The same check, with a minimum size for each protocol value | `TestListOfOneByteElementsAllocatesLittle` |
| A producer verifies peers' certificates and lists one at a time, and never stopped serving a peer that sent invalid ones. 300 dishonest hosts could delay each job by 300 verifications. Replayed confirmations did the same with valid signatures | A host that fails a check is ignored there for 30 s. A confirmation of an unknown list is not verified | `TestFloodingHostCostsAtMostOneVerification` |
| A producer without the block of a retried transfer answered `nonce_used`, which invites a second payment. `releasecheck` found it | `nonce_used` needs every block, or the other transfer in memory. Otherwise the answer is `pruned` | `TestRetryOfATransferWhoseBlockIsNotStoredIsNeverNonceUsed` |
| After a long pause, queued blocks and heartbeats made both roles ready at a number 10 blocks old. `releasecheck` found it | `internal/freshness`, below | `TestResumedNodeIsNotReadyOnQueuedMessagesAlone` |
| A killed host lost its last, unsynced certificate and was then ready at a lower number. A restarted producer was ready during a halt. `releasecheck` found both | After a start a node is ready only once it has a block that its disk lacked. Voting does not wait. A sync per block on hosts was not tried, as it would compete with the signing record's | `TestRestartedNodeIsNotReadyUntilAnotherBlockIsFinal` |

A limit for each list would have bounded the allocation too, but it would not have closed the bypass, and every new field would need one.
The first shape check had no minimum size. The allocation test then showed that an empty byte string was still a one-byte element.

`TestMutatedMessagesStopNoNode` precedes the simulation's real messages with copies that have boundary values, for every type and
pair of roles. It found nothing in 150 seeds, and `FuzzDecode` nothing in 830,000 inputs. Neither would have found the first fault,
which needs consistent hashes.

### Readiness after a pause

| Option | Outcome |
|---|---|
| Compare a block's timestamp with the local clock | One leader's clock may be 30 s ahead, and a node's may be wrong by more |
| A longer fixed delay after a pause | It delays every resume, and misses a partition, in which no pause is seen |
| Compare elapsed header time with elapsed local time | Chosen. A lag of over one interval plus 1 s makes the head suspect until a fresh block arrives, for at most 3 s |

A node that stays cut off for those 3 s can still be ready on an old block until its stall timeout, a few seconds later.

`TestEmptyDiskSignsOnlyNumbersAboveThoseItMayHaveForgotten` had used readiness to see recovery end. Its scripted timestamps omit a
10 s stall, so its blocks are now suspect. It checks the `recovering` metric at the same point, and readiness 3 s later. Its checks of votes are unchanged.
The setup of the scripted host tests waits for that metric too, because it precedes the first block.

## Libraries

No mismatch, apart from the two above in the use of the CBOR library and of reedsolomon's equal shard sizes.

| Library | Checked |
|---|---|
| blst 0.3.17 | Every verified signature, sums included, passes `SigValidate(true)`. The pairing rejects a key at infinity. Key subgroups are checked by `genesis verify` |
| curve25519-voi | Batch and single verification use the ZIP-215 options. A failed batch is verified again one by one. An empty batch returns no results |
| Pebble 2.1.7 | `LogData(nil, Sync)` is not an empty batch, so it syncs the log. `Get` copies its value before closing. Iterators are closed |
| reedsolomon | Shard counts and sizes are validated first. An empty shard with capacity is reconstructed in place |
| noble 2.5.2 | Decoding a signature checks its subgroup, and the SDK rejects infinity. The Ed25519 challenge hashes the bytes as sent, which a new vector with a non-canonical R pins |

## The hold only while lists are in demand

The argument in [inclusion-lists.md](inclusion-lists.md) holds. Rushing producers can outrun a proposal only if its a + 2 got a pool quorum
of reserved votes before the demand arrived. That proposal binds nobody. The host records when it learned each number even while the hold
is off, so every later anchor has the full 1.5 intervals, and the transfer is forwarded again. A host that missed the demand enables the
hold on the proposal. The cost is one retry. `TestCensoredTransferIsListedAndLandsByItsDeadline` starts its rushed cases with the hold off.

The 1.5 intervals count from a, not from the submission. So with or without this change, producers can outrun a proposal that starts late
in its anchor. That too costs a retry and breaks no promise.

## Changes to fault tests after a failure

### Old disks and the inclusion check (seeds 20289 and 78019)

**The claim was wrong, and no rule can restore it.** The confirmers of a list and the voters on a + 3 share only a third of the stake. If
that third is dishonest or has forgotten the list, nobody in it refuses. A rolled-back host then sees exactly what it would see in a restart
of the whole network in which it never confirmed. Waiting for more than a pool quorum of answers would let dishonest stake block every
restart. Another round of signatures does not help, because a rollback forgets it too.

Enforcing lists from answers that arrive after the host trusts its record would have saved seed 78019. It was not done: a partition defeats
it, and a list set that the host has already accepted would then stall without the producer being told which list it lacks.

**The exception in the check was wider than that limit, and is now narrowed.**

| | Before | Now |
|---|---|---|
| A host counts | If it confirmed the list and ever had an old disk, even one from after the confirmation, or restored before it | If it confirmed the list and then got a signing record that lacks that list |
| With the dishonest stake, they must be | Over 30% | At least the intersection of two pool quorums, just over a third |

Both seeds still meet the narrow condition. No other of the 100,000 seeds used the exception, so that range was not run again.

### The memory limits of list-flood

The scenario failed its fixed limits with 20,000 checkers on 20 hosts, and commit `fb52c0e` changed them
([byzantine-scenarios.md](byzantine-scenarios.md)). This verdict is from the change and its recorded runs; the scenario was not run again for it.

| Size | Compared with the original expectation |
|---|---|
| Default | **At least as strict.** The limits of 200 and 1,000 MB remain, and now apply to the peak instead of one sample at the end |
| Any other | **Weaker.** The absolute limits are gone, even for hosts as small as the default ones. Growth over the unflooded peak may be 150 and 900 MB |

The original limit was wrong for large hosts, which exceed it without any junk, so a relative bound is the right kind. The change is not
evidence that memory is bounded:

- The growth bound rose from 130 to 150 MB after a run measured 132 MB. The new value does follow from the original limit.
- The bound on the second half is the only check that memory levels off. It failed twice at the default size, with 59 and 51 MB against 50,
  and is no longer enforced there. That failure is unexplained.
- When this was written, the new version had no passing run, and no run with 20,000 checkers.

## Second pass

This pass read `httpserver`, `protocol/trie`, `state`, `dkg`, `keys`, `genesis`, `wallet`, `client` and the TypeScript client. It looked
first for a client that calls a live transfer dead, pays twice or accepts an unproved answer. Each test below failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| **Both clients could report a live payment as `expired`.** They took any payment of another chain for a predecessor's. A client that was still open on the predecessor so closed the successor's payment, with the halted chain's unused nonce as proof. The check that the store had moved ran only on a new block, which a halted chain never has | The stored chain is checked after the payment is read | `TestClientOfThePredecessorCannotExpireAPaymentOfTheSuccessor`, and its twin in `wallet.test.ts` |
| **`wallet send --id ""` paid under a fresh key**, so a script with an unset variable paid on every retry. An empty `--genesis-hash` dropped the pin, and an empty path skipped a check of `genesis verify` | These commands refuse an empty value | `TestEmptyFlagValueIsNotTheDefault`, `TestGenesisVerifySkipsNoRequestedCheck` |
| Go's `GetAccount` accepted the state after any bucket, and the wallet printed it as the block's. A producer could show a credit that the same block spent | It accepts only the state after a block. The TypeScript client also reads from hosts, and already labels such a state | `TestBalanceInTheMiddleOfABlockIsNotTheBalanceOfThatBlock` |
| The wallet downloaded a successor genesis without its store, so one endpoint's false predecessor certificate reached the cache and blocked the move for good | A cached or configured genesis gets the same check as a download | `TestFalsePredecessorCertificateDoesNotBlockTheSuccessor`, `TestEndpointWithAFalsePredecessorCertificateDoesNotBlockTheSuccessor` |
| A crash between an expiry and its filler left the Go sender's later payments blocked until they expired | `OpenSender` fills gaps | `TestNonceGapIsFilledAfterACrashAtAnyWrite` |
| `GetPayment` and `OpenSender` succeeded after a conflict | They return it | `TestConflictRaisesAnAlarmThatSurvivesARestart` |
| TypeScript reads were sequential. Eight producers that never answer cost 16 request timeouts before signing, 80 s by default, and `send` waits 30 s | The next endpoint starts after an eighth of the timeout. With a timeout of 400 ms the test took 7.3 s before and 1.9 s after | `wallet.test.ts` |
| A numeric `memo` from JavaScript was sent as an empty one, so the money moved and the merchant refused the receipt | `invalid_argument` | `wallet.test.ts` |
| `genesis verify` accepted a false supply or account count beside a true table, and a successor that hid its test network predecessor. Its text omitted `min_fee` and the limits | It checks and prints them | `TestGenesisVerifySkipsNoRequestedCheck` |
| New key, genesis and wallet directories were not synced in their parents | One `durablefile.CreateDirectory` | None shows the loss: these files use the real file system |

No fault was found in the trie, the state, the ceremony or the HTTP handlers. noble 2.5.2 was run on a signature with each coordinate
raised by the modulus, without the compression flag and with the infinity flag, and rejected them all. Pebble, kyber and circl were judged
from their use only. Every test that `docs/guarantees.md` names for a known kind of fault exists.

Left as it is: a TypeScript payment that is `unresolved` for good keeps one of the 256 open slots. The Go sender closes such a payment.

### Structure

`deadcode -test` reports nothing. Without tests it reports only fixtures: the in-memory disk, `BuildMultiproof` and `ListMessageTypes`.
The copies of the quorum, the sleep and the directory sync are merged, and `testapi` now builds on `servicetest`. To share them, `client` may
import two leaf packages of `internal`. The alternative, making them public, would have added two APIs that no user needs.

### Readiness

A producer serves a block's receipts before it syncs the block, and its status had that block's number. With a disk that fails at that
sync, the number fell from 2 to 1 across a power loss. Three properties cannot all hold:

| Property | Cost of giving it up |
|---|---|
| A power loss never lowers `final_number` | The promise holds only for ready nodes, and only because at most one block is unsynced |
| The status is never behind a receipt that the node served | It lags by one sync, as on hosts. `TestForgedAndMalformedMessagesChangeNothing` assumed that it does not |
| No sync precedes a receipt | Every receipt waits for the disk |

The review recommended giving up the second, so that both roles report their synced block under one rule in `freshness`.

**A second reader rejected that patch.** The test is right, and the patch broke it:

- The released docs make no promise of the first property. They say that a producer may report a lower number after a crash, and is not
  `ready` until it learns another block. The release check requires the same.
- That documented promise holds. The next height starts only after the sync, so at most one block is unsynced, and a restarted producer is not
  ready until it has passed its disk's number. No test had a failure at that sync. `TestPowerLossNeverLowersTheFinalNumberOfAReadyProducer` now
  does, on every producer at once. Without the start rule in `freshness`, 7 of its 10 cases fail.
- With the patch, a ready producer answered `final_number` 1 after it had served a receipt of number 2. The release never does, so a client
  that reads the status to bound its next read would lose its own write. If that sync fails, the status stays behind for good.
- The replacement test waited until the status caught up. It was as strict about forged messages, but dropped the check that the status
  is never behind a receipt.

The cost of the decision is that the two roles keep slightly different readiness code.

### Commands of the docs

All on 2 cores.

| Page | Result |
|---|---|
| `phone-client.md`, `explorer.md` | Ran as written, with `--producer`. `--hermes` was not run |
| `state-trie.md` | The command was stopped after 200 s and 8 benchmarks. The others ran with `-benchtime 1x` |
| `fault-testing.md` | The build left an unignored binary in the root, and now writes to `bin/`. The default `invalid-bucket` did not finish in 240 s, so the page gained a size that passed in 36 s. `censor` through `node` and `run --genesis`, with 14 nodes, passed its audit and **missed one bound**: a list took 3,367 ms against 3,000. It was run once. `scripts/fault-scenarios` was not run |

## The changes after 0.1.0

A second reader went through every commit after the release, for wrong answers, weakened checks and breaks of stored formats.

| Finding | Outcome |
|---|---|
| Eviction now also needs 60 s, but `bench` still waited 70 blocks for an earlier run's transfers: 12 s at an interval of 100 ms | Fixed. `TestDrainTimeoutOutlastsAWaitingTransfer` runs the real mempool against the timeout |
| No test read bytes that the release wrote | `TestDataOfEveryReleaseOpensWhole` |
| Junk holds a crowded waiting area for 30 s instead of 3 blocks, so keeping it full takes a tenth of the requests. `TestJunkLeavesRoomForOthersAndIsEvicted` was relaxed to match | Left as a documented trade-off. It refuses only transfers that arrive out of order, with a retryable code |
| A host drops received buckets that still wait for a batch when the next block becomes final. The release verified them | Left. Their votes are useless by then, and that host is over a block behind |
| Listed buckets never age out of the cache, so after a flood the others keep only a quarter of it | Left. Receipts then come from the disk, unless `bucket_store_mib` is 0 |
| `SumKeys` no longer uses several cores for 768 keys or more | Not measured |

No fault was found in the signature batch, the key cache, the pooled encoder, the shared Miller loop, the vote bisection or the HTTP limits.
The multiproof verifier was compared with the release's on 200,000 random proofs, two thirds of them with flipped bits, reusing one
`Partial`. Errors, slots, updated roots and `ProveKey` agreed on all. 85,246 of the changed proofs still parsed.

### Upgrade

4 producers and 4 hosts ran the release with a wallet and 7,500 transfers, and one of each got SIGKILL. The same directories and
`config.toml` files then ran the new binary, and in another run half of each binary. Balances were equal, the old receipt verified, the old
`--id` returned that receipt without paying, 5,000 new transfers executed, and both versions' audits found no violation.

An account's history sometimes differed across the upgrade. The wallet had asked another producer, which held another certificate
of the same block. Each producer's own answer was byte for byte the same.

The fixture has one node of each role, so no peer can hide a failure to read. A changed key version of the bucket store and a renamed setting
each fail the test. The release was built for it with `time.Now` set back three years through `go build -overlay`, because a chain cannot continue
on a machine whose clock is behind its last block. The first fixture lacked its last bucket: SIGKILL came before the host's unsynced write.
It holds no fraud proof, void certificate, evidence, key ceremony file or TypeScript storage.

## Gateways, leaves and monitoring

Non-test Go had grown from 56,000 to 79,000 lines. A third reader went through the gateway, the host, the router, the transport, the relay, block sync,
the audit, the commands other than the wallet's, and most of the bench and the fault scenarios. The operator pages were then followed on loopback with
mistakes put in. The producer, the clients, the block store, the HTTP server and the simulator were only searched with tools.

### Faults

| Fault | Fix |
|---|---|
| `checker --genesis-hash ""`, as from an unset variable, replaced the configured hash and so turned the check off | Refused, also by `gateway`. Both commands now share that code |
| `genesis test` wrote networks in which one node's API had another's mesh port | Refused before anything is written |
| `keys new` and `peers.toml` accepted a host with a leading space, which nobody can dial | Refused |
| `gateway export` with an existing `--transfers` file failed after writing the state, which the corrected command would not overwrite | Checked first |
| Spaces and a trailing comma worked in `--seeds` and `--upstreams`. `--pinned` and `audit --follow` refused one of them, and `audit` counted an unreachable node | One wrapper on every list flag |
| A malformed event, session, vote batch, alarm or audit record caused a panic, and an alarm without a reason was ignored. The database has checksums, so only a bug could have written one | Errors |
| Errors named neither value nor fix: a leaf without a genesis, a payment key given to `trace`, a CSV file as `audit --accounts`, an endpoint without a scheme, and `configuration :` without a file | Reworded |

The accounts table, `config.toml`, `genesis.json` and an identity file were each rewritten in 28 to 59 ways. None was misread.
Every test, benchmark, flag and alert that the docs name exists.

Two more showed as rare test failures, and were not fixed in this pass:

| Fault | Evidence |
|---|---|
| **A read during the repair of a damaged table can report an intact key as missing.** Reads take no lock, and probably see the excised range before the ingested table | `TestDamagedTableLosesOnlyUnreadableKeys` failed once with the race detector. A concurrent reader missed its key in 94 of 500 repairs, and in none of 1,000 with `repairMutex` read-locked in `Get` |
| `TestBatchPaysOnceAcrossCrashesAndADamagedIndex` expects a crash after 5 writes, but that batch sometimes succeeds | 4 of 40 runs at 6bf598d |

### Dead and repeated code

The guess was that much of the growth was removable. It was not.

| Search | Result |
|---|---|
| `deadcode -test` | Nothing. Without tests, only fixtures |
| Fields and methods without a reader or a writer, from the type checker | `Hooks.WrapCheckerService`, removed. The others are below |
| Clones of 60 tokens or 6 lines | Two pairs of 7 lines outside tests. One pager for the two audits was started and dropped: its adapters were longer than the loops |

| Left as it is | Reason |
|---|---|
| `wire.Vote.Bucket` and `wire.VoidVote.ParentHash` are sent and never read | Removing them changes the mesh protocol |
| `bucketchain_checker_finality_age_seconds` and its producer twin nearly repeat `bucketchain_node_finality_age_seconds` | They were released |
| `gossip.Options.OnEvidence` is set only by a test, and nothing reads the mempool's `SenderCount` | Not changed in this pass |
| `audit --follow` exits on SIGHUP, which nodes ignore | Its unit restarts it, and it resumes |

### Fuzzing

Twelve new targets cover the configuration, the address book, seeds' answers, identity files, the accounts table, survey results, participation
reports, the audit's events and stored accounts, the alarm, the records and the stored buckets. Their seeds exposed the panics above. All 45 targets then ran
for 10 s each without a failing input. `FuzzDamagedRunGivesNoWrongValue` once ended with the fuzzer's own "context deadline exceeded" and no input,
and passed 60,000 inputs with a count as the limit. The records target skips a version 1 format record of over 1,000 starts, whose upgrade takes linear time.

No target of their own exists for `decodeLogRecord` in `agreement`, `decodeRecord` in `blockstore`, `parseCursor` in `query`, the event cursor and history query in
`httpserver`, the record envelope and `parseReservation` in `client`, the router's envelopes and the fixed-size handshake messages.
