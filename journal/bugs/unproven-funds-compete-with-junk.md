# A wallet without a proof of funds competes with junk (open)

An independent test of inclusion lists found it, with [other causes](pending-table-crowding.md) that are fixed. Junk from as many client addresses as a host's pending table has entries
makes the host answer such a wallet with `overloaded`. `TestKnownBugWalletWithoutAProofOfFundsCompetesWithJunk` shows it.

## Why no admission rule fixes it

A host has no account state. It sees a validly signed transfer of an unknown key from one client address. Junk has the same form, and can copy any fee, timing and retry pattern,
because an unfunded transfer pays nothing. So every rule treats the wallet like one of J junk clients, and gives it on average 1 / (J + 1) of the capacity.
The limit that matters is that of the lists, about 1,000 transfers a second, so a larger table only moves the competition to the authors.

| Rule | Result |
|---|---|
| Evict the oldest or a random entry on a tie | The test would pass. The next junk evicts the wallet in the same way, after it was told that its transfer is pending |
| The host asks for the account | Only producers and gateways have the state, and the wallet can ask them itself. A censored account and junk both get no answer |
| Prefer accounts that the host saw in its buckets | It sees a small sample, and nothing of an idle account |
| Proof of work | One graphics card outbids thousands of phones |
| Hosts keep the state | It solves the problem, and ends verification at the cost of one bucket |

What distinguishes the wallet is a proof of funds. One of any age suffices, and any gateway serves it.
