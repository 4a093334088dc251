# A leaf that was ready forgot its stop statement

An independent test of the operator's tools found this on real processes. Leaves signed stop statements, were ready again, lost their machines, and voted above their last number. A successor with a quorum of statements then reverted a payment.

## Cause

[Peers keep a host's last number](forgotten-stop-statement.md), but it travelled only in direct recovery queries and answers. A leaf recovers through surveys, so it was ready although only its mesh uplinks had a copy, or nobody.

## Fix

| Rule | Effect |
|---|---|
| A host with a last number sends it to every host, routed if need be, and is not ready until hosts that are not recovering have returned it for a pool quorum. Its record notes that | Ready means that a pool quorum has a copy, with or without leaves |
| A survey answer says whether its sender has any last number. A host without a record does not count such an answer, and sends that sender a routed query | Every answer that counts either carries the sender's copy or says that there is none |

The two quorums share an honest host, as without leaves. Both rules only delay readiness or signing.

| Rejected | Why |
|---|---|
| Survey answers name the hosts whose numbers they hold | Dishonest hosts could give numbers to different halves of the pool, so that no two honest answers aggregate. One bit at most doubles the groups |
| Every host without a record queries every host | A mass loss of disks would be quadratic in every network, also without statements |
| Send the number at every start | A restart of a stopped network would be quadratic |

## Cost

Each statement costs one routed query and answer for each host, once. After any host has sent a last number, true or not, so does each loss of a record. Survey answers and the record each have one more field.

## Tests

`stop_leaves_test.go` in `checker`, with a planted bug for each rule. The stop model's mutations `ready before a peer has a copy` and `own copy not restored` are the two rules' absence.

No simulated seed has a stop statement, so seeds show only that recovery is otherwise unchanged. On e29944b with this change none failed: 3,000 each from 1,100,000 at depth 2, from 1,110,000 at depth 1
and from 1,120,000 in version 1, and 1,000 from 1,130,000 with leaves at depth 2.
