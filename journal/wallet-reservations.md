# Reservations: one order, several devices

**Problem.** Device A signs X at nonce n and order K at n + 1. Device B signs K at n. If B's transfer gets n, both execute. The same happened
when an `unresolved` nonce counted as searched, when producers withheld the account, between overlapping batches, and for an `isNewKey`
payment that waited offline. In the tests, the previous TypeScript wallet paid twice in four of these, and both wallets signed in the other.

**Constraint.** Devices share only the chain, and producers choose among all released transfers for each nonce. A device cannot see
another's open transfers. So it may release K behind an open nonce only if the chain has already told the others to stay away.

| Option | Verdict |
|---|---|
| One open payment at a time | Safe, and one payment a block |
| Pipeline only new keys | Unsafe: a restored phone retries K at n while the lost one's K waits at n + 1. It also leaves `send-batch` at one row a block |
| Pipeline one batch, in a canonical order | Unsafe: a single payment or an overlapping batch gives K another nonce |
| Every transfer is an implicit lease until its expiry | Safe, and devices that take turns wait 2 minutes each time |
| References in the state | A change of the consensus rules |
| A transfer that reserves a range of nonces until a block | Chosen |
| Reserve more nonces than there are payments | Not built. It would give a steady stream one block of latency, but unused nonces stop other devices until the expiry, and the keys are not known in advance, which new keys need |

**Argument.** Call a transfer *first* if its device knew all lower nonces to be final when it signed. Reservations and single payments are first.
Suppose that K executes at m and again at n > m.

- If the one at n is first, its device had read nonce m, and did not sign.
- Otherwise it is under a reservation at r. The device had read every nonce below r, so r < m < n, and m is in the range. The transfer at m,
  or its own reservation, is first. If that is above r, it was signed after the expiry of r was final, when the transfer at n had expired.
  If it is a reservation below r, then r was signed after that had ended, and m could no longer execute.
- A new key skips the older history, and can miss a reservation. That reservation's keys were fixed before it was signed, when only this device knew the key.

**What cannot be closed.**

| Case | Reason |
|---|---|
| A false `IsOnlyDevice` or `IsNewKey` | They skip the wait and the search by the caller's statement |
| A device with version 0.1 | It writes no references and reads no reservations. Searching the nonces that its store had passed would make every upgraded wallet that is older than the retention refuse to pay |

A copy of a store from a reservation was listed here too. [Binding each key to a nonce](bugs/store-copied-during-reservation.md) closed it.

**Costs**, on a default devnet with 1 s blocks and a busy machine. The earlier figures are those recorded before, not from alternating runs.

| Measurement | Before | After |
|---|---|---|
| `wallet send-batch`, 20,000 rows, three runs | 3.0 to 3.2 s | 3.9 s |
| One sender at 2,000/s for 30 s, receipt p99, one run | 1,110 ms | 4,088 ms |
| The same with `IsOnlyDevice` | | 1,075 ms |
| TypeScript `sendBatch`, 20,000 payments, one run | 40 to 46 s, with 200 checkers | 35 s |

An `unresolved` payment whose block is pruned now stops later payments, as a restored wallet's missing history does. Nothing tells it from
another device's payment of the next order.

**Retries.** The docs advised a new key after `expired` or `replaced`. In a recorded run, another device also paid the order for 432 of 1,197 such reports.
`AllowRetry` treats a key with a dead transfer as unsigned, so the argument above covers it, and `failed` too. It is opt-in because released programs replay
the old key and then use a new one. It overrides `IsNewKey`, whose statement was about the first call. The Go sender used to drop an executed
transfer of the key that it had read while its own was open, if its own then failed or had other terms. It now stores it, and until then
does not count its nonce as searched. TypeScript's `forgetPayment` is no substitute: it also deletes another device's payment that has overwritten the dead one.

**Wrong guess.** A queued TypeScript payment first waited for the abort of another call's delivery. That precedes the release of its records,
so the loop never yielded to a timer. The property test hung on it.

## The rules in detail

`docs/clients.md` has the summary. A reservation appears in histories, and in `OnUpdate` with a key that starts with `GapKeyPrefix`. Its payments are signed together until a sixth of
its lifetime, at least 20 blocks, is left. Those that remain are signed one at a time until it ends, and then get a new one. With `IsNewKey`, the Go client reads the history
only for another device's active reservation, for at most 2.5 s, and the TypeScript wallet searches only the nonces after the last one that it knew at that call.

| After a restart, a copy or a cancelled call | The sender |
|---|---|
| The same batch, also reordered or with more rows | Continues at once, with the bound keys first and in the order of their nonces |
| A key outside the reservation | Takes the next nonce, which frees the key that had it |
| A bound key behind nonces that no call requests | Fills up to 8 of those, or one for each waiting call, at `min_fee` each and as far as the waiting requests leave funds. Otherwise it waits, as for another device |

With `IsOnlyDevice`:

| Payments since the sender was idle | What confirms the nonce | Cost |
|---|---|---|
| One has `IsNewKey` | Its receipt | None |
| 1 to 3, the waiting ones included | Nothing: each is signed when the one before it has closed | None |
| 4 or more | A transfer of 1 to the account itself, with a random key that starts with `GapKeyPrefix` | One fee. If the waiting requests leave no funds for it, they are paid one at a time |

In the TypeScript wallet:

The search stores about 200 characters and the memo for each past payment, while 1,024 characters for each transfer of a page and 256 for each nonce that the storage lacks, at most 512 Ki, are free. It checks that by writing and removing a value of that size.
The search stores a receipt only for a key that is being sent. `send` requests another's when the app repeats that key, until its timeout while a producer gives no answer, and `getPayment` has none before.
