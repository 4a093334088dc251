# A phone's payment stayed unresolved although a node had the proof

**Found by** an independent record of requests under faults, on real processes. The Go client had neither bug. No money was lost.

| Trigger | Cause | Fix |
|---|---|---|
| A censored payment was listed and executed, the hosts restarted, and the app returned after its expiry | A restarted host searches its buckets only for a submitted transfer. The wallet submitted none that could not execute | While no search finds its receipt, a call submits the payment to one random checker in each round |
| A predecessor's payment was open, and another device used its nonce on the successor | Only payments of the current chain were searched | The successor's history is searched from that nonce on |

The first version submitted only a payment with a stored deadline or a denied read. An independent retest ended the app before the list arrived, which leaves neither.
Both fixes apply only to the keys of the call, so a payment that stays `unresolved` does not slow down later ones.
The submitted bytes are the stored ones, and their nonce is used, so they cannot execute. A nonce that a successor's transfer has used was unused at the predecessor's end, so `replaced` is proved.

**Cost.** A repeat of such a key makes a few inclusion lists, or one history search, before it is `unresolved`.

**Tests.** `used-nonce.test.ts`.
