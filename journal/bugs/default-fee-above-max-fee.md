# A default fee exceeded an explicit `MaxFee`

**Found by** an independent test of the clients. After `min_fee` rose to 1,000, both clients paid that on an amount of 250, with a `MaxFee` of 5.

**Cause.** The limit applied only to the surcharge above `min_fee`.

**Fix.** A request without a fee is refused if `min_fee` exceeds an explicit limit, unless a sponsor pays. A program that set a limit below `min_fee` to avoid surcharges must raise it.

**Tests.** `TestMinFeeAboveMaxFeeSignsNothing`, and `a min_fee above maxFee signs nothing` in TypeScript.
