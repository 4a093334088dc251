# Nodes prove an account at the genesis

**Problem.** A statement replays an account's transfers from a known state. On a successor, a new store knows none: every account starts with the predecessor's balance,
so each statement ended with `unexplained_balance`. Only the command could read `accounts.bin`. `AllowGap` derived the opening balance backwards, which an underpaid fee falsifies.

| Option | Why not |
|---|---|
| Derive the state backwards from the latest one | It assumes the completeness that the statement is to prove |
| Ask the predecessor's archive, whose last state root is the successor's first | Wallets would need a second list of endpoints, and the archive would have to run for ever |
| Keep the genesis state in memory | 111 bytes an account on every producer, for a rare read |

**Chosen.** `accounts.bin` is a snapshot file, whose manifest has the hash of each chunk. A producer keeps the manifest, and reads one chunk of at most 16,384 accounts for a proof.
A gateway starts from a later snapshot, so it forwards the request and verifies the answer, unless its operator has copied the file. It refuses a second request for an address that it is forwarding, which ends a cycle
of gateways. If no endpoint answers, a client assumes an empty account as before, and a wrong assumption fails the replay.

**Not done: idempotency keys.** The genesis nonce would let a new store skip the predecessor's transfers in its search for a key. It would then pay again an order that another device paid there.
So such a store still refuses keys without `IsNewKey` (`TestKnownBugNewStoreOnASuccessorPaysOnlyNewKeys`). The fix is to continue the search at an archive of the predecessor.

**Reused member keys.** Stolen keys are one reason for a successor, yet nothing reported one that kept them. `genesis successor`, `genesis verify` and `audit` now name those members.
It is no error, since votes name their chain, and a halt after lost logs compromises no key.
