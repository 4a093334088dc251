# Double votes without evidence

There are two causes, both documented limits. An independent test of inclusion lists and leaves showed the second on real processes.

## Earlier votes hid a double vote (fixed)

A producer remembered a host's first three votes for a header, unverified, and told them apart by signature. A host could hide a double vote behind three
invalid votes, three valid votes of another checker, or the same signature sent first with other checkers.

Now a producer counts a vote only if it also compares it (`internal/p2p/gossip/double_votes.go`):

- It keeps a host's distinct votes for a header unverified, up to 16 plus 4 for each of its first 64 checkers.
- It verifies them only once that host has votes for two headers of the height. Only verified votes are paired, so invalid ones cannot fill the queue of evidence.
- Above the limit it verifies each vote before counting it, unless verified votes already name all its checkers. An invalid one bans the host for 30 s.
  A vote that is dropped during the ban is not counted either.

Rejected: a higher limit alone, which a host can fill too; and a verification of every vote, which costs a pairing for each host and block.
Honest hosts cause no added verification below the limit. At most 4 headers of a height are compared, as before.

`TestEarlierVotesDoNotHideADoubleVote` fails without the fix in all four cases.

## Colluding producers (open)

A vote goes only to the producers. If all of them collude, no honest node receives the second vote, and evidence needs both signatures.
Gossip of votes does not help, because a dishonest host would not gossip its own. So no fix exists for a vote that stays among dishonest nodes, and such a vote affects nobody.
It has an effect only in a certificate, and two conflicting certificates raise the alarm. `TestKnownBugColludingProducersHideADoubleVote` shows the limit.
