# Buckets on the relays before the seal

## Problem

The relay was the longest stage at full size ([where the time goes](where-the-time-goes.md)). Hosts had their buckets 800 ms after the header for a block
of 81,585, which is 3 to 5 times the time of their links, 105 ms after it for 5,000 transfers, and 42 to 67 ms after it across regions.

## Why

**Every host waited for the slowest producer.** A large block has one source for each shard. In four blocks of that run, the last producer validated after 1,231, 660, 707 and 695 ms,
and the first 2% of the hosts had their buckets after 1,468, 774, 950 and 1,028. The takeover came 400 ms after the seal, and the late producer then sent its part again.

**Packets cost more than the links' rate suggests.** The CPU time of the hosts' machines outside the nodes is the tunnel's. Three runs give three equations:

| Run | Tunnel, ms/s | MB/s each way | Messages/s each way | Shards of one block, computed, ms | Header to buckets, measured, ms |
|---|---|---|---|---|---|
| `lan`, 5,000 a block | 490 | 7 | 370 | 90 | 105 |
| `regional`, 3,000 a block | 1,080 | 31 | 2,700 | 74 | 67 |
| `lan`, 80,000 a block | 955 | 67 | 1,500 | 576 | 430 to 1,100 |

They solve to 215 µs for a message sent and one received, 3.7 ns for a byte each way, and a constant 385 ms/s. The message counts are the model's. With as many unknowns as runs that fit proves nothing,
but two predictions are independent of it. 3.7 ns is 2.2 Gbit/s, and 1.9 to 3.9 were measured with bulk streams. And if a machine's tunnel handles one packet at a time, its 8 hosts need the fourth column.
So messages were 70 to 80% of a small block's time, and half of a large one's.

## Design

1. A producer that has validated a block plans its push as if every host were in every committee. A relay gets a shard with a range of hosts, and after
   the seal forwards it to those of the range that are members. It keeps the shard for repairs, even if it is no member itself.
2. Before the seal that push is paced at four times `upload_mbit`, so that the producer's prevote and precommit find its interface's queue short.
3. A producer announces its push when it starts. One that has not by the seal, and by 20 ms and a round trip after a quorum, is replaced. It sends nothing if a quorum has replaced it.
4. A replacement source serves only the hosts whose usual source is missing. It used to take every host that ranked it higher.
5. A bucket has 128 transfers, a shard fits one packet, and a relay's share is larger.
6. A relay serves its recipients in a pseudorandom order that depends only on the bucket.

**Safety does not depend on any of this.** The early messages are a function of the block and of the hosts' rankings, and the seed does not exist yet. Hosts open, check and forward nothing without a verified seal.

| Case | Cost |
|---|---|
| A proposal is not decided | One paced push. Later proposals of that height go out after the seal |
| A dishonest producer pushes without a seal | Its share of 32 MB on each host for 3 s, as before, and no forwarding |
| It routes shards of a sealed block | Its forwarding quota of four shares. A share of a small block is now up to three times as large |
| The seal takes over 2 s | The producer sends its part again |
| Two dishonest producers claim to have replaced one | Nothing: that needs a quorum |
