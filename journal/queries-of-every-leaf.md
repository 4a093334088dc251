# Queries that every leaf answers alone

## Problem

The first start of 20,000 real processes (commit 68457867, `leaves-full-size.json`) sealed no block in 110 s. The simulation had started them in 0.4 s, because its genesis is new.
The real genesis was minutes old, so the first timestamp needed [the clocks of a pool quorum](bugs/future-timestamp-halt.md). So does any start after a halt of over 30 s.

| A producer, in those 110 s | Measured |
|---|---|
| Envelopes received | 1.7 million, or 11,000 a second, at 75,000 TCP segments a second each way |
| Event loop | 94% busy. Over half of that sorted all answers, 18 ms for each heartbeat |
| Effect | Producers lost each other's heartbeats, and answers expired after 10 s before a quorum had arrived |

A round went to every host without a current answer. Rounds were 500 ms apart, but each of 7,000 new connections made the next one due. No mesh host adds up clock answers, so each leaf's answer is a signed envelope on two paths.
The probe of absent hosts in a stall has the same form, and would have sent 6,000 queries twice a second with 30% of the leaves paused.

## Options

| Option | Judgement |
|---|---|
| A longer delay between rounds | One round is 4 to 5 s of a producer's capacity. Its burst overflows the queues, and the repetition comes after the first answers have expired |
| A random sample of the pool | Its quorum can hold while the pool's does not, and the sealed timestamp then halts finality |
| Signed claims "my clock has reached T", added up by mesh hosts | The least traffic, but a new signed message, and a producer whose clock is ahead would not learn the hosts' time |
| **A limit on the leaves of a round, which continues where the last one ended** | Chosen. The rule and its quorum do not change |

A clock round has a fourteenth of the hosts, and at least 256 leaves, so a pass takes 7 s of the answers' 10. A probe round has 256 leaves, and a leaf's answer counts until its next turn.
A host that connects gets the running query alone. The answers are sorted only once a quorum is current.

**Safety.** A later query is a message delay, which the network could always cause.

## Result

`TestClockQueriesAfterALongHaltAreSpread`, with 1,000 simulated hosts: a producer's peak of clock answers in 500 ms fell from 2,425 to 690, and two blocks took 2.3 s in place of 1.3.
[Where the time goes](where-the-time-goes.md#20000-separate-hosts) has the real processes.

## Survey results without end

The next start, with those limits, made two blocks final and then stalled for the remaining 40 s. Each producer received or sent 100 to 270 MB in 3.5 s, nearly all of it survey results of 9 KB, and again lost the others' heartbeats.

A host that trusts its record keeps requesting surveys until **every** host has answered, or several blocks are final. With 20,000 hosts some answer is always missing. So every host requested a round of three coordinators every 4 s,
and got up to three results from each, on two to four paths. That stalled the chain, and only new blocks would have ended it. The simulation had every host answer.

| Option | Judgement |
|---|---|
| Stop at a quorum, or back off | A late answer may name a list that the old disks lack, or a second header. That defence would be weaker |
| Keep results off the producers' paths | A coordinator is still a producer or one core, with 20,000 results to sign and send |
| **A requester with a quorum names the headers and lists that it knows, and gets only groups that name another** | Chosen, for rounds of over 256 requesters. Smaller rounds send everything, which ends the requests |

**Safety.** No signing rule changes, and a coordinator could always omit groups. The defence is also kept: a trusting host uses a further answer for its headers, for its lists, and for the stake in `MaySign`.
It claims a quorum only if that stake already suffices for every header that does not conflict with its own table, and the filter passes every other header and list.

With 300 simulated hosts, one of them down, the producers forwarded 1,340 results in 3 s before, and none now. The sort of the clock answers still took 30% of a producer's loop in that run, so its result now stands for 25 µs per host.

**The filter does not bound what dishonest hosts cause.** A coordinator verifies neither the seals nor the lists in a group, so one that names a nonexistent list or header goes to every requester, with a bitmap of 2.5 KB.
Passing only what the coordinator has verified would delay a real list by at least a round, while finality may already have resumed. It is a [known issue](../README.md#known-issues).

The seeds' pools are too small to reach these limits. A copy that filtered every round, queried 1 or 2 leaves in a round, and kept a sort for 10 ms per host passed 200 seeds with `-leaves`, and 100 with `-churn` too. So did `restart-all`, `old-disk` and `empty-disk` on real processes with 30 leaves.

## Hosts' messages through the producers

The third start (725e1ac3) had its first block 40 s after the first process, and a block every 1 to 2 s about a minute later. Under 5,000 phones a second, finality took 2.3 s, phones fell back to inclusion lists, and the chain did not recover.
Each producer then forwarded 21,000 envelopes and 640 Mbit/s, mostly list proposals, and lost the others' heartbeats for the third time. The hosts' machines were 87% busy too.

Every message between hosts took a producer's path as its fourth. No promise of a pool with over 512 leaves depends on it, since lists must form against the producers. So such a pool omits it.
A total budget at each producer was rejected: the producer would still receive and verify everything, and dishonest hosts could use it up in a small pool, where that path is promised.
The cost is that a leaf of a large pool needs a mesh uplink to take part in lists.

## A second fault of the first run

`genesis test` pins one host, so all 19,000 leaves were to connect to one process. It was not listening, and by the budget of `descriptors.go` it had refused to start under a limit of 20,000 open files. In the run with 4,000 hosts, that one core had served every leaf's repeated list requests.
The layouts now pin a host for every 500 leaves.
