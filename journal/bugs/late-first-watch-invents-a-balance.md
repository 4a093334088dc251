# A late first watch reported a balance that the account never had

**Found by** an independent test of the clients, on real processes. An account received 7, and a failed transfer with a fee of 1,000 burned that. The watch's first update had an opening balance of 993.

**Cause.** A [late first watch](late-first-watch.md) has no state at its start, so it derives one backward from the latest. A failed transfer burns the lesser of its fee and the balance,
so a balance of 0 after it fits every earlier balance up to the fee. The derivation took the whole fee.

**Fix,** in both clients. If a failed transfer of the update left a balance of 0, the watch asks every endpoint for the account's whole history, and replays the longest from an empty account.
That gives the opening balance, from which the update must lead to the proved state.

| Rejected | Reason |
|---|---|
| Read every block of the wait | Blocks have results and no balances, and the missing amount arrived before them |
| Take the least balance that fits the entries | It is wrong for every account that held money before the call |
| An account proof before the transfer | [No node that a watch lists keeps one](burned-fee-hides-credit.md) |
| Wait for a failing endpoint that may have the history, or retry if all fail | One producer that is down, or a slow link, would hold back the credits, which are right, for good. The first version retried, as an independent retest showed |

**Cost.** Such a first update reads the whole history from every endpoint. Only the account's own key can cause that.

**Still open.** If no answering endpoint has the history from block 1, on a successor, and after a gap, the fee and the balances before it are still upper bounds.
If the genesis funded the account, they are upper bounds or lack that amount, since a light genesis has no balances. Two chains that differ only in that earlier amount give the same receipts and
the same state afterwards, so a fix needs the burned amount in the block's results, which is a new block format.

**Tests.** `TestLateFirstWatchReportsItsCreditsIfNoEndpointServesTheWholeHistory`, `TestLateFirstWatchHasTheBalancesBeforeAnUnderpaidFee`, the same case in `statement.test.ts`, and
`TestKnownBugLateFirstWatchMisstatesTheBalanceBeforeAnUnderpaidFeeWithoutTheEarlierHistory`.
