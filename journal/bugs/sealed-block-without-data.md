# A sealed block that nobody has halts finality (open)

Known from the simulation ([producer-recovery.md](../producer-recovery.md#a-sealed-block-that-nobody-has)), and shown on real processes by an independent test of the core. Hosts receive a seal but not its buckets,
and every producer loses its disk. The producers learn the seal from the hosts, and may order no other header. `TestKnownBugSealedBlockThatNobodyHasHaltsFinality` shows it, and resumes if the buckets arrive.
A producer's `detail` says that no reachable producer or host supplies the body.

The halt needs the loss of whole disks. If one producer of the quorum keeps its database or its [body files](lost-decided-body.md), it finishes the block.

## Attempts

An **abandon vote** would be a host's signature for skipping a height without a fraud proof. A pool quorum of them would act as a void certificate.
`TestCandidateRulesAgainstASealWithoutData` searches each rule with 4 hosts.

| Rule | Result |
|---|---|
| A host signs either a vote or an abandon vote | Safe, and halts without any dishonest host: two have their buckets and vote before the body is lost. A host votes at once for empty buckets, so with small blocks that is the usual case |
| A host may abandon after its vote | Unsafe: the height becomes both final and abandoned |
| Hosts store the body before producers seal | Safe and live, also with a dishonest host |

The first rule would also let dishonest stake turn a temporary halt into a permanent one, by splitting votes and abandon votes. A host with an old record could sign both, which today does harm only with two seals.

The last rule is a fix, and is not built because of its cost. The seal draws the committees, so the buckets cannot go to their committees earlier. Producers would have to spread an erasure-coded
body and collect a pool quorum of synced acknowledgements before each seal. That sends every block to the hosts twice, and adds a round trip and a sync on each host to every block,
against a halt that loses no final transfer and needs the disks of all producers to fail within one height.
