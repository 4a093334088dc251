# Proposal bodies, pacing and timeouts

## Problem

Seven producers must execute the leader's block before they vote. A block of 50,000 transfers has 8.2 MB, so the leader
would send 57 MB on the critical path: 460 ms on a 1 Gbit/s link. The others already hold nearly all of those transfers,
because each is forwarded once at admission, and they have already verified the signatures.

## Options

- **Short IDs (default).** 8 bytes per transfer, hashed over the ID and the signature, because the payload commits to
  the signature and one ID can have several valid ones. The leader flushes its own forwarding queue first, on the same
  ordered stream. A receiver that still lacks transfers waits up to 50 ms for its verification queue, then fetches them
  by index.
- **Full bodies** (`full_proposal_bodies = true`). Never a fetch. A receiver hashes each transfer, and verifies its
  signature unless the mempool holds the identical bytes.

Either way the body has the descriptors, the named parent certificate and its lists, and leaves before the leader's
syncs finish. No multiproof is sent: each producer computes the payloads, and votes only if they reproduce the header.

Anyone can make two transfers with one short ID in 2^32 hashes. So a block that fails with short IDs is fetched again in
full before it is called invalid. A collision costs a round trip and cannot fail an honest leader's round.

## Measurements

`devnet --producers 8 --hosts 2 --checkers 2000 --buckets 100 --accounts 500000 --set producer.full_proposal_bodies=X`,
then `bench --rate 5000 --duration 10s`. The 32-core machine was shared and heavily oversubscribed (load average 190 to
300), so the bytes are reliable and the times only show the order of magnitude. Every run is listed.

| Bodies | Sent per producer, Mbit/s | Median `ordering` stage, ms | Transfers fetched by producer 0 |
|---|---|---|---|
| Short IDs | 14.6, 14.1, 14.8 | 102, 37, 34 | 0 of 50,000 in the run that counted them |
| Full | 20.5, 19.3 | 74, 259 | not applicable |

The difference of about 5.5 Mbit/s is the expected 7 copies of 780 KB, sent by each producer once in 8 blocks. Loopback
has no bandwidth limit, so this understates the gain between machines, where it was not measured.

## Overload: a stall and its fix

The same network was offered 50,000 transfers a second while each producer got 0.7 to 1.9 cores of the 2.5 or so that it
needs.

| Version | Bodies | Load average | Longest block gap | Final per second |
|---|---|---|---|---|
| First | Short IDs | 182 | 2.6 s | 11,500 |
| First | Full | 296 | 21 s, no recovery | 188 |
| Blocks shrink after a timeout | Full | 503 | 9.8 s, recovers | 199 |
| Also earlier refusal and fewer intake jobs | Short IDs | 238 | 1.6 s | 16,100 |

The loads differ too much to credit each change with a number. The first version had three faults:

1. The timeout allowed for the parent's size, but after a step in load the next block is the whole backlog. The
   allowance, 10 µs per transfer, now follows the producer's own mempool.
2. Every new leader proposed the still larger backlog, and timed out too. A timeout of a running leader now halves the
   block limit, down to 10,000 (`TestBlocksShrinkWhenLargeOnesTimeOut`). The limit otherwise tracks the size that
   finishes within an interval.
3. Admission continued until 82,000 forwarded transfers waited for verification, on every worker. It now stops at 4,096
   from each of three producers, and half of the workers stay free for blocks.

Still weak: the mempool's size is fixed (180,000 by default), so when the sustainable rate is 16,000 a second, an admitted
transfer can wait over 10 s. `mempool_transfers` lowers it.

## Pacing

Pacing on the parent's timestamp makes a leader with a slow clock wait tens of seconds, and one with a fast clock rush.
Pacing on the proposal's arrival adds the build time and a message delay to every interval: 4% or more at an 80 ms round
trip. So a producer takes the arrival time less the build time that the body states, and uses the timestamp in its place
only if that is at most 100 ms (or a tenth of the interval) earlier. On simulated time, blocks then start exactly
1,000 ms apart at an 80 ms round trip, and are final 950 to 1,050 ms apart with clocks 28 s apart.

## Leader changes

Producers send heartbeats every 100 ms. The round of a leader that is disconnected, silent for 600 ms or catching up is
skipped when the height starts, long before the block is due. With the leader killed at 5,000 transfers a second on the
full-size devnet, the longest block gap was 1.25 s (one run, load average 45).

A leader that sends heartbeats and no usable block costs one timeout: 450 ms plus the size allowance. Timeouts grow only
from the third round, so two such leaders in a row stay within 3 s at an 80 ms round trip, in simulation. Penalizing such
leaders on later heights was considered and rejected: producers would disagree about penalties, and with two producers
down a single wrong suspicion fails an honest round.

## Separate machines

With 240 hosts at 2,500/s (journal/relay-erasure-coding.md), ordering ended after a median of 32 to 38 ms with IDs in three runs, and 54 ms with bodies in
one. Producers sent 7.7 against 10.8 Mbit/s. IDs stay the default.
