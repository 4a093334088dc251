# The sponsor signed without funds, charged refusals and replays, and forgot its limits

**Found by** an independent test of the connectors.

| Trigger | Cause | Fix |
|---|---|---|
| The account was emptied, and users' payments failed | Both clients read the balance only when the cached one was used up | It is at most 1 s old. A failed read keeps the last one |
| Refusals for lack of funds used up the limits | The charge preceded the check of the balance | The signatures are made first, and leave after the charge is synced |
| An old request was posted in a later period | Nothing checked that it could still execute | An expired transfer, or one with a used nonce, is not charged |
| The state directory was lost | A missing log was an empty one | If the account's `sponsored_count` is above 0, the period counts as used up. `--ignore-lost-state` overrides that |
| A malformed or missing file of accounts kept removed ones | An error left the set unchanged | The set has exactly the readable rows. Other accounts get 503, which wallets retry. A first version stopped at a malformed row of a table, which an independent test showed |

**Rejected.** Refusing a dead transfer: a wallet whose nonce another device took expects `nonce_used` from a node, and would report the sponsor's refusal instead. Its signature is worthless, so it is given.
Rebuilding a lost log from the sponsor's statement: it lacks signatures that have not executed, and a day of 3 million users does not fit in memory.

**Cost.** One proved account read for each sender of a request. A first service for a key that was used with `--sponsor-key` needs the flag, or waits for the next period.
A lost directory goes unnoticed until the first sponsored transfer has executed.

**Tests.** `TestEmptiedSponsorRefusesAndChargesNothing`, `TestDeadTransfersAreSignedWithoutACharge`, `TestLostStateRaisesNoLimit`, `TestChangesOfTheAccountsFileApplyAtOnce`, and `a sponsor refuses once its account has been emptied` in TypeScript.
The test of the accounts file required a malformed file to keep an account that it lacked, which was the bug.
