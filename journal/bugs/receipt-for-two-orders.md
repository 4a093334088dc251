# One receipt verified for two orders

An independent test of a merchant's tools paid with `--id order-1 --memo order-2`. The receipt passed `wallet verify --id order-1` and `wallet verify --memo order-2`.

**Cause.** The payer chooses both fields, and each check ignored the one that the merchant had not passed.

**Fix.** In both clients, a check by key alone accepts only a memo that is empty or equal to the key. A merchant whose orders have another memo passes that too,
or accepts each transfer ID once and sets `AllowAnyOrder`.

The opposite rule is impossible. Every wallet writes a reference, from a random key if it has none, so a check by memo cannot tell whether the reference names an order.
The script that showed the bug requires the ambiguous receipt to pass for `order-1`, which only that rule could give, and now stops there.

**Cost.** A check by key alone refuses a payment with a free-text memo.

**Tests.** `TestReceiptProvesAtMostOneOrder`, and `keys.test.ts` in TypeScript.

A later independent test found that `wallet verify` skipped the rule when `--id` was its only expectation, which it did not count as one (`TestVerifyWithOnlyAnIDRefusesAMemoThatNamesAnotherOrder`).
