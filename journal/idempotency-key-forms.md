# One ID paid twice in two forms

Independent tests of the wallet commands found this. `send-batch` paid a row whose ID had a decomposed accent, and `wallet send` with the same bytes
paid it again. Two devices also paid an ID that started with `nonce-gap/` twice.

## Cause

The batch reader trimmed and normalized an ID, and no other entry point did. The Go sender told its own transfers by the key's prefix, and accepted
that prefix in a request, so such a payment did not wait for another device's reservation.

## Fix

The senders own the rule. A new transfer's reference derives from the trimmed NFC form. Every lookup, the merchant's check included, tries the key as given,
that form, its NFD and eight common paddings. A transfer whose memo hashes to its reference reveals its key, and the store indexes that form too. Memos are signed as given and compared in canonical form. The reserved prefix is refused.
Go also refuses to sign a key with over 30 consecutive combining marks, into which its normalization inserts U+034F and JavaScript's does not.

| Rejected | Reason |
|---|---|
| Refuse keys that are not canonical | File names on macOS and Hindi keyboards produce them in ordinary use |
| Normalize in `DeriveReference` | The references of version 0.2 would no longer be found |
| Trim every key | Binary counters that end with the bytes 9 and 10 would be one key, and a payment would be skipped |

**Cost.** Keys that differ only in form or padding are now one key. A merchant or a second device with version 0.2 does not recognize a new payment
whose key was not canonical. A lookup hashes up to 11 forms.

**Still open.** A reference is a hash, and the forms of a key are unbounded. So a key that version 0.2 paid with another padding or in a mixed form, and with another memo,
is found by other stores only by those bytes: `TestKnownBugUncommonFormOfAVersion2KeyIsNotFoundByAnotherStore`. Equal terms cannot decide it, since recurring payments have them.
It is no regression: version 0.2 took such a pair for two keys even in one store. TypeScript's test of it is
`known bug: a key that release 0.2.0 paid with unusual padding is paid again by another storage in its trimmed form`.
The store that paid it indexes its text, in TypeScript during the search after the upgrade. Go also indexes its keys of version 0.1, which an independent test found missing. The first version of the fix lacked that, and an independent test paid `order-1 ` again through a batch, which trims its cells.

**Tests.** `client/key_test.go`, `TestPaddedKeyOfAVersion2StoreIsFoundInAnyForm`, and `keys.test.ts` in TypeScript. The script that showed the prefix's double payment expects a submission, and so stops at the refusal.
