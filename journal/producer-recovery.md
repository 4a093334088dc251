# Producer recovery

## Problem

A producer starts with a current, old or empty disk and cannot tell old from current. It must not sign against a vote
that it has forgotten, must not serve an old balance as current, and must resume within seconds, although two of its
peers may lie. If all producers restart at once, none of them can wait for the others to finish a height.

| Component | Owns |
|---|---|
| `producer/agreement` (`Log`) | `ordering.log`, with the messages of every open instance |
| `producer/rejoin` | When a started producer may vote |
| `ledger/blocksync` | Catching up, old blocks and rebuilding from hosts. Gateways use it too |
| `node/health` | Readiness, for every role |
| `producer/drain.go` | A graceful stop |

D below is the pipeline depth.

## What is durable, and when

| Before | Is synced |
|---|---|
| Any ordering message leaves | The message and the prevote quorum behind it, in `ordering.log` |
| A vote for a block | The block's body |
| The seal share leaves | The precommit in round 0, and otherwise the precommit quorum |
| A signature at height h leaves | The final record or the void certificate of h - D |

The last rule lets the log keep only the heights without a synced outcome, and lets heartbeats bound where a producer has signed. Receipts are served
before that sync: the body is already durable on a quorum of producers, and the hosts that voted keep the transactions. A failed write stops every timer and signature.

## When a restarted producer votes

It signs nothing until heartbeats show a quorum of producers at no later height than its own. Then:

- If it has its log, and that height is at most D above both the disk's and the one after the log's last, it votes at once. This is the whole-network restart.
- Otherwise it abstains at that height and the next D. A lost log is created again only by the first vote, and stores that bound, so a second restart does not
  mistake it for a complete one. A log that is corrupt, or signed on another chain, counts as lost.
- If an instance in which it abstains is 750 ms overdue, it asks the hosts for a sealed header. It finishes that block if there is one, and
  votes afresh once a pool quorum knows none.

The first version let a producer with a log vote immediately, since a vote at a long-decided height changes nothing.
`TestOldDiskCatchesUpPastLyingPeers` showed it prevoting nil where it had once prevoted the block: harmless to the chain,
but a signed equivocation by an honest producer. Waiting for heartbeats costs one message delay.

The remaining limit: a disk that was rolled back by at most D heights is trusted, and its producer may then count as
faulty there. Ordering stays safe with up to 3 such producers of 8, and the hosts' signing rule with any number.

**A store behind the log.** Damage, or an old copy of `database/`, moves the head back while the log stays current. One such producer just catches up.
With three of four at depth 2, the chain halted: their logs gave the seal of a header that none of them had, and only abstaining producers asked hosts.
A producer now also asks at every stalled height that its log had at the start. The test covers 1, 2 and 5 lost blocks, by damage and by an old copy.

## Catching up

Only a verified certificate says how far behind a producer is. A heartbeat only suggests whom to ask, so a peer that lies
about its height costs one timeout. Sources rotate with every request, and are avoided for 3 s after silence and 30 s
after bad data.

| Missing | Source | Check |
|---|---|---|
| Up to the blocks of 128 s for each 3 million accounts | Blocks from producers, 16 to 128 in a request | The certificate, then full execution |
| More, or pruned ones | A snapshot from one producer, 16 chunks at a time | The manifest against a certificate, each chunk against the manifest |
| Blocks that no producer has | Buckets from the committees' hosts, up to 64 blocks at once | The descriptor path, the result root and the signatures, then full execution |

Replaying fetched blocks without proofs would be faster, but a transfer's ID does not cover its signature, so a liar could
plant invalid signatures in the stored chain. Execution reproduces the payload hashes, which cover them, and costs less
than verifying them.

A snapshot has one source because each producer can only open one at its own head. Any failure discards the download and
its manifest, which also defeats a valid manifest with a cut that honest chunks do not match. The blocks that a snapshot
skipped are fetched afterwards, newest first.

| Fault of the first version | Change |
|---|---|
| Blocks were verified, executed and synced one at a time: 44 a second, which a chain of 50 outran | Batches are verified on all cores while the last is executed, and up to 32 blocks share a sync: 240 a second |
| The threshold was 128 blocks. With 30 million accounts and 100 ms blocks, 10 s of downtime caused 7 snapshot installs in 240 s, each as old as the threshold when it ended | The threshold is a time that grows with the state, and one catch-up installs at most one snapshot. Such a producer is current 5.2 s after a restart |
| A download kept two states in memory | Chunks go to the disk, and the old state is released before the new one is loaded |
| At 8 Mbit/s, repeated requests downloaded 477 MB of a 144 MB snapshot, and installed nothing | A source earns 2 s for each MB, and that period doubles after a download that was too slow. Requests are repeated only after two periods |
| On a slow link, one large answer of old blocks timed out repeatedly and delayed the new ones | A request starts at 16 blocks, and grows by half after a prompt answer |
| A wiped producer was ready without its history, so replacing four disks in turn lost 98 of 103 sampled blocks | It votes early, but is ready only with the blocks that its retention asks for and a peer stores. A false claim delays that by 15 s of failures |
| Hosts supplied one block at a time, so `producers-dark` with 20 ms blocks took 6.8 s against a limit of 5 | They supply many at once, and only buckets with transfers. Two runs at depth 2 took 3.0 s |

