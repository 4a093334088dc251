# The race detector crashed in tests on virtual time

**Symptom.** One full CI run ended the client's tests with `ThreadSanitizer: CHECK failed`, and reported no race.

**Cause, by reading.** Go 1.26 runs all timers of a synctest bubble in one race context. A goroutine that reads an expired timer's channel runs that timer on its own thread, so two threads can use the context at once.
[Go issue 78156](https://go.dev/issue/78156) reports such crashes. It was not reproduced here. Most of the client's tests had just moved into bubbles.

**Change.** With the race detector, each package whose tests import `synctest` or `virtualnet` gets one thread. The detector compares happens-before relations, so it still finds races, but it sees fewer interleavings.
These packages still run on all cores without the detector, and the race devnet has real threads.

**Wrong guess.** `-cpu 1` alone leaves the parallel tests at the machine's core count. They then share one thread, and the real-clock `TestRepeatedRunsExecuteEveryTransfer` measured no finality. `-parallel 1` goes with it.
