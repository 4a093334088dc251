# Dishonest hosts impose work on others (open)

These were documented limits without a reproduction. Both are now reproduced on simulated time, and neither on real processes.

| Bug | Cause | Design, not built | Test |
|---|---|---|---|
| Many hosts make a busy leaf drop honest messages behind an honest uplink | A link's queue of unverified envelopes holds 16 MiB, and each origin may use 128 KiB. So 128 origins fill it, which is 30% of 427 hosts | Keep a queue for each origin, serve them in turn, and drop from the longest. That bounds displacement, but not the bytes on the leaf's link, which only its uplinks can limit | `TestKnownBugManyOriginsFillAnHonestUplinksQueue` |
| One host keeps every host signing survey answers | Any request starts the coordinator's next round, and only the schedule limits those | Double a requester's delay after each round that gave it a quorum. A host that restarts often then recovers more slowly | `TestKnownBugOneHostMakesEveryHostSignSurveyAnswers` |

Neither affects safety. [host-recovery.md](host-recovery.md#limits) has the bounds on surveys.
