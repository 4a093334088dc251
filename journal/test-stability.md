# Test stability

One failing test rejects a release, and CI runs several suites at a time. To find intermittent failures, the test binary of
every package but the simulation and the model was built once with `go test -c`, with and without `-race`, and repeated on
8 cores of a shared machine, 6 to 14 processes at a time. The TypeScript tests and the experiments below ran on the same cores.

| Round | Package runs | Failed |
|---|---|---|
| 69 packages from cb02325, with each fix added when it was made | 5,804 | 7, in the three tests below |
| After all fixes: the 69 packages with and without `-race`, concurrently | 138 | 0 |
| After all fixes: `client` 31 times, `transport` 31, `chaos` 10, `cli` 10 and `bench` 9 | 91 | 0 |
| `npm test`, after the rebuild of the explorer's bundle | 9 | 0 |

Short packages dominate the first count. `cmd/bucketchain` had only 7 of those runs, and `producer`, `checker`, `relay` and
`protocol` had 2 each, so rare failures there would not have shown.

| Test, repeated alone | Fault in | Failures before | Failures after |
|---|---|---|---|
| `TestBatchPaysOnceAcrossCrashesAndADamagedIndex` | The test | 4 of 24 | 0 of 100 |
| `TestStoppingNodeDeliversItsQueuedFrames`, `-race` | The transport | 374 of 4,800 | 1 of 14,634, at another assertion |
| `TestRefusedTransfersAreResentTogether`, `-race`, 20 at a time | The test | 12 of 20, with a log line for each request | 0 of 220 |
| `the committed bundle is current` | A stale `worker.js` | 2 of 2 | 0 of 9 |

## The batch's crashes

The test failed write 1, 2, ... 6 of six successive processes. One write holds all queued changes, so the count of writes
depends on timing. A trace excluded a swallowed error: in each failure the sixth process finished the batch in 2 or 3 writes,
and no write failed. Seven crashes now select their write by content, and the batch cannot finish without any of those writes.

With `-race` the test also came close to the fixture's timeout of one minute, and the rewritten one exceeded it in 3 of 3
package runs under the heaviest load. The timeout and the 2,100 payments are unchanged.

| Version, three concurrent runs of each | Wall time | User CPU time |
|---|---|---|
| cb02325 | 52 to 55 s | 23 to 26 s |
| The new test, and a test node that proves each transfer once in place of once for each history page | 36 to 43 s | 15 to 16 s |
| Also an encoder buffer of 512 bytes in place of 32 KiB, because `sync.Pool` drops items under `-race` | 33 to 34 s | 12 s |

The last was rejected, because it changes a hot path for a test. **The timeout remains a risk:** at about 0.3 cores the
chosen version took 57 to 61 s.

## A stopping node lost its queued frames

`establish` closes its socket if the mesh stops during the handshake. It unregistered that only on return, after it had
started `serve`. If its thread was descheduled in between, a stop closed the socket without the flush. It now unregisters first.

**One failure was at another assertion:** a disconnection in the test's first `expectConnection`, before any stop. The guess was that
another test process, which has the same keys and chain ID, had dialed a reused port. 9,834 traced runs showed neither a
foreign instance nor a failure, but the tests now [exclude that cause](bugs/tests-share-a-chain-id.md).

## The count of bench's resends

The test refused 200 requests and allowed fewer than 400 in all. Under load, accepted transfers repeat their requests for a
receipt, and those count too: the total was 232 to 628. The bound is now checked under `synctest`, with the same load and
refusals and a producer that has every receipt, and is 216. Without the resend queues it takes 400 and fails.
`TestRefusedTransfersAllExecute` keeps the run over sockets and its outcome counts.

The new test's first run found a fault in bench. An empty resend queue called `WaitGroup.Add(0)` without holding a count,
which panicked in the concurrent `Wait`. Outside `synctest` it was never seen, and needs an overlap with the last `Done`.

## Two tests that depended on chance, and two scenarios on a loaded machine

| Test | Cause | Replacement |
|---|---|---|
| The explorer's halt | It paused the hosts and then paid. A browser that needed over 2 s met a producer that refuses new transfers. A delay of 3 s reproduced that | It submits the page's transfer as the halt starts, with the same assertions |
| `TestShortIntervalHasNoDriftOnSlowLinks` | Random link and job delays gave the gap 2.1 ms of noise against a limit of 5. It failed for 5 to 22% of random streams, also before the change that exposed it | Exact timestamps in the same run, and the same limits under constant delays. Both fail with the original pacing bug |

A trial of all scenarios beside other tests, at a load average of 60 to 150, failed two. No limit was changed.

| Figure, ms | Loaded | The same machine, idle |
|---|---|---|
| `slow-producer`, the delayed producer's own users | 679 of 613, at depth 0 | 428 to 429 of 530, at each depth |
| `censor` with 200 leaves, to a list | 4,283 of 3,000 | 758 to 1,331, in two runs |

## Stalls

Repetition on shared cores had not found the next failure: 5 requests for epochs in place of 4, in a TypeScript test. `scripts/run-with-stalls`
therefore stops a test and its children for 50 ms to 3 s at random. Most of what it found needs a stall inside a window of a few milliseconds,
so the clients' tests moved to virtual time as a whole, with the same assertions.

| Failure | Fault in | Cause | Change |
|---|---|---|---|
| 5 requests for epochs | The TypeScript client | After 500 ms of its own verification it penalized the endpoint and asked the next. That answer could cancel the search before its last epoch | It hedges only when no epoch was added for that long |
| Found by reading | The Go client | A hedged read downloaded the page that the first one was verifying | It waits for that page |
| Four tests: `reading the nonce: context deadline exceeded` | The Go client | The first read has 2.5 s, and its fallback needs hosts and the key | It reads again if the fallback fails |
| `crash`, 1 of 21 loaded runs | The scenario | The injected `SIGKILL` came before the queued log line that names it | The log is flushed first |
| Six more tests of `client`, and two of `bench` | The tests | Deadlines of 1 to 10 s, and counts of requests | `internal/testing/virtualnet`: `synctest` with HTTP over `net.Pipe` |
| The explorer's two tabs, 5 of 8 runs | The test | Its 60 calls take about 13 s without a stall, and had the default wait of 30 s | A wait of 180 s. Under stalls three runs then took 36 to 138 s, and a fourth was ended after 200 s with its setup |
| Two tests of `httpserver` | The tests | A block raced with a second lookup. The pause after a fraud proof is four times its wall time | `synctest`, and a slot for each proof |

The TypeScript tests on mock networks use `@sinonjs/fake-timers`, which fires one timer in each turn of the real event loop. Its own `nextAsync` mode
spends a real millisecond on each timer. Virtual time would let a test pass by waiting out a timeout of an hour, so each has 50 virtual seconds.
It exposed three tests, one of them in Go, which assumed that two blocks never share a millisecond.

Still on the real clock are the tests of `cmd/bucketchain`, the CLI, `httpserver` (it needs a TCP listener), the gateway's upstreams, the transport, bench's phones,
the devnets and the explorer. The CLI's timeouts of 1 to 3 s became 6 s.

In the Go client, the 10 s of a read still include the verification of its epochs. Each verified epoch is stored, so the next read continues.
