# A pasted payment request was refused for invisible characters

**Found by** an independent test of the integrations.

**Cause.** Each client trimmed its own short list of characters, without direction marks or brackets, and kept a fragment in the last parameter.

**Fix.** Both trim one explicit class, and drop a fragment after a parameter that cannot contain it. After the reference it stays, since `#` may be part of that.

**Test.** The forms in `protocol/testdata/invoice_uris.json`, which both clients read.
