# Decisions for protocol version 3

The [specification](../docs/epochs.md) started from a draft with four open points. Its models omitted migration, sponsorship and configurations.
This entry has each change to that draft, with its argument. Names in parentheses are mutations in `internal/testing/model`. Nothing here has run on nodes.
A model wrote the arguments. Another one [reviewed them](version-3-review.md) and changed several rules.

## Deposits are a queue in the state

**Problem.** The draft let 400 deposits execute in an epoch and failed the rest. Producers order a block, and a refused deposit is refunded, so a fixed
capital blocked every other join for good ("deposits fail above a limit for each epoch"). It also carried a count and a hash chain of deposits through every descriptor and header.

| Option | Why not, or why |
|---|---|
| Burn part of a refused deposit | A wrong deposit must cost only its fee, and valid deposits block as well |
| A higher limit | Only raises the price. Each deposit costs every host a pairing |
| The hash chain, without a limit | Works, but changes `Descriptor`, which has no version byte. Bucket data, account proofs, transaction proofs and the relay's manifest would each need two encodings |
| The running hash in the nonces of four pseudo-accounts | Five more trie paths in a bucket with a deposit |
| **A marker account for each deposit** | Chosen. The treasury's nonce counts deposits, and the marker's nonce is the deposit's position |

Every deposit now executes, and an update takes the oldest 400. A deposit waits for those ahead of it and for nothing later. Descriptors are unchanged, the header gains one field and not three,
and execution needs only `bond_amount` from its epoch. It costs one trie leaf for each deposit for good, and a multiproof in the update: about 170 KB for 400 deposits among 3 million accounts, by count and not measured.

**Argument.** A marker's address is `H(21, ID)`, and a key's address is `H(1, key)`, so no key raises a marker's nonce. Only the deposit with that ID writes it, once, because the sender's nonce is consumed.
Nobody signs for the treasury, and payouts leave its nonce alone, so that nonce counts the executed deposits and positions are 1, 2, 3 and so on. One multiproof under one root thus fixes the count, the order and each deposit's bytes.
The treasury's balance comes from the same root, so the draft's condition on `after_bucket` is gone. A payout needs no nonce check, because it is valid in one block only.

Three consequences needed rules:

- Queued deposits are in the treasury but in no bond, so they would be paid out as fees ("queued deposits shared"). The surplus reserves them. `bond_amount` can change while they wait, so the table keeps an upper bound of their amounts.
  Reserving too much only delays rewards. I first wanted the treasury's nonce to sum the amounts, which is exact. It wraps after 16 deposits of 2^60, and an old marker would then match again.
- Waiting bonds behind a full pool could fill the table, and a queued deposit cannot exit, so its money would be frozen ("waiting bonds fill the table"). A deposit is now refused once 32,768 bonds are waiting or in the pool.
  The other half of the table always drains. This also replaces the pool limit at admission.
- An update needs the deposits' bytes, which the state does not hold. The draft had the same gap for a producer that restores a snapshot within an epoch. Producers must keep them with their state.

## Stakes are repaid before producers

The draft paid the producers first. With a `capacity` of at most their count, which is valid, no stake was ever repaid ("producers are paid first"). Closed bonds now come first, oldest first.
A producer's share that does not fit returns to the surplus. A minimum `capacity` would also work, but more old chains could then not migrate.

## An update's timestamp has its own tolerance

`max_clock_drift_ms` may be a day, and producers could then close three epochs at once and remove a live bond ("max_clock_drift_ms as the tolerance"). It may be 1 ms, and then no update arrives in time.
The tolerance is now one grace period g, the delay that the protocol assumes anyway.

**Argument.** Let an epoch that suspects a bond start at time t, with duration D. The next update's snapshot is in that epoch, so an honest host signs it after t, and its timestamp is at least t - g.
The third update's is at least t - g + 2D, so it is signed after t + 2D - 2g. A heartbeat is required everywhere by t + 3g. So D must be at least 2.5 g. The least grace period is 1 s, and the draft allowed D = 160 ms ("no minimum duration").
D is now at least 4 s. A host's own timer in place of a timestamp would need no clock, but daily restarts would reset it.

## A configuration proves that its producers can seal