The figures of the first two changes were taken when those were made. Their commands were not recorded, and they have not been repeated.

## A sealed block that nobody has

The rehearsal in `docs/operations.md` stops all producers, deletes their disks and restores a backup. Under CPU load it twice never became ready.
Those logs were lost, and 36 runs of that part on contended cores passed, so the search moved to simulated time:

| Seeds | Variation | Halts |
|---|---|---|
| 1,500 | Message delays up to 150 ms, no transfer in flight | 0 |
| 600 | Jobs of up to 200 ms, a transfer in flight in half of the seeds | 4 |
| 600, at both depths | Jobs of up to 300 ms, a transfer on an inclusion list in three of four | 12 |

Every halt had a sealed block with transfers. In the last row, where that was counted, no host could supply a bucket of it. A producer announces a seal before a job relays the buckets,
and the disks were lost in between. Restored producers learn the seal from a host, and may put no other block at that height. The rehearsal seems to have only
empty blocks then, but load makes its wallet ask for a list, and a later block resolves that list.

That this caused the two hangs is not proven: 12 real networks with 20 ms blocks under load all survived the same stop without the fix. A second cause was in
the test. The whole page had one timeout of 2 minutes. It takes 50 s alone, and 131 to 143 s with four copies on two cores, in which all 12 runs finished.
Each block of the page now has that timeout.

| Option | Result |
|---|---|
| Vote afresh if the block cannot be rebuilt | Honest producers would seal twice and draw new committees. It still halts if a third of the stake has signed the first header |
| Announce the seal after the buckets | Hosts forward shards only after the seal, and one bucket can still be missing everywhere |
| Build the block again from its lists | Covers only the rehearsal |
| A graceful stop finishes each instance in which it has released a seal share | Chosen. It waits at most 5 s, and not at all without connected quorums |

A crash that destroys every producer's disk within that window still halts the chain. No final block is lost, and a successor genesis continues it.
The window is a few milliseconds of each block, so it matters with short intervals.

## Stale reads

An account read fails with `not_ready` while a verified certificate is ahead, for 300 ms after the process was paused, and
whenever the last block is overdue by 500 ms and fewer than two other producers confirm the same number. A producer that
is cut off can therefore serve the previous block for up to one interval and 500 ms; every answer carries its number.

## Measurements of the first version

`devnet --producers 8 --hosts 16 --checkers 20000 --buckets 100 --accounts 3000000` at 5,000 transfers a second, on a
shared 32-core machine with a load average of 45 to 60 unless stated. One run each. No transfer was lost or timed out.

| Event | Result |
|---|---|
| One producer killed and restarted (no load) | API up after 3.0 s, voting 0.7 s later |
| One producer wiped, 66 blocks behind | Voting after 7.2 s: 2.1 s to load the genesis accounts, 63 ms per block |
| The same from a snapshot (`snapshot_sync_distance = 6`, load average 80) | Voting after 5.9 s, 3.4 s of them for the download and its sync |
| That producer killed and restarted (no load) | API up after 1.6 s, voting 1.0 s later |
| One producer paused for 9 s | Ready 0.3 s after it resumed |
| All 8 killed and restarted | 1.4 to 2.3 s each to load the state; a new block was final 5.3 s after the restart |
| The same, three times at a load average of 150 to 340 | A new block was final 2.9, 3.8 and 3.3 s after the restart |

The run that took 5.3 s waited for the second block after the last one seen before the kill; why it was slower than the
later ones was not found. Loading 3 million accounts dominates a restart, and 8 processes did it at once on a busy machine.

At 63 ms per block, the first threshold of 256 blocks would have taken 16 s, so it became 128.

`go test ./internal/producer -run Random -seeds 120` runs seeded crashes, wipes, pauses, loss and one-way partitions
against real hosts. It found that a client could hold a receipt and still be refused with "finality is stalled".

## Readiness during a halt

The release check with 128 hosts found a restarted producer passing `/readyz` for 5 s of a halt. It had missed the last block, and took the time at which it
fetched that block for the block's age. The same kind had two more members: a reconnection, where the suspicion of a late block ended by a timeout, and a
catch-up of over 3 s, which looked like a wrong clock.

Now the first blocks after a start are compared with the local clock, and only a block ends a suspicion: a recent one, or late ones that keep arriving for 3 s
no faster than they were built. A node whose clock is ahead is therefore ready 3 s later. One whose clock is behind by the length of the halt still has the old
fault after a start. `stalled` still counts from the block's arrival, so such a producer admits transfers for 5 s; they stay pending.

Two tests changed. The monitor's cases now begin after it has learned the clock offset, with the same steps and expectations. A host's test expected readiness
3 s after old blocks with no further one, which is the fault; it now adds a block in each of those seconds.

**That fix had a fault.** Any silence of over 2 s restarted the suspicion, so with a one-way delay of 300 ms or more, where each block takes that long, no node
was ever ready. Before it, only nodes that had not restarted were affected. A silence now restarts the suspicion only if the lag also grew. In the producer tests' network,
nodes are ready at every poll with delays up to 400 ms. With 500 ms blocks are 5 s apart, and hosts report a stall for a fifth of the time.
A catch-up during a halt at nearly the chain's own pace, 600 to 1,500 ms or 3 s for 1 s blocks, still counts as current.
