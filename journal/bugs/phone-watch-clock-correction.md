# A corrected clock hid payments from a phone's first watch

**Found by** an independent review of the late start of a watch, on real processes. A phone whose clock was 15 s ahead started its first watch offline, and corrected the clock when the network returned. It never reported a payment of that outage.

**Cause.** The time since the call came from the wall clock alone, and was negative after the step.

**Fix.** It is the longer of the monotonic and the wall-clock time, since the former may stop while a phone sleeps.

**Cost.** A step forward looks like a sleep, so that watch also reports payments from up to the step's size before its call.

**Tests.** The first watches in `statement.test.ts`.
