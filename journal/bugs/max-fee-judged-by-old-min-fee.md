# A phone with `maxFee` refused every payment after `min_fee` had fallen

**Found by** an independent test of the fix for fees across epochs.

**Cause.** The wallet compared `maxFee` with the `min_fee` of its latest known epoch before any request. Only a named fee made it read the chain first. Go was not affected.

**Fix.** A `min_fee` above `maxFee` also makes the wallet read its account first. A true refusal now costs that read.

**Test.** `maxFee is compared with min_fee after a fall` in `sdk/typescript/test/parameter-changes.test.ts`.
