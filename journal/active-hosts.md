# Active hosts

## Problem

A real pool is 20,000 hosts with one checker each, 19,000 of them leaves. Every producer got every leaf's vote in a signed envelope, and sent headers, certificates and buckets
to each on redundant paths. With 380 leaves and 20 mesh hosts, a producer already sent 25.7 Mbit/s for 100 transfers/s, and used 22% of a core.
The goal was that a mesh host with its leaves costs a producer what one host with 20 checkers does.

## Safety argument

No signing rule changes, and no mesh host need be honest.

1. **A leaf signs what it would without an active host.** Requests arrive in envelopes with the producer's signature, and producers were never trusted for safety. The header's seal is
   verified, the bucket is checked against the header and re-executed, and the signing record refuses a second header. The active host chooses only what arrives, and when.
2. **A certificate names only checkers that signed.** A producer verifies each aggregate for exactly the checkers that it names, and so does every verifier of the certificate. With proofs of
   possession, nobody can add an honest checker. Two dishonest leaves can have invalid signatures with a valid sum, which is the same as both signing.
3. **No checker counts twice.** For one block, a producer assigns a leaf to one host, and refuses an aggregate with any other. A leaf's own vote is withheld while an aggregate covers it.
   An error here would give an invalid certificate, which costs time only.
4. **Evidence remains.** An aggregate is a `protocol.Vote`. At a height with two sealed headers, a producer verifies the aggregates and compares them for each host.

Progress needs what it did before, because every step ends in the routed path: a leaf after its timeout, and a producer after its second fallback. A failed aggregate releases the votes that it covered.

`TestAggregationRules` searches 21,344 states with two dishonest active hosts, and five mutations each fail. The simulation's active hosts all mishandle up to 100% of their buckets and aggregates
in three seeds of five. 400 seeds with leaves passed, of which 200 had aggregates and 86 false ones. A leaf that skips the bucket check fails at seed 0.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who may aggregate a leaf | Each producer names the leaves with each header, in one small message to each active host | The leaf's latest attachment alone: a dishonest leaf could alternate between two honest hosts and make their aggregates overlap. A standing assignment saves 1,000 messages a block, and needs versions and a repair |
| Cancelling signatures | Each set of new shares is verified as a whole and never divided. A producer with other leaves gets its own verification | Random coefficients: 0.11 ms a share on top of the pairing, and a new primitive, to allow subsets that are rarely needed |
| An own vote and an aggregate overlap | The aggregate counts, and the vote waits | The first counts: one dishonest leaf would void its host's aggregate by voting directly |
| How requests reach leaves | The router's envelope, with one copy for each active host | Unsigned forwarding: a host could use up a producer's budgets at the leaf |
| How the router learns the path | A flag in the message, and the order of the recipients | A routing table, which every wrapper between the role and the router would have to carry |
| When a leaf trusts its host with a vote | After that host has delivered the block's bucket, which it does only for an assigned leaf | A confirmed attachment, which says nothing about a restarted producer |
| When to fall back | Twice the time in which aggregates covered half of the leaves, at least 300 ms | 1.2 and 1.8 times the time to a certificate. Each fallback raises that, and so delays the next |

## Wrong guesses

- That a delegated header needs no special case at the leaf. The voter takes a second producer's request for a repetition, so a distant producer's header made the leaf send its vote directly.
- That a leaf with a bucket and no vote is late by its own fault. A host that dropped only the headers kept its leaves, since gossip supplied the header and no request.
- That homes could stay as they were. An attached leaf got its certificates from its host's home, and reported a miss to its own in each block.

## Found in review

| Fault | Effect | Fix |
|---|---|---|
| A host sent aggregates for a list set that nobody had requested, or void votes on a valid block | No tally verified them, and they counted as coverage. The host kept its leaves for good, and every block that needed them waited for a repetition | At the second fallback of an open block, only a tallied vote counts. At the first it would blame honest hosts while producers differ on the list set |
| A host sent an invalid aggregate before a valid one | At a second seal, the first got it banned from the verification queue, which dropped the second. Its double votes left no evidence | Aggregates are verified outside that queue, like own votes. The limit on recorded votes bounds the work |
| Two leaves with negated keys were alone in a sum | The sum was the point at infinity, for which a producer would make the honest host a suspect | The host does not send that sum |

