# Hosts voted before a block's data was durable

Independent tests of the core, of inclusion lists and of the operator's tools each found this on real processes.

## How it showed

| Trigger | Effect |
|---|---|
| All hosts restart once. Later the producers lose their disks | No host had the buckets of the block before the restart. A restore stopped there, and lost every later payment |
| A certificate holds a list that nobody confirmed. The hosts restart, and the producers lose their disks or their unsynced writes | No node had the list, so nobody could build the block that must resolve it |
| A sealed header names another certificate than the first that the hosts stored. The hosts restart, and the producers lose their disks | No host could vote on it again, and no other block may take its height |
| `certificate_count` covers less time than `bucket_retention_minutes` | The hosts had every bucket, but a rebuild also needs each block's certificate |
| Hosts restart with an unsynced void certificate, and then every node loses power | Their signing records refused that height, and no node could prove it void |
| Producers and hosts lose their disks, and a producer restores an export | It lacked the certificate of n - 1, which block n + 1 names at pipeline depth 2 |

## Cause

A vote waited only for the signing record. A tick wrote buckets without a sync, usually just after the sync of their block's certificate, so they
stayed in Pebble's log buffer until the next certificate, or for a whole halt. Above 32 MiB of unwritten buckets, the store dropped further ones.
Lists reached the disk only with a confirmation, and a second certificate of a number never did.

## Fix

A vote leaves only after one sync of the host's database, which starts together with the signing (`voting/inputs.go`, `bucketstore/writer.go`). It covers:

- every bucket that the host has verified;
- the parent's certificate, the named certificate and the void certificate that justifies the height;
- the lists of the named certificate, and those of the signed set.

A host passes the certificates and lists to its tracker and list store when it starts, and so serves them as before the restart. It deletes each once the child of
the last block that can need it is final and synced. A rebuild of a final block needs neither, only the block's buckets and one certificate.
A host keeps the certificates of at least `bucket_retention_minutes`. With 32 MiB of unwritten buckets it pauses verification.

A certificate has a quorum of each bucket's committee, and a pool quorum. So each bucket of a block with a receipt is on an honest disk, as is
each list of its certificate. A vote on n + 1 makes a certificate of n durable. If no host has a certificate of the last block, a pool quorum has
its header in the signing record, and the restored producers rebuild it and collect the votes again. No signing rule changes: a vote only leaves later.

The same holds for whatever makes a host refuse a height. Recovery raises the signing floors only after a sync of the head and the latest void certificate,
and the signing record has the parent's certificate with each header at every pipeline depth.

A backup or export now has `next-inputs.json`, with the certificate of n - 1 and the lists that the last two certificates name. `producer restore` verifies and stores them,
and accepts a directory without that file.

Gateways first stored no lists, so their export halted a restored chain. They now ask two upstreams for the lists that their last certificates name, after each commit and every 500 ms,
and verify and sync them (`TestGatewayStoresAndServesTheListsThatItsHeadNames`). In the first version hosts did not answer, which an independent retest found. That costs one signature check and one sync for each list. Pushing the lists with the certificate was rejected: a set of 216 would overflow a feed's queue.
A gateway thus lacks a list if its sources end within a round trip of the block. The restored producer then asks the hosts.

## Rejected

- Storing these values in the signing record. Its sync overlaps verification, before the buckets are known to be valid, and operators export and merge it.
- Writing buckets as they arrive, to overlap their sync with verification. Hosts would then store and serve invalid buckets.
- Syncing buckets with their block's certificate. A producer serves receipts before any host has that certificate.

## Cost

One more sync for each host and block, between verification and the vote. A host whose disk stalls no longer votes.

Receipt p99 in ms at 5,000 transfers/s on one 32-core machine, from three alternating 30 s runs of each build, with the commands of [Performance](../../docs/performance.md#one-machine).
The later build has the other fixes too, among them the sync of producers and gateways before a receipt. The hypervisor took much CPU time from the first run of 0.2.0 in each row.

| Interval | Load | 0.2.0 | With the fix | Build |
|---|---|---|---|---|
| 1 s | Phones | 1,284, 1,202, 1,184 | 1,225, 1,178, 1,192 | 5fd7a04 |
| 100 ms | Phones | 897, 154, 153 | 159, 154, 156 | 70c8fb5 |
| 15 ms | Phones | 269, 95, 87 | 98, 106, 96 | 70c8fb5 |
| 15 ms | Batches | 78, 57, 57 | 68, 63, 67 | 5fd7a04 |

So the cost is about 10 ms with 15 ms blocks, and within the spread otherwise.

`bucket_store_mib = 0` still stores no buckets. A block that is sealed, but that too few hosts have verified when every copy is lost, still halts the chain.

## Tests

- `checker`: `TestVotedBucketsSurviveAPowerLoss`, `TestNoVoteLeavesAfterAFailedSyncOfItsBuckets`, `TestListsOfASignedSetSurviveAPowerLoss`, `TestHostsVoteAgainOnAHeaderWhoseNamedCertificateOnlyTheyHad`,
  `TestVoidCertificateBehindASigningFloorSurvivesAPowerLoss`, `TestParentCertificateOfARecordedHeaderSurvivesTheDatabase`. `node`: `TestRestoreGetsTheParentCertificateAndTheNamedLists`.
- `bucketstore`: `TestBackloggedStoreDropsNoBucket`. `records`: `TestExtendedRetentionCoversTheMinimumAge`.
- The simulation's `durability` promise checks the synced database at every vote, and a script rebuilds the chain after a total outage.
- The fault scenario `restore-from-backup`.

`TestOnlyABackupRecoversBlocksThatTheHostsHaveDeleted` made its host forget blocks with a low `certificate_count`, and now does so with the bucket retention.
