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
is found by other stores only by those bytes: `TestKnownBugUncommonFormOfAVersion2KeyIsNotFoundByAnotherStore`.
It is no regression: version 0.2 took such a pair for two keys even in one store. TypeScript's test of it is
`known bug: a key that release 0.2.0 paid with unusual padding is paid again by another storage in its trimmed form`.
The store that paid it indexes its text, in TypeScript during the search after the upgrade. Go also indexes its keys of version 0.1, which an independent test found missing. The first version of the fix lacked that, and an independent test paid `order-1 ` again through a batch, which trims its cells.

**No complete fix exists.** Take two histories, each with one executed transfer that has the request's terms. In one, its reference is that of the request's key in some form.
In the other it is that of another order, such as last month's. The new store must return the first transfer and pay despite the second, and they differ only in 16 bytes of SHA-256.
The key never left the store that paid it, so no node can help. Telling them apart means finding the form: there are 25 white space characters, and so over 10^11 paddings of up to 8.

| Attempt | Result |
|---|---|
| Refuse a request with the terms of any transfer whose key the store does not know, as for version 0.1 | Built in Go. It stops the double payment, and also every later order of an equal amount on a second or restored device. The tests of several devices fail |
| Refuse only for transfers of version 0.2 | They have the same format as new ones. A new marker would fail the checks of released merchants, and a restored device's recurring orders would still be refused |
| Guess more forms | Each costs a hash in every lookup, and any list leaves the next padding open |

An application avoids it by repeating such a key in the bytes that it gave version 0.2, which that version required too.

**Tests.** `client/key_test.go`, `TestPaddedKeyOfAVersion2StoreIsFoundInAnyForm`, and `keys.test.ts` in TypeScript. The script that showed the prefix's double payment expects a submission, and so stops at the refusal.

## Second finding: invisible characters

`cat header.csv rows.csv` puts a byte order mark in front of the first ID, and that row was paid again. The canonical form now drops every `Default_Ignorable_Code_Point`, and maps other spaces
and the two Unicode hyphens to ASCII. The table is written out in both clients, because a reference must not depend on the Unicode version of a runtime.

| Rejected | Reason |
|---|---|
| Refuse such keys | Hindi, Persian and emoji use joiners and variation selectors, and date formats use U+202F. A user who is told to remove the character would also pay again what 0.3.0 had paid with it |
| NFKC, or the Unicode confusables | They merge keys that look different, such as `2` and a superscript, and a merged key skips a payment |

The form of 0.3.0 stays among those that are looked up, so a repeated request is found as before. The command line refuses a control character, which the clients take for binary data.
The impossibility above also covers a key that 0.3.0 paid with an invisible character and that is now repeated without it. The two common cases are guessed.

## Third finding: the version of the normalization tables

NFC came from the runtime: Unicode 15 in Go, 17 in Node.js, and as old as 8 on Android 7. A key with a newer combining character had two references. The canonical form now normalizes only runs of characters
that Unicode 8 has, which no later version may change. The runtime's NFC and NFD stay among the forms that are looked up.

| Rejected | Reason |
|---|---|
| The tables of Unicode 15 | Go would be unchanged, but an older phone cannot compute them |
| Refusing newer characters | It needs the same table, and stops keys that 0.3.0 accepted |

A client still cannot find what 0.3.0 composed with tables that it lacks. Two keys that differ only in the order or composition of newer marks are two keys, unless the first was paid in NFC or NFD.

Only references need one form on every runtime. Memos, and the aliases of the keys of 0.2.0, are still compared in the runtime's NFC. The first version used Unicode 8 there too.
A repeat in another order of newer marks then got `idempotency_conflict` for its memo, and was paid again if 0.2.0 had paid a form that only the memo or the store reveals.
On a devnet, 162 orders of the clients of 0.3.0 (final, pending or queued, on one store or two) were repeated in an equivalent form after the upgrade, and each was paid once.

Two payments that 0.3.0 queued under keys that are now one key cannot both be paid. The second ends as `unsent`, as does a queued payment whose key another device has paid with other terms.
