# Withheld recovery answers stopped lists (fixed for lists)

Found by the simulation, and shown on real processes by an independent test of inclusion lists. 30% of the stake votes but sends nothing to other hosts. A host with 10% then loses its record.
Only 60% answer its query, so it never signed again, and no list got a quorum while blocks stayed final.

## Fix

The host needs one fact: a final block whose header did not exist at its start. Every header already commits to something that can be shown to be new, the certificate that it names.

A host without a record or a quorum of answers looks at each new head. It counts the signers of the head's named certificate whose hosts answered, while not recovering, with a signed height below that certificate's.
If they are at least 2q - N checkers, for a pool of N with the quorum q, it signs lists of slots above that head. It does not vote, and keeps asking. `detail` says so, and names the hosts that have not answered.

## Safety

1. Dishonest stake is below 2q - N, as for every other rule. So an honest host signed the certificate after its answer, and it answered after the start, because the answer covers the nonce.
2. The header holds the hash of that certificate with its signature, so it was made after the start too.
3. Let n be its number. One block is final at n, so n was not final at the start. The host signs a list only for a final slot and anchor, and votes only on the child of a final block.
   So every forgotten list has a slot and an anchor below n, and every forgotten vote a number of at most n.
4. A list of a slot above n therefore conflicts with no forgotten acknowledgement, and no forgotten vote is in its window.
5. These signatures go to a [partial record](list-signatures-without-a-record.md), and any later record has them. After a restart it counts as lost, so both paths assume that the host has forgotten signatures.

A host that has lost every copy of a stop statement may confirm a list for its last number. That list promises nothing false, since its deadline never becomes final.

`TestFreshHeadRule` in the model has four mutations that fail at both depths: a lower threshold, answers at the certificate's height, answers of recovering hosts, and any certificate of the block in place of the named one.
The last was the first guess. A new certificate proves nothing about its block, because producers can replay an old block to hosts that lag.

The simulation's script `list_confirmed_without_signing_record` reaches the state, and every seed checks the slots that such a host confirms. [The seeds](old-disks-lose-a-list.md#safety-and-liveness) are those of the other recovery rule.

## Liveness

Any certificate has q signers, of which at most N - q are dishonest. The others answer, and 2q - N suffice. So producers cannot name a certificate that fails the test, and lists resume D + 1 blocks after the answers.
If they keep the named certificate from the host, it asks other hosts for it. A host without a record keeps each peer's first eligible answer, since fresher ones would never be below the certificate.

| Rejected | Why |
|---|---|
| A header field with the host's nonce | It needs a new protocol version, and a rule that forces censoring producers to include it |
| A certificate with a recent timestamp | It trusts the clock for safety |
| Fewer answers alone | They lose the intersection with the voters |

## Cost and tests

A host with a record does no more work. `withheld_answers_test.go` in `checker` shows the fix, the slots that stay refused, and the request for the named certificate.

## What remains: that host does not vote

The same proof would make votes safe against double signing. But a host that lost its machine may have signed a [stop statement](forgotten-stop-statement.md), and only a pool quorum of answers shows that it has not.

Compare the run above with one in which the silent 30% are honest and cut off, and have signed stop statements together with this host and the dishonest 30%, which deny theirs. Up to the last number, which can be any, the host receives the same
messages in both. If it votes in the first, it votes above that number in the second, and completes a certificate that a successor reverts. The mutation `votes after the answers that allow lists` of the stop model finds that trace.

So the host waits, and finality depends on the withholding stake meanwhile. `TestKnownBugWithheldRecoveryAnswersKeepAWipedHostFromVoting` shows it. An operator who knows that the host signed no statement can run `checker record create`.
