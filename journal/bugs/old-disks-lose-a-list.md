# Hosts with old disks finalize a deadline without the listed transfer (partly fixed)

Found by the simulation, and shown on real processes by an independent test of inclusion lists. Hosts with a pool quorum restart from copies of their signing records that precede a list's confirmation.
They answer each other, trust their records, and vote for a list set without that list.

They did so even if the hosts that remembered the list were back before the vote. A host took over lists once, from the answers that it had when it began to trust its record, and stopped asking after one block.
A list that a producer showed it never became due, because its slot was closed.

## Fix

While it trusts its record, a host enforces from its slot on, and stores, each certified list that is open and unresolved and

- that any answer names, however late, or
- whose slot was final when the trust began, whoever sends it and whether or not it was confirmed.

It keeps asking the hosts that have not answered. The trust ends with the fourth new head after the one that decides its uncertain height. A list set that the host had accepted is checked again, and its producers are told which list it lacks.

## Safety and liveness

The rule only adds refusals, so no signature is possible that was not before.

A forgotten confirmation has an anchor a that was final before the start. The head that decides the uncertain height is the chain's, or lags by one, so it is at least a - 1. Four heads later a + 3 is final, which is the last number whose list set
meets the deadline. Heads are counted and not numbers, since an old disk jumps over any count of those. Producers that instead replay old heights one by one to a rolled-back third can also seal them twice, which is the other limit of old records.
So a rolled-back confirmer votes without the list only if, by then, no host that enforces it has answered and no node has sent it the list.

Finality cannot deadlock. Only certified lists within their window are enforced, and one list set holds all of those. The host has each, so a producer can fetch what it names. A dishonest host can show a hidden list late,
which costs one more vote request for each list, during those few blocks. It could do so before with its first answer.

`TestRolledBackListRules` in the model has the bound, and five mutations that fail: no late answers, an end at the uncertain height, one head early or by number, and no second check of accepted sets.
Without that check, the signer refuses the vote and the producer is never told why. That was the reason for which an earlier review rejected late answers.

| Leaves | Depth | Seeds | Failed | Longest time from healing to finality, s |
|---|---|---|---|---|
| No | 2 | 1,000,000 to 1,003,499 | 0 | 3.0 |
| No | 1 | 1,010,000 to 1,012,999 | 0 | 3.2 |
| No | 0 | 1,020,000 to 1,022,999 | 0 | 3.5 |
| Yes | 2 | 1,030,000 to 1,030,999 | 0 | 7.8 |

They ran on 9a8988b with the commit "Enforce forgotten lists from late answers, and sign lists above a fresh header". None lost a list to old disks, so they test liveness and the other promises; the tests below show the rule.
Seeds 20289, 78019 and 129600 no longer reached that state before this change.

## Cost

After a stall with a restart, hosts that have not answered are asked for four more blocks. With leaves, that is up to 3 survey rounds a second for that time, if any host is down. A host that has recovered does no more work than before.

## Tests

On real processes, with the remembering host back for 3 s while the producers were down, release 0.2.0 lost the transfer and this rule did not. `forgotten_lists_test.go` in `checker`, whose three tests each fail with one planted bug. Three tests changed with the rule. The two that require surveys to end now wait those four blocks first, and
`TestVotesOnTheThirdNumberMustCoverConfirmedLists` runs with and without a restart, since only a restarted host enforces a list that arrives after the cutoff.

## What remains has no fix

If every node that knows the list stays down or cut off until the last vote, the list is lost. `TestKnownBugQuorumOfOldDisksVotesWhileEveryNodeWithTheListIsDown` shows it, and the script that found the bug on real processes is this case.

Compare that run with one in which the same hosts crash at the time of the copies, no list is confirmed, and the others stay down. The restarted hosts have the same disks and receive
the same messages in both. Finality must resume in the second, since a pool quorum is honest and has current disks. So it resumes in the first too.
Only state that cannot be rolled back, such as a hardware counter, tells the two apart.

| Not built | Why |
|---|---|
| A wallet presents its inclusion list | That list has confirmations and no acknowledgements, so hosts cannot accept it in a list set without a new encoding. The wallet would also have to reach a third of the stake within those blocks, without knowing of the rollback |
| A record whose inode or creation time has changed counts as lost | A block-level snapshot keeps both, and moving the data directories of a third of the stake would halt the chain |
