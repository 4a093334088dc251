# A sealed block that nobody has halts finality (open)

Known from the simulation ([producer-recovery.md](producer-recovery.md#a-sealed-block-that-nobody-has)), and shown on real processes by an independent test of the core. Hosts receive a seal but not its buckets,
and every producer loses its disk. The producers learn the seal from the hosts, and may order no other header. `TestKnownBugSealedBlockThatNobodyHasHaltsFinality` shows it, and resumes if the buckets arrive.

## Prevention does not suffice

Producers cannot relay first and announce the seal afterwards, because the seal draws the committees. They could store the erasure-coded body on hosts before they seal, which sends every block twice
and adds a round trip to each.

## Design

Hosts skip the height with [abandon votes](future-timestamp-halt.md#design), once a quorum of producers has signed that it lacks the body. The safety argument is the same: no honest host signs
both a vote and an abandon vote at one instance.

That is not live. A host votes as soon as it has its own buckets, and empty ones need no data. If over a third of the stake has voted while one bucket is lost, neither quorum can form.
Releasing those hosts needs a proof that the lost bucket has no quorum in any draw. A pool quorum of promises never to sign it leaves 63% of the stake that still may, dishonest hosts included,
and among up to 64 sampled committees one probably has two thirds of such members.

So the design ends the halt only where almost no bucket arrived. It has the open problems of abandon votes too, and is not built.
