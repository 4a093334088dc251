# Sponsors, external signers and prepared payments

Nodes executed sponsored transfers, but no wallet could send one. The Go sender signed under its mutex with a key in memory, which neither a sponsor's service nor a hardware key allows.

## The sponsor signs first

| Order | After a refusal | Verdict |
|---|---|---|
| Sender, then sponsor | The sponsor holds a transfer that it can complete until the expiry. The payment must stay open, and blocks the account for 2 minutes | Rejected |
| Sponsor first, without authentication | Nothing can execute, but anyone can use up an account's limit | Rejected |
| **Sponsor first, on a request that the sender signs under another purpose** | Nothing can execute | Chosen. It costs a second signature |

## An unsigned payment is never stored

In Go a transfer takes its nonce under the mutex, waits in `signingQueue`, and reaches the journal only with all signatures. TypeScript already signed before its write.

**Safety.** Only the sender's signature makes a transfer executable, and it is durable before it leaves the process, as before. A withdrawn payment has no such signature and no record.
The store is then in a state from before the request, which is safe because a restored backup is. One field needed care: other writes carry `Recorded`, which claims that no other device
has paid with a lower nonce. It is now capped at the lowest unsigned nonce. Without the cap, `TestCrashBeforeASignatureHidesNoPaymentOfAnotherDevice` pays an order twice.

| Rejected | Why |
|---|---|
| Calling the sponsor under the mutex | One round trip for each row of a batch, while no receipt is processed |
| Storing the unsigned payment, and a tombstone after a refusal | A second sync, and the tombstone replaces the expired payment that makes a retry search the history |

`TestOrdersArePaidOnceWhateverTheSponsorDoes` failed 1 of 60 seeds at first, without a double payment: a call that a reservation had bound to nonce 10 waited for the reservation's end
after the nonces 1 to 9 were refused. A failure now also ends the bound calls. One that starts later, behind over 8 free nonces, still waits, as after any cancelled batch.

TypeScript stored transfers from the history without their kind, so a sponsored one had the wrong ID and never got its receipt. The kind is the top byte of the memo's length, so old records keep their bytes.

## Prepared payments keep no state

`build` runs the sender with a signer that records the transfer and declines. `submit` runs it with one that returns the file's signature. So both apply the rule of every payment:
a transfer leaves only when all lower nonces are final and have not paid its order. Two builds of one order have one nonce, unless the first is final and so found, or has lost its nonce.

Stored drafts would give several payments consecutive nonces by default. They were rejected: two machines could then give one order two nonces, and both files would execute if posted directly.
`--after` makes that choice explicit, and `submit` still refuses the second.

## The service counts signatures

Counting receipts would let an account collect signatures, and refunds would need a proof of each expiry. A fee is charged when it is signed, once for each sender and nonce, since only one such transfer can cost a fee.
No property of an account on the chain separates users from fresh accounts, which cost one transfer to create. So the company lists them.
Each request syncs once under one lock: 1,060 to 1,110 requests/s from one caller, and 3,280 to 4,140 from 32. Group commit was not needed.

## Open: omitted fees hide credits of the same total

A statement is proved by the account's balance and nonce, and a sponsored fee changes the balance without a nonce. Two histories that differ by fees and credits of one total have the same
proofs at both ends, so **no client can tell them apart under the current state format**, short of reading every block. `notify` does that, and is not affected.

| Change of the protocol | Sound | Cost |
|---|---|---|
| A fee raises the sponsor's nonce | For statements | The sponsor's own history loses its consecutive nonces, which the search for a paid order needs. Other users could invalidate its pending transfers |
| A count in the nonce's upper bits | No: it wraps after 2^24 fees with 40 bits left for transfers | Every reader of a nonce needs a mask |
| Fees come from a keyless account, whose nonce counts them | Yes | Its funds can never be withdrawn, and `--sponsor-key` would not pay from the key's address |
| A marker with the last block in which the account sponsored | Yes, but a sponsor's statement is then never complete | A fifth trie path, and a second read for every statement and watch of any account |
| A marker that counts the fees | Yes | A fifth path. Every account proof and checkpoint needs the marker of the same block, and checkpoints are a released format |
| **A third field in the leaf, hashed only if it is not zero** | Yes | The leaf's layout in 43 Go files, snapshots, multiproofs, checkpoints, and the TypeScript, audit and release-check tries |

The last is the right fix, and is not built. It must precede the release of version 3. Until then, a sponsor's account should receive only its own top-ups.

## The cost of a sponsor

| Three runs on a devnet with blocks of 1 s, on a busy 32-core Xeon | Own fee | Sponsored |
|---|---|---|
| `send-batch` of 5,000 rows | 2.1 to 2.2 s | 1.9 to 2.8 s |
| TypeScript `sendBatch` of 1,000 | 3.8 to 4.0 s | 6.0 to 7.1 s |
| Single requests a second to the service, from 32 Go callers | | 3,300 to 4,100 |
