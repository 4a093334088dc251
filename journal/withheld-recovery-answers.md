# Withheld recovery answers stop lists (open)

Found by the simulation, and shown on real processes by an independent test of inclusion lists. 30% of the stake votes but sends nothing to other hosts. A host with 10% then loses its record.
Only 60% answer its query, so it never signs again, and no list gets a quorum while blocks stay final. `TestKnownBugWithheldRecoveryAnswersStopLists` shows it.

## Design

The host needs one fact: a height above everything that it may have signed. A final block that commits to a nonce drawn after its start supplies that. The block's header was sealed after the start.
The host signs at a height only once the one before is final or void, so a forgotten signature is at that block's height or below: a higher one needed this height decided
before the header existed. That takes two outcomes at one height, which the 30% assumption excludes. The host would then continue with step 2 of [the normal path](host-recovery.md#the-normal-path).

But the producers choose what a header commits to, and censoring producers gain from omitting the nonce. The list that would force them lacks its quorum. So the commitment must be a condition of
honest votes: a host that has received a query refuses, a few blocks later, a header that omits the nonce. Producers must then choose between the host's recovery and a halt, as with lists.
That needs a new header field, and a rule under which a dishonest host's query to only some hosts cannot halt the chain.

Rejected: a certificate with a recent timestamp, which trusts the clock for safety; and fewer answers than a pool quorum, which lose the intersection with the voters.

It is not built because it needs a new protocol version, the model and the simulation's seeds.
