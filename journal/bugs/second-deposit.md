# `stake bond` locked a second stake for one key

**Found by** an independent test of integrations. While a key's deposit was queued, another account, or the same one with `--round 1`, paid again. The next epoch refused that deposit and locked it for 28 days.
A review had also noted that a new bond of a key with a double vote is forfeited at once.

**Cause.** `planDeposits` read only the bond table and this round's payment.

**Fix.** The treasury's nonce less the table's `deposit_count` is the count of queued deposits, and the treasury's history lists them, newest first. An own one is reported as the key's deposit, and another owner's is an error.
A deposit counts only if both keys signed it, or anyone could block a key. A verified double vote that a node serves is an error too.

**A change of `bond_amount`.** An independent test of the clients found that a repeat then had other terms than the stored or searched deposit. The command blocked a dead deposit's retry, or advised `--round 1` for a queued one.
A deposit's amount is no longer part of its terms, and only a spent deposit gets that advice.

**Limits.** Producers that deny the reads, or have pruned the deposit's block, hide it. Refusing then would let them censor deposits.

**Tests.** `TestKeyWithAQueuedDepositGetsNoSecondOne`, `TestDepositIsOneOrderAtAnyBondAmount` and `TestKeyWithADoubleVoteGetsNoDeposit`.