A host can still keep leaves with such aggregates while blocks are final without them, and they then count as present in a producer's status. Verifying every aggregate would cost 1,000 pairings a block.

## 20,000 hosts in the simulation

`TestLeavesCostProducersLittle -scale-checkers 20000 -scale-rate 5000 -scale-cpu`, on one core of a shared AMD EPYC. The producers, routers, relay and attachment are production code. A delay of 5 to 45 ms
replaces each host's verification and signing record, since whole hosts would need about 100 GB. Links have 2 to 20 ms and no bandwidth limit. The figures are for one producer and block, and for its traffic with hosts.
The CPU time omits sockets, TLS, keepalives and BLS.

| Hosts | Messages | MB | Decoded signatures | Pairings | CPU, ms | Finality, ms |
|---|---|---|---|---|---|---|
| 1,000 with 20 checkers | 2,643 | 7.2 | 748 | 7 | 46 | 111 to 118 |
| 20,000 | 4,001 | 8.0 | 929 | 17 | 76 | 133 to 139 |
| The first 4 s with 30% of the mesh hosts faulty | 12,801 | 16.1 | 2,327 | 184 | 662 | 136 to 249 |

A third of the faulty hosts drop everything, a third corrupt aggregates, and a third buckets. **At 1,000 transfers/s the CPU time misses the factor of two:** 74 ms against 26. The profile is flat,
with loops over 20,000 hosts in the tally, the status and the relay. In that run the faulty phase went on:

| Seconds since the faults | 0 to 4 | 4 to 8 | 8 to 12 | 12 to 16 |
|---|---|---|---|---|
| Messages | 12,887 | 5,957 | 4,285 | 3,903 |
| CPU, ms | 629 | 213 | 129 | 111 |
| Slowest finality, ms | 329 | 136 | 138 | 138 |

About 115 pairings a block remain, because the own votes of hosts that have sent an invalid signature are verified one by one.

## Real processes

8 producers, 20 mesh hosts and 380 leaves on 16 cores of an AMD EPYC that other work shared, at 100 transfers/s. The runs were new, old (c6f1c7b), new. The new build also has other changes.

| Mean | Old | New |
|---|---|---|
| Producer: % of a core | 22.0 | 16.2, 11.8 |
| Producer: Mbit/s sent | 25.7 | 3.2, 3.4 |
| Producer: Mbit/s received | 2.7 | 0.5, 0.6 |
| Mesh host: % of a core | 5.0 | 5.4, 4.6 |
| Mesh host: Mbit/s sent | 2.5 | 4.0, 4.0 |
| Leaf: % of a core | 2.0 | 2.1, 1.9 |
| Leaf: resident MB | 45 | 47, 47 |
| Leaf: Mbit/s received | 0.25 | 0.21, 0.20 |
| Finality p50, ms | 342 | 303, 460 |

The machine was too noisy to compare latencies. All 380 leaves were assigned, and none left its host. Producers made 3 to 6 fallback requests a second, to late leaves.

`faulty-mesh-hosts`, and `invalid-bucket`, `stopped-stake`, `restart-all` and `empty-disk` with 200 leaves, passed once each on those 16 cores. Two scenarios that need 32 failed there, as they do on the old build:
`pinned-host` with 3,172 and 3,374 ms to a list (old: over 7,000), and `censor` with 3,150 to 11,351 (old: 5,463 and 12,127). In `pinned-host`, where every candidate is dishonest, the time from an invalid seal
to the next final block rose from about 1,300 ms to 1,977 and 2,211, against a limit of 3,000.

