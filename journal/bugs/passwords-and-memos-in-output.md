# Argument errors printed passwords, and memos did not stay text in CSV

**Found by** an independent test of the clients, and by a report on statements.

**Passwords.** A quote or a stray space in `--endpoints`, `--upstreams` or `--seeds` made pflag or cobra quote the whole argument, before the URL check ran.
`Execute` now removes the user information and query of every URL in an error. Test: `TestArgumentErrorsOmitThePasswordsAndQueriesOfURLs`.

**Memos.** `csvtable.EscapeText`, which statements and `gateway export` share, marked only formulas. Spreadsheets convert `00420`, long numbers and `3-4`, and direction
characters reorder a row. Those memos now get an apostrophe, and those characters are replaced. Test: `TestEscapedTextStaysText`. No spreadsheet was run.

**Rejected.** An apostrophe before every memo, and a byte order mark: both would break every program that reads the file. Plain integers of up to 11 digits stay as they are.
