# Junk and replays kept a funded transfer off lists

Found by independent tests of inclusion lists on real processes. All causes are in a host's table of pending transfers (`internal/checker/inclusion/pending.go`).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Anyone who resubmitted 512 of an account's old transfers made the host answer its owner with `sender_limit` | The sender's limit was checked before any priority | At that limit the host evicts among the sender's transfers, by the table's order | `TestReplaysDoNotUseUpTheSendersLimit` |
| One client filled the table with listed junk, and funded transfers got `overloaded` for up to 12 s | A listed transfer outranked an unlisted one before clients were compared | The order is the class, then the client with fewer transfers, then listed before unlisted | `TestListedTransfersOfOneClientDoNotHoldTheTable` |
| That junk kept its priority after it was skipped | A proof of funds of any age gave the funded class | A skipped transfer counts as unfunded for eviction | `TestSkippedTransfersOfManyClientsYieldToAFundedOne` |
| A transfer became `not_found` after 2 minutes of a halt while its client polled it | Only a submission renewed its lifetime | The lifetime counts from the last submission or read, with the counter that finds abandoned transfers | `TestReadsRenewTheLifetimeOfAnUnlistedTransfer` |

Each test fails without its fix. A submission at a sender's limit now costs one pass over the table, as one to a full table does.
An evicted listed transfer keeps its list readable, and the host stops looking for its receipt until it is submitted again. It is [`not_found`](evicted-transfer-stays-listed.md) from its deadline on.

## Open

A host has no account state. It cannot tell a wallet without a proof of funds from junk, or an old proof from a current one before the transfer's result.
So junk from as many client addresses as the table has entries still competes with a wallet of its class.
`TestKnownBugWalletWithoutAProofOfFundsCompetesWithJunk` shows it, and [no admission rule fixes it](unproven-funds-compete-with-junk.md).
