# One slow producer kept a censored wallet from its inclusion list

**Found by** a review of the intermittent `censor` scenario, and reproduced by an independent test of the clients.

**Symptom.** All producers denied a wallet's requests, and one took over 600 ms or answered `overloaded`. The Go wallet then asked for a list after 2.4 s or more in place of at once, and during a halt never.
That fits the 3.1 s of `censor` and the 3.3 s of `pinned-host` against their 3 s, but no failing run of either was traced.

**Cause.** A wallet counted as censored only if every producer denied its read. In Go the read also had to end within two hedge delays, for eight denials in turn, and a second read of 1 s for the balance followed.

**Fix.** In both clients, denials of over a third of the producers suffice, if none proves the account. Fewer faulty producers cannot cause lists that way.
Go counts only endpoints that have stated the role, because hosts deny such reads too. Its read continues after the payment has stopped waiting, and the delivery starts the list when the denials arrive. The balance check waits for that read and starts no other.

**Rejected.** The threshold alone fails if every denial is slow, as on a distant link. A longer wait would delay each payment of a slow network.

**Cost.** A read that has timed out goes on to the other producers for up to about 20 s. A phone in TypeScript still waits for a silent producer's timeout of 5 s first.

**Tests.** `TestDeniedWalletGetsAListInAHaltWhateverSomeProducersAnswer`, and the same cases in `slow-endpoints.test.ts`.
