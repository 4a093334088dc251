# Home producers

## Problem

A host got its header from three producers, its buckets from relays, and its certificates from a rotating producer, all chosen by
index. So a bucket crossed regions twice, from the producer to the relay and from there to the host. With 992 hosts in five cities
(round trips of 12 to 72 ms) and 20,000 transfers/s, producers had the seal 90 ms after a block's timestamp, and hosts their buckets after 178.

## Design

1. A host probes each producer, and ranks all of them by round trip. It sends that ranking with each probe. The first is its **home**.
2. A host gets the header from the first three producers of its ranking, and the descriptors and certificates from the first that works.
3. Each shard has `c` **sources** among the producers, where `c` is the count of copies that the producers' budget allows, at most
   all of them. A host gets the shard from the source that it ranks highest.
4. A producer cuts its own recipients into groups, and chooses their relays alone. It prefers the hosts whose home it is, except distant ones.
5. A host that counts three **misses** of its home within eight heights moves that producer to the end of its ranking for 10 s, and for
   twice as long each time. A miss is late descriptors, three quarters of the bytes arriving only after a pull, or a certificate that another node supplied.

Rule 3 exists because "every home sends every bucket" is one whole copy of the block from each producer. At 200,000 transfers/s a copy is
800 Mbit/s. With `c` = 8 every producer serves its own hosts. With `c` = 1 each serves an eighth of the shards to all hosts, through relays near
itself, so that a bucket still crosses regions once.

## Argument

**Safety does not depend on any of this.** A ranking only selects who sends a message. Hosts verify headers, certificates and payloads as
before, send every vote to every producer, and pull what is overdue from any producer. No signing rule changes, so the model is unchanged.

| Case | Cost |
|---|---|
| Up to two dishonest producers withhold the header | None: three send it. Every producer also repeats it to each host whose vote is missing |
| A home is disconnected | The host ranks it last at once. Producers that suspect it serve the hosts that rank them next |
| A home is silent, late, or withholds descriptors, most buckets or certificates | A pull in each of three blocks, and three more each time its demotion ends |
| A home withholds less than three quarters of a host's bytes, and answers pulls | One relay timeout a block, like a dishonest relay. A host cannot tell the two apart |
| A producer wants more hosts | It cannot answer a probe early, because the nonce is random. Only a host's own measurements enter its ranking |
| A host states a false ranking | It changes only who serves that host. A ranking is a permutation, so it cannot make a producer send a shard of which it is no source. A producer sends at most three times its budget |
| A host states a false round trip | It can become a preferred relay, as it could by being near. The limit is derived from the median, so at least half of a home is preferred |
| Producers hold different rankings of a host | The host gets a duplicate or pulls. Every probe repeats the ranking, and so does a miss |
| Producers disagree about who works | A producer sends if it is the source with or without its suspicions, so a false suspicion causes duplicates and no gap |
| A host is itself slow, and blames its homes | It demotes at most two, so it stays with its nearest three. Demotion adds no source to a shard, so overload adds no bytes |

Relays that fail can cause misses, if they carry three quarters of a host's bytes in three of eight blocks. The host then does better elsewhere.

## Certificates

Each producer aggregates its own certificate, but the next header names the leader's. A home therefore forwards the leader's. It sends
its own only if the child is already sealed, because the hosts' votes then wait for it, and that costs them a second verification.
Sending each certificate from three producers would need no detection, but is 9 MB a block at full size, beside 15 MB of buckets.

## Gateways

A gateway's first feed, and the first copy of each batch, use the source whose status answers soonest. The second of each stays random.
With the two nearest, two dishonest producers in one city could have censored that city's gateways. The gain is not measured.

## Full size, simulated