A pool quorum could adopt a seal key whose shares nobody holds, and the next epoch would never seal a block, not even one that repairs it ("no seal of the new producers").
A configuration now carries a threshold signature under its own seal key. It does not prove that those producers have the state, so the signing tool must check that.

A host refuses every update that omits an overdue configuration, so one that no update can hold halts the chain at the closing limit. The draft checked a configuration in the middle of the transition, against counts and keys that the same update changes.
Validity now depends only on the current epoch and table ("checked against the next table"), and notices are checked again at a boundary ("notice kept across a boundary unchecked").
Any valid configuration satisfies a host that holds a rival ("each host requires its own"). Deposits are compared with the incoming producers ("deposits checked against the old producers").

## The first epoch is an ordinary signed configuration

Whoever wrote the migration plan chose the payout addresses and `bond_amount` ("unsigned first configuration").

| Option | Why not, or why |
|---|---|
| Derive everything from the genesis, and close deposits until a later configuration | No free value, but the first change waits a default epoch of a day, also on a test network |
| Each operator compares a hash by hand | Not checkable |
| **Rule 12's signatures** | Chosen. No new mechanism, and they are collected before the stop, so the pause is no longer |

Two plans cannot fork. U is unique: a certificate of a higher number contradicts the lower plan's statements. Plans with one U start at one height, where an honest host signs one header.
I dropped the draft's `owner` signatures. Founders have no stake to assign, and a plan's author could have omitted any of them.

## What a migration keeps

- **Recovery floors stay** ("recovery floor dropped"). A floor also stands for the list confirmations that its host forgot, and open lists survive the migration. It cannot add a halt: a host with a floor above U + 1 was unable to vote there before as well.
- **The recorded height is lowered** ("recorded height kept"), or hosts that voted or voided above U could not vote there again. This is safe because the statements exclude an old certificate there, and old votes are no evidence ("old votes are evidence").
- **Four purposes change, not the prefix.** Seals, proposals and votes sign a header hash, which covers the version, and the verifier has the header. Void votes, ordering votes, `stop` and `limit` do not.
  An old void certificate of the height after U's would let version 3 skip a height at which it also has a final block ("old void votes count").
- **Old stop statements no longer justify a successor** ("old stop statements count for a successor"). After a migration they are a valid pool quorum for a genesis that reverts every block of version 3. The draft missed this.
- **Version 1's lists** keep their rules up to slot U. Their sets hold at most `list_author_count` lists of one slot, which is at most A × W. The slot U itself matters: the fixture of release 0.3.0 has an open list with it. The model omits this, and a test of `protocol` covers its signatures.
  Old lists were sized for twice the `capacity`. They hold only ordinary transfers, so they still fit unless trie paths are about 45 levels deep.
- **A new chain** is a migration at U = 0 whose configuration the pin covers, so its genesis certificate keeps the old format. Records are numbered from 1, which equals `Epoch.Index` and leaves 0 free for "not suspected".

## Evidence waits for its number to be final

