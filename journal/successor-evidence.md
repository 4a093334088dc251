# Evidence that a successor starts from the last final block

A certificate proves that a block is final, not that it is the last. A successor assembled from an export at number 561 passed
`genesis verify` and `audit` although a payment was final in 569.

| Option | Result |
|---|---|
| Hosts sign "my latest final number is n" | Unsound. A quorum can have voted on n + 1 while only a producer and a merchant hold its certificate |
| Hosts sign their highest voted number and never sign again | Sound, but on a running chain a quorum has often reserved n + 1, and with two blocks in flight it may be n + 2. That block could then be neither finished nor excluded |
| Statements of just over a third of the stake, which blocks a quorum | Unsound: 30% may be dishonest and vote anyway |
| Hosts prove for some bucket that its committees did not vote | Not built. It needs a durable record of every draw, and 68 dishonest members of 200 break it |
| Hosts sign a ceiling that is at least their highest voted number, and keep voting up to it | Chosen |

A certificate of a number above n has a pool quorum of votes. It shares an honest host with a quorum of ceilings of at most n. That
host recorded the vote either before its statement, and would have refused the ceiling, or after it, and would have refused the vote.
The argument uses the recorded vote and not the distance to the final number, so it holds at any pipeline depth.

One case has no proof: a chain that halts for good after over a third of the stake voted on n + 1, as when producers withhold one
bucket. Hosts cannot tell that from a withheld certificate. Operators then compare the starting block with their own data, and each statement
carries its host's latest certificate, so one honest witness of n + 1 refutes the successor.

## How the last number survives

| Rule | Covers |
|---|---|
| The host also stores it in `NAME.CHAIN_ID.last-number.json` beside its keys, and applies that at every start | A lost or damaged record, and another data directory |
| Its direct recovery queries and answers carry the number, signed as `limit`. A peer verifies and syncs it before it answers, and returns it in every later answer to that host. The host is not ready until a pool quorum has returned it, and routes those queries if need be. A host without a record counts no survey answer whose sender has any last number, and queries that sender instead | A lost machine with keys from an older backup, once the host was ready after the statement |
| The query of a host without a record names the hosts whose numbers it has. A direct answer carries up to 16 of its sender's copies, the missing ones first, and counts only once none is missing and all are verified | The replacement of the peers' disks, one after another |
| Every recovery answer names its sender's last number. A host without a record counts no answer with a lower one than its own | The loss of every copy, once a pool quorum has signed |

The second and third rule have two limits. A peer that loses its record before the host is ready still counts as having the copy. With over 16 statements, a peer may restore the higher copy of a number that was lowered.
