# Smaller faults of batches

Independent tests of the Go client and the wallet commands found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A repeat with `--fee` called its paid rows different payments | An explicit fee was part of a key's terms | Only the recipient, amount and memo are, as in TypeScript | `TestRepeatedRequestMayNameAnotherFee` |
| `Send` in `onProgress` never returned | The batch held its reservation during the callback | Only unsigned rows hold a nonce, and the callback has its own goroutine | `TestProgressCallbackMayPay` |
| `send-batch` ended with "context canceled" behind a proxy that refused its requests | It dropped the timeout and `Payment.LastError` | It prints both | `TestSendBatchNamesItsTimeoutAndTheLastRefusal` |
