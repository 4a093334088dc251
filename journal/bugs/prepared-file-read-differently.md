# One prepared file was two payments

**Found by** an independent test of offline signing.

**How it showed.** With the added members `ID` and `TRANSFER`, TypeScript read a payment of 10 and Go signed one of 900,000.

**Cause.** `encoding/json` matches names in any case and takes the last. The parsers also differed in base64, hash forms, null and white space.

**Fix.** Each parser encodes the payment that it has read again, and requires exactly those members and values. A count of the text's strings excludes repeated names, which neither JSON library reports. This replaces a list of rules that would have to be kept equal.

**Cost.** A file with an added comment member or an upper-case hash is refused. Files that any release wrote are accepted.

**Tests.** `TestPreparedFilesMatchTheSharedVectors` and `prepared-file.test.ts` read `client/testdata/prepared_payments.json`. They must agree on its 27 files, and on a digest of their results for about 9,000 small edits.
