# Every honest approver lost an update

In seed 69 with `-epoch-duration 4s`, two honest hosts and a dishonest one approved an update, and both honest ones then got old disks. The epoch was announced, and no honest host could compute its bond table.
The adversary, which plays all producers there, never served it, so the chain halted 7 numbers before the boundary.

**The first answer was wrong.** It called this an assumption: producers store each update, so all of them would have to withhold it. But a producer stored only the updates that their proposers sent to it, and
announced and prevoted on the approval alone. One dishonest producer could send its update only to hosts, of which 20% of the stake need be honest, and keep the approval for up to seven leads.
If those hosts lost their disks meanwhile, seven honest producers announced an epoch that none of them could ever start.

**Rule.** A producer proposes or prevotes the first announcement of an epoch only with its update synced. An approval without the update does not stop it from proposing another,
and it asks the other producers for that update once a second.

| Option | Why not |
|---|---|
| Only leaders need the update | The dishonest proposer announces it in its own turn |
| Voting hosts need the update | A vote could wait for 350 KB and 0.9 s, and the holders are still only hosts |
| No fetching | With two producers down, one that missed the proposal would fail every announcing round until the update expires |

**Safety.** The rule only withholds prevotes, which a delayed message could do too. A fetched update counts only if it results in the approved hash.

**Progress.** A seal needs a prevote quorum, so with 2 dishonest producers of 8, at least 4 honest ones have synced the update. A block with a prevote quorum is exempt, so no lock depends on a fetch.
If no honest producer has an approved update, none announces it, and the next honest turn replaces it.

**What remains is a true assumption.** The table is lost only if every honest approver and every honest prevoter loses its disk. Six dishonest producers need no honest prevoter, but they can halt the chain anyway.
So the simulated adversary serves the table after healing, and only if no honest host holds it or its update.

**Checks.** `TestAnnouncedBondTableHasAnHonestHolder` is the model. In the simulation, the planted bug `prevote_without_the_update` fails 2 of the first 64 seeds, and 250 seeds pass with the rule.

**On real processes**, with a temporary scenario of 8 producers, epochs of 4 s and blocks of 250 ms, one run each. Two honest producers and 30% of the stake were then wiped, and stayed down for six epochs.

| Fault | Result | Longest gap |
|---|---|---|
| Two producers send their updates only to hosts, and answer requests with another update | None of those was announced, and the next honest turn replaced them | 454 ms |
| They also send them to one honest producer | The others fetched them | 338 ms |
| No producer receives another's proposal | Every update was fetched | 294 ms |

Every holder answers a request, so a producer computed one update up to seven times at once. Equal answers now share one check.
