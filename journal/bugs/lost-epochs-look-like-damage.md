# An offline phone with a full storage called its final payments damaged

**Found by** an independent test of the clients. `getPayment` and a repeated `send` threw `invalid_storage`, and an app that replaces a damaged storage would have lost its queue.

**Cause.** A full storage drops its epochs. Without an endpoint, a stored receipt then fails with `unknown_epoch`, which counted as damage on the current chain.

**Fix.** The call returns the stored state without `receipt`, as it did for a predecessor's payment. The value's checksum still shows damage.

**Test.** The last one of `sdk/typescript/test/parameter-changes.test.ts`.
