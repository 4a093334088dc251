# The seal is the committees' seed

## Problem

Two rules need something from the producers before any checker works on a block.

1. A checker signs one header per height. If ordering showed checkers two headers, as every leader change can, their
   votes would split and the height could never finish. Checkers must see only the decided header.
2. Committees must be unknown while the block's content can still change. Otherwise a producer could move an invalid
   transaction into whichever bucket has the most dishonest committee, or retry until one is captured.

## Options

| Seed | Can one leader grind it? | Extra cost | Proof of the decision |
|---|---|---|---|
| Hash of the header | Yes: one hash per attempt, by changing the timestamp | None | 6 precommits, 400 bytes and 6 verifications for every verifier |
| Hash of the parent's certificate | Committees are known before the block is built. The aggregator also chooses the signer subset, so it has many seeds | None | The same |
| The leader's VRF of the height | The leader knows it before it builds | One signature | The same |
| Hash of an aggregate of precommits | Yes: 28 subsets of 6 signers for each round | BLS precommits | One signature and a bitmap |
| Hash of a 6-of-8 threshold signature of the header | No: there is exactly one signature, and it needs 6 producers | One message delay, one sync | 96 bytes, one verification |

Only the last option is both unique and unknown until the content is fixed. These are arguments, not measurements; the
others were not built.

Six colluding producers can still compute seals for many headers. Each attempt costs a threshold signature, needs the
parent's certificate, and captures one given committee of 200 with probability 2.45e-27 at 30% dishonest stake.

## When a share may leave

Sending the share with the precommit would save a message delay. It is unsafe: the seal signs the header without a
round, so shares from different rounds combine. Three producers precommit A in round 0 and time out. Round 1 decides B.
Then one more honest precommit for A in any earlier round, plus two faulty shares, seals A as well. Signing the round
too would prevent that, but a header would then have one seal, and so one seed, for each round.

So `releaseSealShare` waits for the decision. It also appends the precommit quorum to the write-ahead log first. With
at most 3 faulty producers that sync is redundant, because a restarted producer can only decide the same header. It
makes "one share per height" hold for an honest producer whatever the others do. The share is signed during the sync.

## Combining

A producer interpolates the first 6 shares and verifies only the result: one pairing check in place of six. If that
fails, it verifies the shares singly, drops the bad ones, and from then on uses their senders' shares last. A faulty
producer therefore costs one slow combination per process lifetime (`TestBadSealShareIsExcluded`).

Every producer combines for itself, so no collector can withhold the seal, and each one asks the hosts for votes
(`TestAnyProducerFinishesSealedBlock`). A producer whose heartbeat shows no seal 150 ms later is sent it.

## Cost

From the decision to the verified seal took 5.6 ms at the median and 12 ms at most, in a block that took 286 ms to
become final (stage `seal` of `bench --rate 5000 --duration 15s` on `devnet --producers 8 --hosts 16 --checkers 20000
--buckets 100 --accounts 3000000`, one run on a shared 32-core machine). Between machines it also costs one message
delay, 40 ms at an 80 ms round trip. The relay's shards are encoded before the seal exists, because they do not depend
on the committees.
