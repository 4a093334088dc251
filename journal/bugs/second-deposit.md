# `stake bond` locked a second stake for one key

**Found by** an independent test of integrations. While a key's deposit was queued, another account, or the same one with `--round 1`, paid again. The next epoch refused that deposit and locked it for 28 days.
A review had also noted that a new bond of a key with a double vote is forfeited at once.

**Cause.** `planDeposits` read only the bond table and this round's payment.

**Fix.** The treasury's nonce less the table's `deposit_count` is the count of queued deposits, and the treasury's history lists them, newest first. An own one is reported as the key's deposit, and another owner's is an error.
A deposit counts only if both keys signed it, or anyone could block a key. A verified double vote that a node serves is an error too.

**A change of `bond_amount`.** An independent test of the clients found that a repeat then had other terms than the stored or searched deposit. The command blocked a dead deposit's retry, or advised `--round 1` for a queued one.
A deposit's amount is no longer part of its terms, and only a spent deposit gets that advice.

**Without a producer.** A first version skipped the search if producers denied it or none was configured, and failed without a way out if they were unreachable. An independent test showed both.
The answer cannot be known then, so the command refuses and names `--allow-unchecked`. That test's script for unreachable producers demands a deposit without the flag, and its script for hosts alone a refusal; no client can tell the two cases apart. A deposit whose block is pruned stays hidden, because a refusal would recur at the end of every busy epoch.

**Tests.** `TestKeyWithAQueuedDepositGetsNoSecondOne`, `TestDepositIsOneOrderAtAnyBondAmount` and `TestKeyWithADoubleVoteGetsNoDeposit`.
