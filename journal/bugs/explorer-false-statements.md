# The explorer stated what was false

**Found by** an independent test of the explorer in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A replaced payment linked its own ID "in block N" | The block came from the other transfer's receipt | It says "Not paid", and links the other transfer |
| A checker said "Not found" of an executed transfer, and a search retried without end | The text and the search assumed a producer | It says "Not stored here" |
| A gateway was a "Producer", and "None" stood for lists that it never stores and for failed requests | The role was a boolean, and "None" was static text | The notes follow the role and the last request |
| A Wi-Fi sign-in raised the banner for forged data for good, and a forged receipt raised none | HTML counted as a malformed proof, and only the poller reported rejections | HTML counts as a lost connection. Look-ups report rejections too |
| An account's rows did not add up, and a failed transfer read "Received from" | Rows had no fee, and one label for all results | Rows show the fee and the result |
| Replayed old blocks were "Live", and the wallet's balance had no block | Progress alone counted as live | "Old blocks" after a minute by the device's clock. The balance names its block |
| An index above 2^64 was retried without end, a failed `worker.js` hung the page, and a future block, a bad cursor or an edited pin had a wrong text | Each counted as the node's passing fault, or was not handled | Each names its cause |

**Cost.** A device whose clock is over a minute ahead shows "Old blocks" on a live chain.

**Tests.** The tests from `a replaced payment names the transfer...` to `a missing worker...` in `sdk/typescript/test/explorer.test.ts`.
