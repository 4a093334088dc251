# A new key took the nonces of another device's batch

An independent test of the clients ran `wallet send` without `--id` during another device's `send-batch`. The batch ended with a `replaced` row. Nothing was paid twice.

**Cause.** A new key skips the history, which is the only source of other devices' reservations.

**Fix.** If the account has nonces that the store lacks, a new key first reads the history of one reservation lifetime. It proceeds if that fails,
because it must stay usable without a history, and a missed reservation only replaces a row.

**Cost.** One search after another device has paid, of at most 2.5 s. **Test.** `TestNewKeyWaitsForAnotherDevicesReservation`.
