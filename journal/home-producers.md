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
