# A history on a successor chain looked whole

**Found by** an independent test of the wallet.

**How it showed.** After a successor genesis, `wallet history` listed no earlier transfer, with `truncated` false.

**Cause.** Only a first covered number above 1 counted as truncation, and a successor starts again at 1.

**Fix.** The last page on a successor is truncated, and names the reason. That includes accounts which are newer than the successor, since a history proves no state.

**Test.** `TestHistoryOnASuccessorNamesThePredecessor`.
