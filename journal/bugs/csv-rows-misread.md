# CSV input paid or funded other rows and amounts than the file had

**Found by** independent tests of the wallet and of the operator's tools, and by reports of typed files. Each case exited with 0.

| Input | Effect | Cause | Rule now |
|---|---|---|---|
| Rows above the header | Dropped as titles | A data row was recognized by hex digits, which no bech32m address is | A skipped line with an address and another value with a digit is an error |
| `recipient,amount,id,memo` and `ADDRESS,12,500,may-1` | Paid 12 under the ID 500 | The check for a split number skipped required columns | It is skipped only if a later number, address or last required value excludes the shift |
| Ditto marks in two memos | Two rows became one | RFC 4180 lets a quoted value span lines | Such a value may not contain a data row |
| The column `Memo (optional)` or `Note` | Paid without memos | Unknown columns are ignored | Without `memo`, such a name is an error |
| `"750","204"` | A valid file was refused | The check ran after the quotes were removed | It reads the row's source text |

`csvtable.Column` states each column's kind, from which the first three rules follow.

**Rejected.** Deciding `750,204` by the other rows' lengths: a row that is typed into a spreadsheet's file is exactly the dangerous case. Using `Note` as the memo: a memo is public.
Refusing every unknown column: payroll files have names. Treating `#` as a comment: `#1042` is a common order ID.

**Cost.** An unquoted amount below 1,000 before a three-digit memo, ID or ignored value is refused in a comma-separated file, since nothing tells it from one number. The message names the ways out.

**Tests.** `TestBatchFileIsReadAsWrittenOrRefusedByLine`, `TestTypedBatchIsNeverMisreadInAnyColumnOrder` and `TestAccountAboveTheHeaderIsRefused`.

## Second finding: a split number and an omitted cell cancel out

`3,400,inv-9,ADDRESS` under `amount,id,department,recipient` paid 3. The first fix asked only whether the cells after the amount could have moved to the right,
and an address in its own column seemed to exclude that. An omitted `department` moves it back. The amount can also be the tail of a split number, or move because
an ignored column was split, so a third special case would not have been the last.

`readings.go` replaces the check. It matches the cells to the header in every way that a typist can cause: a number or an ignored value may span cells, and a column that is not
required may be omitted. If any reading has another amount, the file is refused. A row with every cell and no possible split takes one comparison.

**Rejected.** Letting a required column be omitted too. `1,500,ADDRESS` under `id,amount,recipient` would then be ambiguous, and that is the most ordinary file there is.
So a row that lacks its ID *and* has a split amount is still misread.

**Cost.** `Ann,1,500,ADDRESS` under `name,id,amount,recipient` is refused until its numbers are quoted, since it may be order `Ann` of 1,500.

**Test.** `TestSplitNumbersAndOmittedCellsNeverChangeAnAmount` draws 3,000 rows over every order of three to six columns.

## Third finding: quoting did not help, and wide rows were slow

An independent test followed the error's advice. `ADDRESS,600,120,"480"` under `recipient,gross,tax,amount` was still refused as 600,120,480, because the check for quotes searched the
row's text for the first two groups only. The reader now knows which cells are quoted. Quoting the amount alone is still not enough if the numbers before it may be one, so the message asks to quote each number.

The matcher also ran regular expressions for every pair of column and cell. It now finds the split numbers once, and tries only cells within the shift that those and the missing cells allow.
It gave the first matcher's result and message on 60,000 random unquoted rows. `go test ./internal/platform/csvtable -run '^$' -bench Read`, one run on 2 cores of a busy virtual machine, for one row:

| Row | Before | After |
|---|---|---|
| Two columns | 0.9 µs | 0.7 µs |
| Four columns, the last cell omitted | 3.3 µs | 0.8 µs |
| Four columns, two with short numbers | 10 µs | 1.4 µs |
| 102 columns of three digits | 197 ms | 0.19 ms |
| 603 columns, the last cell omitted | 160 ms | 0.05 ms |

## Fourth finding: a split amount in place of the ID

An independent test of the clients paid 12 under the ID `500` with `ADDRESS,12,500` under `recipient,amount,id`, the case that the second fix had left open. One row cannot decide it, but the file can.
The matcher now also tries the readings that omit the ID, if that is a number of up to three digits. Such a row is refused if the file has rows without that doubt, and none of those has a numeric ID of up to four digits.

**Cost.** A short numeric ID among text IDs needs quotes if its amount is below 1,000. A file whose IDs are short numbers, or in which every row has the doubt, is read as written, since it cannot be told from a right one.

**Test.** `TestSplitAmountWithoutAnIDIsRefusedUnlessShortNumbersAreTheFilesIDs`.
