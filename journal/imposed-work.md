# Dishonest hosts imposed work on others

These were documented limits without a reproduction. Tests on simulated time and on one send queue then showed them. None was shown on real processes, and none affects safety.

## Many origins displaced honest envelopes

| Queue | Cause | Test |
|---|---|---|
| A leaf's unverified envelopes | A link holds 16 MiB, and each origin may use 128 KiB. So 128 origins filled it, which is 30% of 427 hosts | `TestManyOriginsCannotFillAnHonestUplinksQueue` |
| An uplink's send queue to a slow leaf | It was first in, first out, and dropped new envelopes from 8 MiB on. Urgent ones also starved all bulk ones | `TestManyOriginsCannotDisplaceEnvelopesOnASlowLink` |

Both are now fair queues (`internal/p2p/fairqueue`). They serve the waiting origins at one rate in bytes, and a full one drops from the longest origin.
The send queue uses it only once 256 KiB wait, and then divides the link equally between waiting urgent envelopes and bulk frames.

With k flooding origins, an honest one keeps 1 / (k + 1) of the link and of the buffer. A dishonest uplink knows its leaves' addresses, and can still flood them outside the protocol.
Taking an envelope costs one pass over the waiting origins.

Serving one envelope of each origin in turn was built first. It admits the honest envelope, but behind a whole buffer of large ones, which takes 7 s at 10 Mbit/s.

## One host kept every host signing survey answers

Any request started the coordinator's next round, so one host's requests cost every host up to 3 signatures a second.

A coordinator now delays a host once a round has given it a pool quorum of hosts that are not recovering: for 8 s, doubling to 64 s. A delayed host still joins the rounds of others.
No delay applies while the coordinator's latest block is older than an interval plus 1 s, since finality may then need that host. Nor does one for the next 6 blocks,
in which a restarted host [collects late answers](bugs/old-disks-lose-a-list.md). A first version lacked that exemption.

| Case | Result |
|---|---|
| One host keeps requesting | One round in 64 s at each coordinator |
| A leaf restarts within its delay, or loses that result | It waits 1 s more for each scheduled coordinator that served it before. In a long crash loop that is at most 64 s |
| Dozens of dishonest requesters, a dishonest coordinator, or a halt | The [schedule's bound](host-recovery.md#limits) applies, as before |

The last case cannot be lowered without slowing honest recovery. A request with a new nonce is what every restart sends, and a query does not show who asked.

`TestOneHostCannotKeepEveryHostSigningSurveyAnswers` and `TestServedRequesterIsDelayedUnlessItIsNeeded` fail without the fix.
`TestKnownBugRequestersThatTakeTurnsKeepSurveysRunning` and `TestKnownBugOneRequesterKeepsSurveysRunningJustAfterAStall` show what remains.

## Other work and delay (open)

Each is reproduced on simulated time, and ends with the right result.

| Dishonest peers | Result in the test | What a fix needs | Test |
|---|---|---|---|
| A coordinator sends queries that nobody requested | A leaf signs an answer in each of 4 epochs | Signed requests in the query. A dishonest host would supply them | `TestKnownBugCoordinatorWithoutARequestKeepsSurveysRunning` |
| A host repeats `ListDemand` without a transfer | Votes are held for 2 s in total after a stall of 3 s | A demand that costs something. A transfer in it does not suffice, since the host can submit its own | `TestKnownBugDemandWithoutATransferHoldsVotesAfterAStall` |
| 300 hosts each send a receipt query | The next one waits 1.8 s | More of the host's CPU time, or a way to tell honest queries apart. Each host already has only one in the queue | `TestKnownBugReceiptQueriesOfManyHostsDelayAReceipt` |
| 300 of 1,000 hosts send their first invalid vote | 590 verifications. Later blocks know the suspects | A cheaper search, for which [the attempts](vote-aggregation.md#invalid-signatures-for-the-first-time) failed | `TestKnownBugFirstInvalidVotesCostAVerificationEach` |
| A producer ignores a block request | A lagging producer waits 1 s | A second request before the timeout, which doubles the traffic on a link that is merely slow | `TestKnownBugIgnoredBlockRequestDelaysALaggingProducer` |
| A connected producer withholds its part (since [home producers](home-producers.md), only of large blocks) | The ninth such block still needs 76 pulls on 150 hosts | Producers that agree to replace it, on reports that dishonest hosts can also send | `TestKnownBugProducerThatWithholdsItsPartCausesPullsInEveryBlock` |