Two alternating pairs of `faulty-mesh-hosts` had a median finality of 608 and 629 ms on the old build and 325 and 319 on the new, and a receipt p99 of 1,800 and 1,829 against 1,696 and 1,716.
Two other runs of the new build had a p99 of 2,310 and 2,617, against the limit of 3,000. Their slowest blocks took 1,406 and 1,709 ms to finality, for a cause that was not traced.

[Later runs on 32 idle cores](leaf-scenarios-on-32-cores.md) passed all of these.

## Not done

- Lists, approvals, clock queries and recovery still address every host. `pool.Sum` and `Signatures.AddAggregate` take any message, and void votes use them.
- Each producer still holds a quarter of the leaves' connections, with a keepalive a second on each.
- A dishonest own producer can make a leaf change its host every three blocks, and so in the end detach it. That costs the producers its routed votes.
- A leaf whose clock was ahead cannot attach again after a restart until that time has passed. It uses the routed path meanwhile.
- A restarted mesh host accepts leaves at once, and producers assign it none until it has recovered and voted, after about 2.5 s. With one mesh host and 500 ms blocks, 0 to 3 of 10 leaves then avoided it for a minute.
- A mesh host's address still comes from the address book.

## The rules in detail

| Step | Rule |
|---|---|
| Attachment | The leaf asks its five unpinned mesh uplinks, and signs a numbered attachment to the first that has recovered and has capacity. That host reports it to the producers, which keep each leaf's latest |
| Assignment | With each header, every producer tells an active host which leaves it accepts from it. So no two aggregates overlap. A host that is disconnected, 2 s late with its vote or has sent an invalid signature gets none |
| Requests | Headers, backup requests and certificates reach the leaves through the active host, in an envelope that the producer has signed. The host also fetches and pushes their buckets |
| Votes | The host verifies and adds up the votes, backup votes and void votes. It sends the sum once all expected ones are present, 30 ms after half of them, or 120 ms after the first, and later ones cumulatively |
| Fallback | If no aggregate covers a leaf after [twice the usual time](list-cost.md#rules) from the parent's certificate, at least 300 ms, its first producer asks it directly, and its second after twice that. For a block that is still open, the second disregards aggregates that do not answer its request. The leaf then pulls its bucket and sends its vote to every producer. It also does so unasked after about 1 s without its bucket, or 1 to 8 s after its vote |
| Change | After three such blocks in a row, or one false bucket, the leaf attaches to another uplink. It avoids the failed one for a minute, and twice as long after each further failure |

A leaf without an active host uses [routed messages](../docs/leaf-hosts.md#routing) throughout. That costs each producer one message for each vote.

An active host can only lose or delay. It cannot forge a request, a leaf checks each bucket against the sealed header, and a producer verifies each aggregate for exactly the checkers that it names.

| Metric | Node | Meaning |
|---|---|---|
| `bucketchain_checker_attached`, `bucketchain_checker_active_host_failures_total` | Leaf | Whether it has an active host, and how many have failed it |
| `bucketchain_checker_attached_leaves` | Mesh host | Its leaves |
| `bucketchain_producer_assigned_leaves`, `bucketchain_producer_leaf_fallbacks_total` | Producer | The leaves that vote through active hosts, and the direct requests to them |
| `bucketchain_checker_survey_rounds_total`, `bucketchain_producer_survey_rounds_total` | Mesh host, producer | The recovery rounds that it has started |

## The block path at full size

The block path was simulated at full size, at 5,000 transfers/s. The figures are for one producer and block, and omit sockets, TLS, keepalives and BLS:

| Hosts | Messages | CPU, ms | Slowest finality, ms |
|---|---|---|---|
| 1,000 with 20 checkers each | 2,643 | 46 | 118 |
| 1,000 mesh hosts and 19,000 leaves | 4,001 | 76 | 139 |
| The same, in the 4 s after 30% of the mesh hosts start to drop or corrupt | 12,801 | 662 | 249 |

That is `go test ./internal/testing/simulation -run TestLeavesCostProducersLittle -v -timeout 0 -scale-checkers 20000 -scale-rate 5000 -scale-cpu` with `GOMAXPROCS=1`. A delay stands in for each host's verification.
