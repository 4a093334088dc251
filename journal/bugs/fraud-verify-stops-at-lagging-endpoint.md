# `fraud verify` rejected a valid proof behind a lagging endpoint

**Found by** an independent test of the operator's tools.

**Symptom.** The command said that a valid proof "demonstrates no fraud" if its first endpoint knew some epochs, but not that of the proof.

**Cause.** It fetched epochs once, from the first endpoint that added any, and then took `ErrUnknownEpoch` as a verdict.

**Fix.** It fetches until the epoch is known or no endpoint has a later one, which it reports as such.

**Tests.** `TestFraudVerifyPassesOverAnEndpointThatLacksTheEpoch`.
