# A store that was copied during a reservation paid an order twice

Independent tests of both clients showed this documented limit on real processes. The original signed a batch under its reservation. The copy took the
reservation for its own, and signed the last row at the first reserved nonce. Both transfers executed.

## Wrong guess

[The earlier argument](../wallet-reservations.md) called this impossible to close, because nothing tells a copy from a restart. That is true, but the two need
not be told apart if they cannot disagree.

## Fix

The write that stores a reservation also stores its keys in order, which binds each to one nonce. While the reservation is active and that nonce is unused,
every holder of the record signs the key only there. A store without the record, or with one of version 0.2, waits as another device does.

**Argument.** Let K execute at m and again at n > m. If the transfer at n was signed with all lower nonces final, its store had read m. Otherwise K is bound to n by a
reservation at r < m. The signer at m knew r to be final. If it held the record, K was bound to n for it too, until n was used or the transfer at n had expired. If it did not, it waited
for the same events. New keys are as in the earlier argument. Other keys and gap fillers may take any reserved nonce, since they are not K.

| Rejected | Reason |
|---|---|
| A restarted process waits | A batch that is killed and repeated would stop for 2 minutes, twice the command's timeout |
| Fill every unused reserved nonce | One fee for each row |
| Renew a reservation near its end | The new one takes a nonce, which displaces the batch's next row to the end |

In Go, whichever call runs first signs for all waiting calls in the order of their nonces. Calls that each waited for their own nonce would wake each other quadratically.

**Failed attempt.** The first version signed a batch in the order of its rows. `releasecheck` and an independent test repeat a killed batch in another order, and it then
waited for its own reservation, spent its funds on gap fillers, or displaced one row a block. A batch now signs its bound rows first, by nonce.

**TypeScript** stores the bound references as one value, before the state. If that is lost, the reservation counts as another device's. A reservation now also counts
retries, whose omission made a repeated batch wait for itself. Its tests are `reservations.test.ts` and `wallet-faults.test.ts`.

**Cost.** A reservation's record holds 16 bytes for each key. A call that is cancelled during its reservation costs one gap filler if others wait behind it. A bound key behind
more than 8 abandoned nonces, as after rows were removed from an interrupted batch, waits up to 2 minutes. A batch pays one row a block in the last sixth of its reservation.

**Tests.** `client/binding_test.go` and `TestCopiedRestoredAndPartlyLostStoresNeverPayAnOrderTwice`. `TestBatchOutlastsItsReservation` has a fifth row,
because its first is now paid alone, and still requires a second reservation.
