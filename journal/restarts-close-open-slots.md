# Restarts during a halt stop lists (open)

An independent test that recorded clients' requests under faults found this on real processes. With every producer down, hosts with over a third of the stake restart one at a time. No inclusion list forms until the next final block.
`TestKnownBugRestartsDuringAHaltStopLists` shows it. Nothing is lost, and no list could be resolved during the halt.

A host that trusts its record signs only lists of slots above the latest final number, and a halt opens no such slot. It cannot tell its record from an old one, which may lack an acknowledgement for an open slot.

| Attempt, on paper | Why it is unsafe |
|---|---|
| Keep the open slots | With an old record, the host acknowledges a dishonest author's second proposal. With 30% dishonest, both are certified. One list for each author and slot is what lets a list set hold all required lists, so finality could halt for good |
| Answers name the acknowledged proposals | A dishonest author shows the first proposal only to this host, and keeps the signature. No answer names it. It later completes both quorums, which share only the dishonest stake and this host |
| Keep the slots if no height is sealed | That bounds forgotten votes, which a confirmation needs, but not forgotten acknowledgements |

In the second attempt the host receives the same answers as after a restart with a current record, so no rule can allow one and refuse the other. A fix needs slots that open without a final block, which is a new protocol version.
