# One age rule replaces head confirmation

## The problem

A node served a balance only if it took its head for the latest final block. While blocks arrived on time that was a timer. Once one was overdue, a producer counted heartbeats that excluded a seal, probed hosts for a pool quorum,
and a gateway collected aged confirmations from producers, other gateways or a third of the stake. Seven journal entries each corrected one case
([stale-head-confirmations.md](bugs/stale-head-confirmations.md), [head-confirmed-below-a-seal.md](bugs/head-confirmed-below-a-seal.md), [ready-host-confirms-an-overdue-head.md](bugs/ready-host-confirms-an-overdue-head.md),
[old-certificate-after-partition.md](bugs/old-certificate-after-partition.md), [hung-disk-serves-old-head.md](bugs/hung-disk-serves-old-head.md), [confirmation-without-an-age.md](bugs/confirmation-without-an-age.md),
[chained-gateways-in-a-halt.md](bugs/chained-gateways-in-a-halt.md)). Two cases stayed open in which a node served the previous block for a whole partition.

They could not be closed. Take a sealed block whose votes have left, and cut the network. Whether the other side has completed the certificate or has crashed, this side receives the same messages.
A node that serves "the latest block" in the halt also serves it in the partition.

## The rule

A producer or gateway refuses a read whose head is older than one block interval plus 3 s, unless the request has `allow_stale=true`; the answer then has `stale`.
The age is the greater of the wall clock minus the timestamp, and the monotonic time since the node began to serve that head. Hosts had no confirmation to delete: they prove an account only as of a listed transfer.

| Option for the age | Result |
|---|---|
| Timestamp only | `max_clock_drift_ms` is 60 s, so one leader with a fast clock, or a slow clock on the node, extends the limit by as much |
| Arrival only | A gateway behind an upstream that replays old blocks never refuses |
| The monitor's estimate, which discards a steady lag | The same, after 3 s. It remains for readiness and admission, which must work with any clock |
| The greater of the first two (chosen) | Only a lagging upstream together with a clock that is behind defeats it. A clock that is ahead by the margin refuses strict reads |

## The margin

These figures are derived, not measured. With interval I and a time F from timestamp to certificate, a head is F old when it arrives, and max(I, F) + F old when it is replaced at depth 1.

| Chain | Age at arrival | Age at replacement | Limit |
|---|---|---|---|
| I = 1 s, F = 0.15 s | 0.15 s | 1.15 s | 4 s |
| I = 1 s, F = 1.5 s | 1.5 s | 3 s | 4 s |
| I = 15 ms, F = 1.5 s | 1.5 s | 3 s | 3.015 s |
| I = 5 s, F = 1.5 s | 1.5 s | 6.5 s | 8 s |

The old 500 ms would refuse reads in rows 2 to 4 for part of each block, and 2 s would delay two thirds of those in row 3. A strict read waits for the next head until the old one is 4 s past the limit.
I first chose 2 s, guessing that a leader change adds 1 s. `TestSlowFinalityAndLeaderChangesFailNoRead` (simulated time, 4 producers, 300 ms for each message, one producer paused) refuted that: heads reached an interval plus 5.2 s,
and reads failed at every interval. Waiting longer adds no staleness, and with 4 s none fails; 4% to 19% of the reads wait. On real processes over loopback (4 producers, intervals of 15 ms, 1 s and 5 s, 22 s each, one producer
paused for the last 12 s), a gateway refused none of about 7,600 reads. That kernel lacks `netem`, so slow links were only simulated.
The deadline follows the head's age and not the request's start, so in a long halt a refusal is immediate and holds no waiter.

## Clients

Both clients send `allow_stale` on the first request and treat a marked answer as inferior: they ask the other producers, then the hosts for a later certificate, and only then return it with `ErrHalted` or `OldTimestampError`.
A strict request followed by a second pass would double the requests of every phone in a halt. The mark also tells a client whose clock is behind about a halt, which was an open bug.

A stale account may set a nonce. That is as safe as before, since any endpoint could always serve an old proof: a nonce executes once, and expiry needs a proof at or above the expiry number.
Two reads conclude from absence, and stay strict: a history search that may take a nonce for pruned, and a transaction lookup.
At first every search was strict, so in a halt a new store got no receipt for a paid order, and the advice to pass `--new-id`. Consecutive nonces prove the other searches, whatever a page's age.

## What still uses heartbeats

- **`producer backup`** must succeed in a halt and fail on a producer that the chain has left behind. It ignores the age, and fails if it hears at most a third of the voting producers. Otherwise the others cannot seal, so the backup
  lacks at most the blocks in flight, which a restore fetches from the hosts. A flag was rejected, because an hourly job would set it and lose the check.
- **Readiness.** I first deleted every use, and the `partition` scenario failed with `ready_but_stale_answers = 2`: its cut lasts about 2 s, which is also the time in which a producer notices its isolation.
  I guessed that heartbeats had arrived before the certificates at the heal, covered only that, and it failed again. A producer is now ready only while over a third of the producers, itself included, are heard and at most 750 ms of blocks ahead.
  Reads do not depend on it.

## Costs

- A node that has just been cut off serves the previous block for up to 3 s after the next was due. It was 0.5 s in the simple case, about 3 s in others, and unbounded in two.
- A stale subscription is answered at once, so that a watch leaves a gateway that is cut off. In a halt, watches therefore poll at their retry backoff and not every 25 s.
- With an interval above about 3 s, a leader whose clock is far behind stamps its block 1 ms after the parent, and strict reads are refused for part of that block. Clamping timestamps to the reference time would fix that, and changes a consensus input, so it was left out.

`TestGatewayThatIsBehindServesNoBalanceAndReleasesSubscribers` turned out to have passed only because no upstream confirmed its head: the gateway rebuilt the empty block and was never behind. Its block now has a transfer.