The review replaced this rule with [one for every fraud proof](version-3-review.md#a-lagging-verifier-found-fraud-in-valid-blocks).

A node that lacks the next epoch finds a wrong `epoch_hash` in each of that epoch's valid headers. With unchanged producers the seal verifies, and so do most votes, so the evidence convicts honest checkers ("evidence of an unknown epoch").
Rule 1's margin of 8 numbers would cover it only if every caller had already loaded each announced epoch.
Notices are not urgent, so `VerifyNotice` took the latest final header, checked that it knew that header's epoch, and judged nothing above it.

## Encodings describe themselves

The draft added `paid_fee` to every result leaf, and gave result 2 a suffix that depends on the chain. A decoder would have needed the chain's version, which peers' messages, stored values and receipt files do not have.
A failed result of version 3 is now the code 4. Receipts of executed transfers keep their leaf, and the hashing of the common case is unchanged.

`Decode` accepts every version, and each verifier refuses what its epoch lacks. A payload with a new kind is still `unparsable` fraud in version 2, and a fraud proof with one in a list still proves nothing, so old and new verifiers agree.
A separate decoder for version 3 would have been safer today, but nodes that replay old blocks need these checks anyway.

`Transfer` gains one string, for the kind, its fields and its further signatures: 176 to 192 bytes. A pointer is smaller but breaks `==`, by which buckets are compared with `listed`. Separate fields would add 289 bytes.

## Room for several signers and key rotation

Neither is specified, but each fits a new kind under a later `version`, without touching existing transfers.

- A kind defines its own fields and its count of signatures, and the ID excludes all signatures. `sender_key` can be the hash of a policy that the fields spell out, as the treasury's is a hash.
- A leaf has no room for a key, but a marker at the hash of an account and a policy can say that the policy is current. The budget of 8,192 bytes holds that third path and a transfer of 1,000 bytes.
- The old key must then stop working, for example through a reserved bit of the nonce. Version 3 cannot reserve it: an open list of version 2 may hold any nonce, and a stricter stateless check would make its block invalid. No list crosses a later boundary.

## Old pools are rebuilt on demand

A parsed pool of 20,000 checkers has 5.8 MB, so a year of epochs would have 2 GB. A chain keeps the records and a few recently used pools, and replays records for any other.
A server that sends receipts of many old epochs can force that for each one.

## Sponsors share the senders' batch verifier

The draft gave sponsors their own purpose, which the batch verifier does not take. Checked singly, they made a bucket over ten times slower, which any user could have caused.
A sponsor now signs the purpose `transfer` over `H(26, ID)`. No transfer has that ID, because IDs have tag 3, so neither signature can stand for the other.

## Measurements

One core of an AMD EPYC with AVX-512, on a shared machine with a load average of 50 to 150 on 32 cores. Runs of the same binary differ by up to a factor of 3, so only large differences count.

`go test ./protocol -run XXX -bench VerifyBucket -cpu 1`, 1,000 transfers among 20,000 accounts, three alternating runs:

| Bucket | ms |
|---|---|
| Version 2 | 5.9, 5.5, 5.0 |
| Version 3 | 5.9, 5.3, 5.3 |
| Version 3, all sponsored, sponsors verified singly | 68, 58, 59 |
| The same with the batch verifier | 10.7, 10.9, 11.5 |

The same bucket in version 2, before and after these formats. The values are ns a transfer, as the minimum, median and maximum of 96 alternating runs of 20 ms:

| Step | Before | After |
|---|---|---|
| Decode | 108, 197, 348 | 118, 207, 486 |
| Encode | 113, 184, 298 | 111, 201, 506 |
| IDs | 103, 198, 258 | 116, 198, 234 |
| `VerifyBucket` | 4,112, 5,667, 8,802 | 4,234, 5,496, 10,131 |

The codec probably costs 10 to 17 ns more, which is 0.3% of a core at 200,000 transfers a second. An earlier series had 19 to 28 ns. A special case for `executed` results moved the medians by 6 to 8 ns, within the noise, so I removed it.
The memory of a producer's pending transfers, 16 bytes more each, and a whole network's throughput are not measured.

`go test ./protocol -run XXX -bench Boundary -cpu 1`, 32,768 bonds, the best and worst of six runs:

| Step | ms | Delays a vote |
|---|---|---|
| `ComputeNextEpoch` with 400 deposits | 886 to 1,326 | No |
| `ComputeNextEpoch` without deposits, with 1% joining and leaving, and 4,096 payouts | 27 to 51 | No |
| `ApplyEpochState`, three runs | 105 to 151 | No |
| A light client's `ApplyEpochProof` and first certificate, in Go | 87 to 180 | |

Deposits' signatures are nearly all of an update's cost. I left out the draft's cache of their results: eight dishonest proposals an hour cost about 10 s in the background.
`ApplyEpochState` took 8 ms while it left the keys to be parsed at their first use, which would have been the boundary's first certificate.

That epoch's proof has 38 KB, so 30 such epochs are 1.15 MB. At 20,000 checkers the count is 24 KB and 0.71 MB. Compressed keys would halve both, but a phone without native code would need a square root for each.

## Tests

I removed or inverted 27 conditions in `protocol`, one at a time. The tests caught 26. The other only changes which error a forged first epoch gets, which a test now checks.
The mutation test of the simulation found that `Encode` panicked for a block whose paid fees are fewer than its results, which no decoder produces.

The models are separate and small. Those of key custody and of guilt record arguments and search little, and sponsorship has no interleaving to search, so a naive executor checks it in `protocol`.
The simulation has none of version 3's mutations, because no node runs it.
