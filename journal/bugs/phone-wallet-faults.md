# Faults of the phone wallet and the explorer

Each row ran with the client of 0.1.1 and with the new one, against the same node processes with 1 s blocks unless stated.

| Case | 0.1.1 | New |
|---|---|---|
| A public key as the recipient | Paid | `invalid_argument` |
| Amount 250, fee 900,000,000 | Paid | `excessive_fee` |
| A restored phone repeats an order of 250 | 500 spent | 250 spent |
| A restored phone under censorship reads its balance | A checker's, two payments old | `unavailable` |
| It then pays 250 | `final` with an earlier payment's receipt, nothing spent | `final`, 250 spent |
| History of 3 payments, one archive among producers that keep 20 blocks of 200 ms | 0 from a pruned producer | 3, or `isTruncated` without the archive |
| An old pin, an old receipt, a skipped successor | `unreachable`, `invalid_proof`, `invalid_successor` | `wrong_chain`, verified, accepted with the skipped genesis |
| A new client on a halted chain | `live` | `halted` |
| 30 phones during a 10 s halt: list requests | 60 | 0 |
| Their submissions | 120 | 90 |
| The producers that they asked first | 1 | 4 |
| Producers accept a transfer and drop it, three payments | 1.9 to 2.0 s | 2.8 to 3.1 s |

The last row is the price of waiting until blocks have passed a transfer by. All are single runs on a busy machine.

## Tabs

| Option | Result |
|---|---|
| A lock for each storage object (0.1.1) | Tabs do not share it |
| Web Locks | Wrong guess that this suffices. Two Chromium tabs that each incremented a localStorage value 500 times under the lock ended at 897 and 894: the lock arrives before the write |
| A delay before the lock passes on | Not built: it fails under load |
| Web Locks, and a revision in localStorage that the holder also publishes as a lock name | No lost update in the test's 400. Chosen |

References are a second defense: a transfer with the payment's reference is that payment, never its replacement.

## A restored phone without history

Nonces enumerate an account's transfers, so the wallet knows when it has seen them all. If it has not, it can pay and say so, or refuse.
A warning after the payment does not return the money, and refusing only once is undone by any retry loop. So it refuses
until the request says `isNewKey`. The cost: an app that never sets it cannot pay from a phone restored after the retention.

## Offline payments

Signing offline with a distant expiry would reserve the nonce and leave the payment unprovable for that long. So the terms wait unsigned.
A wallet with a recent account signs at once, and learns only afterwards that it is offline. Such a transfer is queued again once it is
provably expired. An expiry after a node has answered is reported, because signing again would hide a censor.

## The explorer polls

An event stream holds one of a browser's six connections to a node, so the seventh tab did not load. It can also be buffered by a proxy,
refused, or resumed past pruned events. Sharing one stream between tabs would fix only the first, and the others each need polling as a
fallback. Polling alone is less code. It costs about 6 small requests a second for each tab at 1 s blocks, and up to 400 ms of delay.
