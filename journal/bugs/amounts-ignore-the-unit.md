# Amounts ignored the chain's unit

**Found by** independent tests of the integrations and of offline signing.

**How it showed.** With `--unit INR --unit-decimals 2`, wallets printed `2500.00 INR`. `2500.00` in `--amount`, a payroll file or a request meant 25.00 INR, with exit status 0, and `2500.00 INR` was refused.
Statements, watches and stake showed bare counts. After a change of the decimals, `wallet sign --genesis` showed a hundredth of what it signed.

**Cause.** The number reader predates units, and dropped a zero fraction as a spreadsheet's formatting. The unit was added to some views only. `sign` took the genesis's unit for the current one.

**Fix.** `csvtable.Row.ParseAmount` is the one reader, for cells and flags. A whole number counts the smallest unit, as before. A name, or a fraction that is not zero, selects the named unit.
`2500.00` needs another row that shows the named unit, and a column with both forms is refused. The unit is read from the latest block, and only if the text needs it, so whole numbers cost no request.
`sign` shows the signed integer as the amount, and the genesis's unit on a line that says so.

**Rejected.** Reading every `2500.00` as 2500 INR: a spreadsheet writes the count 2500 in that way, and such a file paid correctly before, so it would now pay a hundredfold.
Accepting `12.5`: the program that writes it writes `12` for 12.00. Refusing a change of the unit: chains may have made one. A name before the number: `INR 1,500` without quotes splits in a way that the row check does not see.

**Cost.** On a chain with decimals, a file of counts formatted as `2500.00` is now refused. An amount with a unit takes one more request.

**Tests.** `TestPrintedAmountIsReadExactlyAndWithoutItsUnitNeverAsAnother`, `TestAmountWithSeveralReadingsOrNoneIsRefused`, `TestBatchAmountsFollowTheUnitOrAreRefused`, `TestCommandsTakeAndShowAmountsInTheChainsUnit` and `TestEveryAmountFlagTakesTheUnit`.

**Without endpoints.** An independent test of the fix ran `wallet request --amount 2500.00` offline, on a chain that got its unit after the genesis. It requested 2500 of the smallest unit.
An offline command that has seen no unit now takes only whole numbers (`TestOfflineCommandThatHasSeenNoUnitTakesOnlyWholeNumbers`).

**A decimal comma.** The same test paid 25.00 with the memo `50` for the unquoted `2500,50`. A last cell of an optional column that has exactly the unit's decimal places is now refused until a value is quoted (`TestUnquotedDecimalCommaIsNotReadAsAMemo`).
Before a required ID or an ignored column it is still read as written, since two digits are ordinary there.
