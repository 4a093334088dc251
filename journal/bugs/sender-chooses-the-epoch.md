# The sender of a header chose its epoch

An independent test of epochs and a review of the design found these. Each site selected the epoch by a number in the message: the header's own, or that of a parent that the sender supplied.

| Trigger | Effect | Test |
|---|---|---|
| Replaced producers seal four children of an old block at the open height, and anyone posts their fraud proofs | The certifier had no room for the real seal, so finality halted. Nodes stored false double seals | `TestHeadersSealedWithAReplacedSealKeyDoNotHaltFinality`, `TestReplacedSealKeyCannotProveADoubleSealOfTheCurrentProducers` |
| Eight sealed headers arrive before the open block's buckets | The relay evicted that block, and no host voted | `TestHeadersOfOtherHeightsDoNotStopVotes` |
| A sealed header has the number of an epoch with a smaller pool | Every host panicked in the relay. The detector of double votes had the same index | `TestHostVoidsAHeaderWhoseNumberIsInAnEpochWithASmallerPool`, `TestVerifiedVoteOutsideThePoolOfAFalseNumberIsIgnored` |
| A node with an empty disk gets a double list of a later pool | It computed the record's key in the genesis pool, and muted honest peers | `TestRecordOfAnUnknownEpochWaitsAndMutesNobody` |
| A client posts a valid proof to a node that lacks its epoch | The answer was `invalid_fraud_proof` | `TestFraudProofOfAnUnknownEpochIsAnsweredWithNotReady` |

## Fix

- `Chain.FindHeaderEpoch` decides the epoch of every header that is not final, from the verifier's final head. Hosts, producers and gossip call it, and `Environment.VerifySeal` takes its result in place of a number. A gateway executes only children of blocks that it has, with the true number.
- `Committees` carries its epoch, so the relay cannot pair it with another pool.
- The block table evicts a block of an open height only for another one, and releases evicted blocks in the relay. The certifier counts only an open instance's own seals against it.
- Gossip neither verifies nor stores a record above the number whose epoch is known.

## Why no honest header is refused

Let the head have number N and v voids below it. A height H above the head's has a number from N + 1 to H - v, and one at or below it a number from H - v to min(H, N).
An honest header has its height's number, or 1 more if its parent was voided after it was sealed. Producers open an epoch only once the previous one's last block is final, so both numbers are in one epoch.
The claimed number, moved into the range, therefore stays in the header's epoch. The rule only refuses, so it cannot make a block final.
A header with the wrong epoch and the right producers is still accepted, because its fraud proof accuses them.

## Rejected

| Option | Why not |
|---|---|
| Muting the sender of such a header | A node that is behind accepts it honestly, and so did earlier releases. The refusal precedes every signature check, so it is cheap. A listing skips the proof (`TestListingContinuesPastProofsOfReplacedProducers`) |
| Verifying the seal in the nearest epoch of the range | A lagging peer's header would fail there, and ban it |
| Postponing every double list above the latest final number | A host that is one block behind would drop its own finding |

**Cost.** A node that is over one lead behind answers `not_ready` to every later proof, even if no epoch has begun since. Hosts do not pass on a header whose number they know to be false; its fraud proof spreads it.

## Records of their own heights

Replaced producers can still sign any number of invalid or double headers for the heights that they had. Those could evict every later fraud proof, and use up the 1,024 double seals that a node keeps.
A proof below the final height now evicts only lower heights, unless its header is final. A double seal within 16 heights of the final one is stored beyond the limit, which costs at most one record for each height.
`TestRecordsOfOldHeightsDisplaceNoLaterOnes` shows both.
