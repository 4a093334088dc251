# Key files, phrases and passphrases were misread

**Found by** an independent test of the clients, and by reports of typed and saved input.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| One changed bit in a key file's address | A valid address that no key controls was printed, and paid | The file held plain hex | Format 3 holds bech32m. `wallet phrase` ignores the address, and other errors name the true one |
| 24 words pasted as two lines | Another account's key for 1 phrase in 16, and 12 words in the shell's history | The prompt read one line | It reads until 24 words or a period, and discards the rest of the input |
| A UTF-16 passphrase file | The passphrase's text did not open the key | The bytes were not decoded | They are. The undecoded line is still tried for existing keys. A new passphrase must be text |
| `config.toml` in UTF-16, `genesis.json` with a byte order mark, a ligature in a phrase | Refused without the cause | Each reader had its own decoding, or none | `durablefile.ReadText`, and normal form KD |

The first fix let root rewrite, and so take, another user's file, as a second independent test found (`TestUpgradeLeavesTheKeyFileOfAnotherUser`).
It also refused an existing key whose UTF-16 passphrase file starts with an empty line (`TestKeyOfAUTF16PassphraseFileWithAnEmptyFirstLineStillOpens`).

**Rejected.** Ending the prompt at a valid checksum or an empty line: half of a pasted phrase can have both. Ctrl-D: `term.ReadPassword` ignores it.
Trusting the hex of an older file until its next payment: a merchant's key may never pay.

**Cost.** A key file of format 1 or 2 needs its passphrase once before a read uses its address. A phrase below 24 words needs one more line at the prompt.

**Tests.** `TestNoChangedBitGivesAnotherAddressOrHidesThePhrase`, `TestAddressOfAnEarlierFormatIsCheckedOnceWithThePassphrase`, `TestPastedPhraseIsReadWholeAndLeavesNoInput`,
`TestPassphraseFileInUTF16HoldsItsText`, `TestConfigurationAndGenesisMayHaveAByteOrderMark` and `TestRecoveryPhraseVectors`.
