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

## Omitted fees hid credits of the same total

A statement was proved by the account's balance and nonce, and a sponsored fee changes the balance without a nonce. Two histories that differ by fees and credits of one total have the same
proofs at both ends, so **no client can tell them apart by those two fields**, short of reading every block. `notify` does that, and is not affected.

| Change of the protocol | Sound | Cost |
|---|---|---|
| A fee raises the sponsor's nonce | For statements | The sponsor's own history loses its consecutive nonces, which the search for a paid order needs. Other users could invalidate its pending transfers |
| A count in the nonce's upper bits | No: it wraps after 2^24 fees with 40 bits left for transfers | Every reader of a nonce needs a mask |
| Fees come from a keyless account, whose nonce counts them | Yes | Its funds can never be withdrawn, and `--sponsor-key` would not pay from the key's address |
| A marker with the last block in which the account sponsored | Yes, but a sponsor's statement is then never complete | A fifth trie path, and a second read for every statement and watch of any account |
| A marker that counts the fees | Yes | A fifth path. Every account proof and checkpoint needs the marker of the same block, and checkpoints are a released format |
| **A third field in the leaf, hashed only if it is not zero** | Yes | The leaf's layout in 43 Go files, snapshots, multiproofs, checkpoints, and the TypeScript, audit and release-check tries |

The last is built, as `sponsored_count`. A replay had found 2 wrong updates of 8,153 without a dishonest endpoint ([wallets-against-a-replay.md](wallets-against-a-replay.md)).

**Rule.** A sponsored transfer that is not skipped raises its sponsor's count, whatever its result and paid fee. The exception is an empty sponsor (balance, nonce and count 0) with a fee above 0.
That transfer fails and pays nothing, and an inclusion list can force it into a block, so counting it would create accounts without `min_fee`. It changes nothing of the sponsor, and clients leave it out of the sponsor's statement.
The rule reads the three fields and not the leaf's existence, because a checkpoint has only those.

**Safety.** A client replays a set of distinct, proved transfers between two proved states, and requires the end state.

1. An account that is empty has been so since the genesis: only its own transfer or fee lowers its balance, and each raises the nonce or the count. So the replay of any subset is empty there too, and counts no transfer that the chain did not.
2. Equal counts therefore mean that the set has every counted transfer, and consecutive nonces that it has every outgoing one.
3. All debits are then known, and on version 3 each is proved exactly. Every credit is at least 1, so equal balances mean that the set has every credit.

A watch that derives earlier states backwards (a backlog, a first position) lowers a count that is above 0. An omission can only leave that count too high, and the forward replay of the older part then fails.

**Encodings.** A count of 0 is in no hash or encoding, so versions 1 and 2 keep their bytes, a migration changes no leaf, and an account that never sponsors pays nothing.

| Where | Encoding of a count above 0 | Why it is unambiguous |
|---|---|---|
| Leaf hash | 8 more bytes | Preimages have 49, 57 or 64 bytes |
| Multiproof | `80 00` and a varint, before the balance | `80 00` is not a minimal varint. An explicit 0 is refused |
| Snapshot chunk | A second record with the same key | A repeated key was invalid |
| A node's memory | The nonce 2^64 - 1, and the account in a map | Accounts with that nonce are in the map too. A field would cost 8 of 111 bytes for every account |
| TypeScript checkpoint | The top bit of `number`, and 8 more bytes | Stored lists of checkpoints have no version |
| `wallet watch` position | 8 more bytes | Its length |

Verifiers accept the longer leaf under any version's root. Before version 3, only a root that an invalid bucket made up can hold one, and the first invalid bucket of a block starts from a true root, so its fraud proof is unchanged.

**Failed incoming transfers are not counted.** Anyone could then change any account's leaf, and so stop a program that stores only a checkpoint's balance and nonce. It also would not cover a new address without creating it.

**The replay again,** with `min_fee` 0, blocks of 100 ms and 3 to 10 wipes of all gateways in each run. Before, 1 of 1,590 statements and updates lacked sponsored fees. After, none of 7,019 in five runs did.
One update of a recipient lacked an entry that moved no money. Its record was not kept. That account receives failed transfers, which [an endpoint without their blocks omitted](wallets-against-a-replay.md#failed-incoming-transfers).

**Cost.** `BenchmarkExecute`, 50,000 transfers without a sponsor among 1 million accounts, on a busy 32-core machine. Payloads have the same size. Working copies of a leaf are 8 bytes larger, and copying them in place gained nothing measurable.

| Median and range in ms | Before | After |
|---|---|---|
| 4 threads, 13 alternating runs | 86 (82 to 102) | 91 (86 to 96) |
| 1 thread, 8 simultaneous runs under a higher load | 264 (245 to 282) | 262 (251 to 280) |

The simulation's ledger has the rule, with a mutation for the count and one for the exception. The model has no accounts.

## The cost of a sponsor

| Three runs on a devnet with blocks of 1 s, on a busy 32-core Xeon | Own fee | Sponsored |
|---|---|---|
| `send-batch` of 5,000 rows | 2.1 to 2.2 s | 1.9 to 2.8 s |
| TypeScript `sendBatch` of 1,000 | 3.8 to 4.0 s | 6.0 to 7.1 s |
| Single requests a second to the service, from 32 Go callers | | 3,300 to 4,100 |
