# A prepared order was paid twice

**Found by** an independent test of offline signing, in both clients.

**How it showed.**

1. An order was built with `--after`, and then sent from the same state directory at the abandoned earlier nonce. Someone posted the file, and it paid again.
2. A file was posted directly. `submit --new-id` called it outdated and advised signing again, which paid again.

**Cause.** A built transfer left no trace, although it can execute without the wallet. And `submit` concluded from a used nonce that another transfer had used it, which only the skipped history search shows.

**Fix.** A build stores the order's reference, nonce and expiry before it returns. The store signs that order only at that nonce while the file can execute.
Once the nonce is used, the order is signed again, or the file called outdated, only if the transfer at that nonce is known. With a new key the client requests the file's receipt, and then searches the history down to that one nonce. If both fail, the outcome is unresolved.
An expiry likewise needs an account proof, not only a later block.

**Safety.** Two transfers of an order execute only at two nonces. The second is signed only if the first can no longer execute, because its nonce is final with a known other transfer, or it has expired.
If it expired after executing, the account's nonce is above it, so a transfer signed below it cannot execute and one above it needs that nonce known.

**Rejected.** Filling the nonces below the file with transfers to the own account: it burns fees and cancels other signed files without being asked. Storing the file as an open payment: a rival file would end as `replaced`, and its retry needs the whole history.

**Cost.** An order cannot move to another nonce while its file can execute, for up to 12 hours, unless other payments use the nonces. A test that expects `send` to succeed there now sees a refusal.
Each build rewrites one record of at most 9,216 entries. Of the ended ones the last 1,024 are kept; for older ones only `IsNewKey` skips the check. Another store still does not know a file's future nonce.

**Tests.** `TestStoreSignsABuiltOrderAtNoOtherNonce`, `TestBuiltOrderIsFreeOnceItsTransferHasExpired`, `TestPostedFileIsNeverOutdatedAndItsNewKeyIsNotPaidAgain`, and the same cases in `sponsor.test.ts`.
