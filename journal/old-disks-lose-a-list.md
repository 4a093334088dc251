# Hosts with old disks finalize a deadline without the listed transfer (open)

Found by the simulation, and shown on real processes by an independent test of inclusion lists. Hosts with a pool quorum restart from copies of their signing records that precede a list's confirmation.
They answer each other, trust their records, and vote for a list set without that list. `TestKnownBugQuorumOfOldDisksVotesWithoutAConfirmedList` shows it, with the hosts that remember
the list back before the vote.

## No complete fix exists

Compare that run with one in which the same hosts crash at the time of the copies, no list is confirmed, and the others stay down. The restarted hosts have the same disks and receive
the same messages in both. Finality must resume in the second, since a pool quorum is honest and has current disks. So it resumes in the first too.
Only state that cannot be rolled back, such as a hardware counter, tells the two apart.

## Design for the rest

`trustRecord` takes over lists once, from the answers that it has then. Instead, a host would enforce every confirmed list that it learns while the list's window is open:
from a late answer, a producer or a wallet. The list is then lost only if no node that knows it reaches over a third of the stake before the last vote of the window.

The rule only adds refusals, so it cannot harm safety. The risk is liveness. A host that has already voted at a number must still sign the larger set, and dishonest hosts must not
be able to present a list that producers can no longer include. Accepting only lists with a quorum of confirmations limits it to those that honest hosts enforce anyway,
but a late answer names lists that one host confirmed. It changes a recovery rule, and has had neither the model nor the simulation's seeds.
