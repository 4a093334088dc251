# The Go client ignored the endpoints beyond its first 64

**Found by** reading the code. `GetReceipt` could fail although a configured host had the receipt. An upgraded store could take a nonce for pruned although a configured archive had it,
and so pay an order of version 0.1 again.

**Cause.** Every list of endpoints was cut to 64, which bounds a request that any endpoint can answer. These two results depend on every endpoint.

**Fix.** Both use the whole list. The sender's own lookups of a lost receipt keep the limit, because they repeat, and each round starts with hosts that have not failed.

**Cost.** `GetReceipt` makes one request to each endpoint before it fails.

**Still open.** An endpoint that is down and has not stated its role may be an archive, so an upgraded store that lacks a pruned nonce refuses keys that are not new until it answers or is removed.
Taking it for a host would bring back the double payment, and a genesis has no URLs. `TestKnownBugHostThatIsDownWithoutARoleBlocksAnUpgradedStore` shows it.

**Tests.** `TestGetReceiptAsksEveryHost` and `TestNonceIsNotPrunedWhileTheLastOfManyEndpointsHasIt`.
