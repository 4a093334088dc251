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
