# Ordering

## Problem

Eight producers must agree on one header hash per height before anybody seals it. Links lose messages, producers
restart (possibly all at once), and two producers may be Byzantine. The same code has to run in the node and in the
seeded simulator.

## Library or own implementation

No Go library that was considered fits "one height at a time, our transport, our write-ahead log". CometBFT is a whole
node with its own network, mempool and block format. go-ibft and relab/hotstuff have no write-ahead log. dBFT has a
known split-vote deadlock. Simplex was available only at a commit older than fixes to its voting logic, and SmartBFT
could not be fetched. None of them was benchmarked. `internal/ordering` implements Algorithm 1 of the Tendermint paper
as a pure state machine of about 600 lines.

## Differences from the paper

The paper assumes that every message that one correct process receives reaches all others, and that nobody restarts.
Providing that takes a gossip layer that tracks each peer's state, and a log of every received message. The machine
replaces both with the following rules.

| Rule | Failure without it |
|---|---|
| The prevote quorum behind a precommit is persisted with it | Two correct producers lock on different values with a Byzantine prevote, all restart, and the Byzantine producer stays silent. Nobody can prove the higher lock, so no value gets a quorum again |
| A signer's later message counts toward the "any 2f+1 votes" that start a timeout | A producer that skipped a round never voted in it. The others wait for that vote, and fewer than f+1 are ahead, so they cannot skip |
| A conflicting vote is stored once its value has f+1 votes | With one vote per signer, a quorum that contains an equivocator's other vote can never be learned. With all votes stored, memory is unbounded |
| Only 4 future rounds are stored, plus each signer's latest position | One signer fills memory with future rounds |
| A nil precommit quorum ends the round at once | A dead leader costs a timeout even when everybody knows that it is dead |
| A leader waits a `LockTimeout` if an earlier round has no known prevote quorum | The previous rule removes the delay on which the paper's termination proof relies: a Byzantine producer could lock one correct producer in every round, just too late for the next leader. A dead leader's round has a nil quorum, so it does not pay this |
| A precommit needs the prevote quorum and a validated block, but not the proposal | Proposals would have to be forwarded, and an equivocating leader's second proposal stored |
| "Invalid" lasts one round | A block refused for a timestamp slightly in the future, and locked by others, would block the height forever |

The first row is demonstrated by a test that plants the bug: the random runs deadlock at seed 124. The others come from
argument, and scripted tests check the resulting behavior.

Restoring needs no code of its own: an own message that is ahead of the machine moves its round, step and lock, whether
it comes from the log or from a peer. So a producer that lost its log also respects whatever peers still forward to it.

Two alternatives were rejected on paper. Starting every timeout unconditionally also survives lost votes, but an
isolated producer then runs ahead by any number of rounds. Accepting a whole quorum as one message also solves the
equivocator's other vote, but makes liveness depend on the framing of messages.

## Checks

Figures are from a shared 32-core machine.

**Exhaustive**, 4 producers, each of them in turn Byzantine, two values, with restarts, arbitrary proposals and arbitrary
timeouts. A direct product of three machines and their received messages was estimated at well over 10^8 states for 3
rounds. The check explores each real machine separately instead, and combines them through the only thing that they
share, their non-nil votes. Validation is synchronous in it. It finds both planted bugs (a lost lock, a lost log).

`go test ./internal/ordering -v -run TestAgreementHolds -exhaustive-rounds N`

| Rounds | States of one machine | Global states per Byzantine index | Time | Violations |
|---|---|---|---|---|
| 2 (default) | 1,593 to 2,216 | 8,961 | 2 s | 0 |
| 3 | 19,104 to 43,047 | 500,373 to 521,541 | 58 s | 0 |

A run with 4 rounds was stopped unfinished after 15 minutes.

**Random**, with the largest tolerated number of Byzantine producers, which send each correct producer different
messages; up to 60% loss, one-way partitions, asynchronous validation and syncs, wrong suspicions and restarts. At
healing, half of the runs restart everybody, and in half the Byzantine producers fall silent. A link then takes up to 3
ticks, and resends happen every 20.

`go test ./internal/ordering -v -run 'TestProducersAgree/(4|8)' -seeds 50000`

| Producers | Seeds | Disagreements, double signatures, stalls | Ticks from healing to the last decision: median, maximum |
|---|---|---|---|
| 4 | 50,000 | 0 | 19, 270 |
| 8 | 50,000 | 0 | 39, 357 |

Liveness is checked only by the random runs.
