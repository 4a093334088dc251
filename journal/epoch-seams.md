# Seams for epochs and for aggregating hosts

## Problem

Two planned changes touched nearly every package. With epochs, the pool, the producers and the parameters change without a restart. With 20,000 hosts,
mesh hosts aggregate their leaves' signatures. A type-checked count, taken after `protocol` itself was converted, found about 1,000 expressions, tests
included, that read a member or parameter from the genesis, or computed a role or index from a `wire.Peer`. Six exchanges with the pool each had their own
fan-out and backoff, and four their own stake count.

The goal was to make both changes local, with one epoch and the same behavior.

## Choices

**`protocol.Epoch`** holds the members, keys and parameters, and the checks that depend on them. `Chain` verifies whatever names its own epoch:

| Value | Epoch |
|---|---|
| Certificate, receipt, each side of a double vote | Its number's |
| Instance, block context, fraud proof, void | The parent's number plus 1, whatever the header names |
| List | `slot + 1` |
| Timers, budgets, admission, the clock query | The latest final number plus 1 (`GetCurrentEpoch`) |

A host may verify a seal before it knows the parent. It then uses the header's number, and opens the block again if the parent's child is in another epoch.

`Chain` still embeds `Spec`, because programs read `Name` or `MinFee` from it. So `chain.BucketCount` compiles and means the genesis. Rejected for now:
a named field, which breaks those programs. A `forbidigo` rule now refuses those reads in the node's packages and the client.

**Handles** stay dense integers, because they index slices on the vote path. A struct would forbid arithmetic at compile time, but not sorting, zero values or
sending. The simulation instead gives every state machine and router its own shuffle, and `TestOrderOfHandlesChangesNoMessage` requires the same trace with and without it.
After the conversion compiled, that test found three more dependences that no search had:

| Place | Dependence | Effect |
|---|---|---|
| Default pinned hosts | Ranked by the seed of handle 0 | Nodes would disagree on leaves' uplinks |
| Catching up | The first source was the zero value | Another source is asked first |
| Shard pulls | Sent in the order of handles | Another order |

**`pool`** has `Broadcast`, `CollectQuorum` and the hosts' `SendAnswer`, with two tallies: `Answers` and `Signatures`. A `Collection` only repeats a request to the
hosts that a tally lacks. One object for both was tried on paper, and does not fit: confirmations have a tally for each anchor under one timer, votes one for each list set,
and void votes answer the vote request. `Answers` is recovery's table, in which a group of hosts shares an entry. An aggregating mesh host needs exactly that.
A survey round uses `Broadcast` and `SendAnswer`, and keeps its sampled groups, because it must not end at a quorum.

A wrong guess: that recipients are a set. The first conversion of vote requests sent them in host order, not to a producer's own hosts first, and a test of block gaps
failed. Hence `BroadcastInOrder`.

## Checks

The commit that introduced `pool` was compared with its parent by the traces of 20 seeds at pipeline depth 2, with and without leaves. The parent
was patched in two ways: no recovery query names its own sender, and a confirmed list goes to producers first. Empty sends and digests were ignored. The 20 seeds without leaves
were equal. With leaves, two seeds differed at a proposal's header. In the one examined, the timestamp differed by 1 ms, probably because two clock answers tie in another order.

CPU seconds of `TestSeeds -seeds 100 -script-seeds 0`, alternating, on 4 cores of a shared AMD EPYC: 18.7, 17.9 and 18.1 before that commit, and 17.2, 17.8 and 16.3 after it.
That shows no growth, and is too noisy to show a gain. The other commits add a search in a list of one epoch to each lookup, and were not measured.

Proof listings carry sequence numbers from an unseeded generator, so their digests differ between two runs of one seed. The handle test omits them.

Nodes now [follow members that change](changing-members.md).
