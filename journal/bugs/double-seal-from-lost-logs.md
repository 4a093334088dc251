# Lost ordering logs give a double seal (open)

A documented limit, shown on real processes by an independent test of the core. Two of four producers lose their logs after sealing a header A. A pool quorum tells them, at different times,
that it knows no seal, and they seal B. Half of the hosts sign each, and finality halts. No checker signs twice. `TestKnownBugLostOrderingLogsGiveADoubleSeal` shows it, and resumes if the logs are kept.
A producer's `detail` says that the height has two sealed headers.

The cause is that the answer "no seal" binds a host to nothing: it may sign A a moment later.

## Attempts

`TestCandidateRulesAgainstADoubleSeal` searches each rule with 4 hosts.

| Rule | Result |
|---|---|
| The answer is a promise not to sign A | Halts without any dishonest host: two promise, and two sign A. That needs no second seal, so it is worse than no rule |
| A producer that learns A releases the promises | Halts: others seal B meanwhile, and the hosts split |
| Producers agree to either release the promises or seal B | Live if every host is honest and returns. With one dishonest host it halts: two honest hosts and that one answer, the third signs A, and B lacks a quorum |
| After a double seal, a host may abandon the height in place of a vote | Safe, and halts once the votes have split |
| A host may abandon the height after its vote | Unsafe: the height becomes both final and abandoned |

No exit after the split can be safe. With half of the stake signing B, 30% may be dishonest and have signed A too, so A may have a certificate that a client has accepted.

The agreed release would end the tested case, but not its kind. It needs a second consensus among the producers that have just lost their logs, an attempt number in every header and ordering
signature, and a promise in the signing record. It is not built.

## What a fix of the whole kind needs

A producer would release its seal share only after a pool quorum has synced the decided header. Two seals share an honest producer. If it lost its log between its two shares,
its recovery met an honest host with the first header, so it would not have released the second. This argument is not modeled, and a producer that is told of two decided headers could sign neither.
The rule adds a round trip and a sync on each host to every block, like the [fix for a sealed block without data](sealed-block-without-data.md), and needs new messages. It is not built.

## Rejected without a model

- **Voting afresh only once every producer is reachable.** It prevents the tested case. But one absent producer then blocks every restore from a backup, which today resumes,
  and a seal that only a minority of hosts knows still splits the votes.
- **Letting answers expire.** That only shortens the time in which the partition must move.
