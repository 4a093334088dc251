# The audit labeled participation with the announced producers

**Found by** an independent test of the operator's tools.

**Symptom.** While a dead producer was being replaced, `audit --follow` exported a healthy one as suspected.

**Cause.** It replaced the served names with those of the latest epoch, while the claims are indexed by the endpoint's current one.

**Fix.** The served names stay, and a view counts only if they are the producers of a verified epoch, so a label is still no free text.

**Rejected.** The epoch of the audit's own final number, which differs from the endpoint's around a boundary.

**Tests.** `TestParticipationKeepsTheCurrentProducersWhileOthersAreAnnounced`.
