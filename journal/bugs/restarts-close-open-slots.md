# Restarts during a halt stop lists (open)

An independent test that recorded clients' requests under faults found this on real processes. With every producer down, hosts with over a third of the stake restart one at a time. No inclusion list forms until the next final block.
`TestKnownBugRestartsDuringAHaltStopLists` shows it. Nothing is lost, and no list could be resolved during the halt.

A host that trusts its record signs only lists of slots above the latest final number, and a halt opens no such slot. It cannot tell its record from an old one, which may lack an acknowledgement for an open slot.

| Attempt | Why it is unsafe |
|---|---|
| Keep the open slots | With an old record, the host acknowledges a dishonest author's second proposal. With 30% dishonest, both are certified. One list for each author and slot is what lets a list set hold all required lists, so finality could halt for good |
| Answers name the acknowledged proposals | A dishonest author shows the first proposal only to this host, and keeps the signature. No answer names it. It later completes both quorums, which share only the dishonest stake and this host |
| Keep the slots if no height is sealed | That bounds forgotten votes, which a confirmation needs, but not forgotten acknowledgements |
| Keep the slots after an orderly stop | The copy of a stopped host's disk records an orderly stop too |

`TestCandidateRulesForOpenSlots` in the model finds two certified lists for the first, second and fourth attempt. The second fails even if every honest host answers, and one old disk suffices.

## No rule can do both

Compare a restart with current records and one from copies that precede a proposal which the dishonest author has certified and hidden. The hosts have the same disks and receive the same messages.
If they certify a proposal of that author in the first run, they certify its second one in the other. Each further rollback adds a list, and each may be confirmed, so no size of list set holds them all.
Slots that open without a final block have the same problem. Keeping the slots would trade a refusal during a halt for a possible permanent halt.

The same bound limits a halt without restarts to one list for each open author, 16 by default. `TestKnownBugFirstWalletsOfAHaltUseUpTheOpenAuthors` shows that later wallets get none until the next final block.
