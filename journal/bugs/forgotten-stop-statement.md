# A host forgot its stop statement

Independent tests of the operator's tools and of inclusion lists found this on real processes. Three of four hosts signed stop
statements for a number N. Two then lost their signing record, recovered, and voted above N. A payment became final in N + 2, and
`genesis successor` and `audit` accepted a successor from N on the strength of the statements.

## Cause

The last number was only in the signing record, and recovery creates a new record from heights alone. The argument in
[successor-evidence.md](../successor-evidence.md) assumed that the record survives.

## Fix

| Rule | Why it is safe |
|---|---|
| `record stop` also writes the number beside the keys, and every start applies it | It only adds a restriction |
| A direct recovery query carries the sender's signed number. The peer syncs it to its own record before it answers, and returns it in later answers. An answer also carries its sender's number, which replaces copies that a peer has lost | A host becomes ready only after a pool quorum, itself included, has answered. A later recovery needs a pool quorum of the others. They share over a third of the stake, so an honest holder answers, and its answer counts only after the copy is applied. Only the host can sign the number, so no peer can stop it |
| A host without a record counts no answer whose sender has a lower last number than its own | Let a pool quorum of statements end at n or earlier, and let its honest hosts know that. One of them loses its record. Every quorum of answers holds another of them, so it recovers only if it knows a number of at most n. The condition therefore lasts, and no quorum votes above n. A dishonest host gains nothing: it could already withhold its answer |

The first rule needs the keys' directory, and the second needs direct queries, which [leaves route](leaf-forgets-stop-statement.md) for it. The third works through
surveys and needs no copy, but only once the statements exist.

| Rejected | Reason |
|---|---|
| Only the file beside the keys | The runbook backs keys up once, so a rebuilt machine lacks the file |
| Adopt the lowest number in the answers | One dishonest host could end a recovering host's signing for good |
| Gossip the statements | Repair offers only the 64 latest records, and a recovery would not wait for them |

## False statements

| Case | Now |
|---|---|
| `record stop` ran in the directory from which a host had moved, and took its old votes as current | `record export` leaves a marker, and `record stop` refuses until a start or an import removes it |
| A recovered record has no vote, and the database was replaced | Every number below the record's floor counts as voted on |
| `record create`, then `record stop` | Refused until that record has a vote |
| `--predecessor-data` and `record stop` read only the database | They also take the record's certificate. An alarm in either makes the statements insufficient |

The first case cannot succeed instead: the old directory does not know the later votes. A check that expects exit status 0 there is wrong.

## A successor without a quorum

The operator's own data, if it ended at the starting block, replaced the quorum with only a warning. A gateway that had stopped one block
early thereby reverted a payment. Own data can refute a successor but never confirm one, so `--accept-revert-risk` is now required.

## Cost and limits

- Recovery messages have new fields, and a record with peers' numbers or from `record create` has version 2.
- A host without a record and without a statement stays out if it cannot form a quorum of answers from hosts without one. With four equal hosts, one statement suffices.
  It gets the same answers if it has signed a statement too, and a dishonest host denies its own. Voting would then be unsafe, as the mutation `stopped responder counts` shows.
  `TestKnownBugStopStatementOfAnotherHostKeepsAWipedHostFromVoting` shows the limit. An operator who knows that the host signed no statement can run `checker record create`.
- `record stop` needs write access to the keys' directory.
- A chain that halts after a third of the stake voted on an unfinished block needs `--accept-revert-risk`.
- A host forgets its number if its machine is lost before its next start, and it recovers while a pool quorum of others has no statement.
  No node can tell it from a host that never signed, so no rule for recovery can fix that. The runbook hands a statement over only after
  the host is ready again. Peers that lose their disks [restore their copies](lost-copies-of-a-last-number.md).

## Tests

`TestStopStatementRules` in the model has a mutation for the second and third rule. On the nodes: `TestEmptyDiskRestoresTheLastNumberFromPeers`,
`TestEmptyDiskWithoutACopyOfItsLastNumberDoesNotRecoverFromStoppedHosts`, `TestForgedLastNumberDoesNotStopAHost`, `TestLastNumberAppliesToEveryDataDirectory`,
`TestSuccessorFromAnEarlierExportIsRefused`, and `internal/checker/signer/stop_test.go`.
`TestKnownBugMachineLostBeforeItsNextStartForgetsItsLastNumber` shows the limit.