`go test ./internal/p2p/relay -run '^$' -bench Regimes/992-regional -benchtime 1x` has 992 hosts, 100 buckets and the five cities. **The times
come from a [model](relay.md#method)**, in which all producers have the seal at once. Bytes are exact and count the relay only. Each figure is before / after,
for the median of 6 blocks. The faults begin in the first of them.

| Transfers/s | 20,000 | 50,000 | 200,000 |
|---|---|---|---|
| Seal to quorums, ms | 40 / 29 | 89 / 81 | 273 / 276 |
| The same, worst block | 42 / 54 | 90 / 111 | 274 / 278 |
| With 30% of the hosts paused | 181 / 128 | 296 / 247 | 531 / 581 |
| With two silent producers | 93 / 65 | 150 / 178 | 483 / 473 |
| The same, worst block | 100 / 152 | 157 / 205 | 519 / 475 |
| Copies from all producers | 10.5 / 8.1 | 3.8 / 3.1 | 1.0 / 1.0 |
| Busiest producer, Mbit/s sent | 400 / 270 | 443 / 300 | 219 / 220 |
| Bytes that a host receives, per byte needed | 1.06 / 1.04 | 1.09 / 1.03 | 1.01 / 1.01 |
| Busiest host, Mbit/s sent | 43 / 42 | 123 / 116 | 309 / 349 |
| The same, with two silent producers | 48 / 44 | 222 / 148 | 559 / 1,108 |

So large blocks gain nothing, and cost no more bytes. The first blocks of a silent home are slower than before, since its hosts pull whole
buckets. With one copy and two silent producers, one host's upload doubles, which I have not analyzed. Nor have I the worst healthy blocks.

## One machine

`experiments/full-size/run-local PROFILE INTERVAL RATE`, with 30 hosts on 32 cores of an AMD EPYC virtual machine, in three alternating runs. Times are
ms from the block's timestamp, for half of the machines in the median block.

| `regional 50ms 5000` | Before | Home producers |
|---|---|---|
| Hosts, from header to buckets | 42, 20, 19 | 11, 16, 9 |
| Hosts have verified | 152, 106, 106 | 110, 135, 108 |
| Receipt p50 | 334, 236, 236 | 244, 292, 233 |
| Receipt p99 | 1,165, 363, 329 | 360, 419, 335 |

**No gain here.** The buckets arrive 10 ms sooner, and verification ends at the same time. Probably the cores limit it, since each of the 30 hosts
verifies the whole block at the same moment. The slow run of each column had the most stolen CPU time of its three.

| `global 100ms 2000` | Before | Home producers and the writers' order |
|---|---|---|
| Producers have the seal | 146, 143, 144 | 149, 150, 149 |
| Hosts have their buckets | 214, 191, 194 | 156, 157, 155 |
| Hosts have voted | 231, 212, 216 | 168, 169, 172 |
| Producers have the certificate | 292, 291, 294 | 245, 247, 242 |
| Finality p50 | 304, 303, 302 | 240, 240, 232 |
| Receipt p50 | 501, 476, 500 | 475, 495, 460 |
| Receipt p99 | 715, 705, 1,380 | **1,025, 1,294, 1,135** |
| Longest time between blocks | 233, 273, 757 | 865, 1,049, 914 |

## Faster certificates made rounds fail

Finality gained 63 ms, but the p99 got worse. Before, a block waited for a certificate, and all producers opened its instance at about the
same time. Now blocks follow each other without a pause, so a producer opens an instance at its own seal, and most proposals arrive
soon after. Four times their median was less than the most distant leader needs, and its rounds timed out.

The real nodes on simulated time reproduce it (`TestNoRoundFailsOnGlobalLinks`): about one gap between blocks in eight exceeded 300 ms, and the longest was 1,021. The timeout is now also
at least 1.5 times the median time from a block being due to its seal. The longest gap in 25 s is then 185 ms. No other factor was tried, and no run of real processes on global links has followed.

## Control messages first

Within a connection, urgent chunks already overtook bulk ones. But the hosts' connections shared their writers in arrival order, so a certificate waited for
64 KB to each host with shards. Connections with urgent frames now go first, and leave their bulk data behind while others wait. Bulk data gets
every 33rd turn. Up to 128 KB in a socket, and the queue of the network interface, still precede an urgent frame. Lowering that limit was not measured, so it is unchanged.

`GOMAXPROCS=2 go test ./internal/p2p/transport -run '^$' -bench CertificateBehindShards -benchtime 60x` sends a certificate behind 16 MB of shards. On 16 shared cores, in three
alternating runs, the last vote arrived after 11.0, 10.7 and 10.6 ms before, and after 2.8, 3.2 and 3.2 ms now. The CPU time is the same.

## What failed

| Attempt | Outcome |
|---|---|
| One set of sources for a whole bucket | With one copy, a silent producer lost whole buckets, and every member pulled them: 13 to 18 copies. With sources for each shard, the bucket's other relays repair it |
| A miss when half of the bytes needed a pull | 10% of the hosts that dropped shards moved a host to another home |
| Relays from one offset in each group | Adjacent hosts relayed all shards of a bucket. One seed of 16 lost a whole bucket, and the offset is pseudorandom again |

Independent choices balance the relays slightly worse than the common plan did: the busiest of 150 forwards 2.05 times the mean, where the test allows 2.
Placing the largest uploads first, not the largest payloads, restored that limit: 1.89 to 1.99 in ten seeds, against 1.96 to 2.05.
