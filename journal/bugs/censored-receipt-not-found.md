# A censored phone did not find its receipt among many hosts

**Found by** an independent test of the clients. Two of 16 censored phones with 24 or 48 `checkerUrls`, reopened after their transfers' expiry, stayed `unresolved` although three hosts had each receipt.

**Cause.** Only the hosts that were asked for a list serve a censored transfer's receipt, a restart forgets which those were, and a read tries 8 endpoints of a role.
This was reproduced with mock endpoints, not in that test's network.

**Fix.** The search for an open payment's receipt tries every endpoint.

**Cost.** A payment whose nonce is used and whose receipt nobody has makes one request to each endpoint in each attempt.

**Tests.** `a censored payment gets its receipt from the one of 48 checkers that has it`.
