package audit

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

// checkOutcomes checks that a transfer counts as saved only once it is final, and as dead only if it never executes.
func (a *auditor) checkOutcomes() {
	for _, outcome := range a.history.outcomes {
		found := a.occurrences[outcome.ID]
		if outcome.Status != history.StatusExpired {
			hasResult := found.result != 0 && history.ConvertResult(found.result) == outcome.Status && found.number == outcome.Number ||
				outcome.Status == history.StatusSkipped && slices.Contains(found.skippedNumbers, outcome.Number)
			a.report.check(PromiseReceipts, hasResult && a.isFinal(outcome.Number, outcome.HeaderHash),
				"a client saw transfer %s %q in number %d with header %s, which the final chain does not have",
				&outcome.ID, outcome.Status, outcome.Number, &outcome.HeaderHash)
		}
		if outcome.Status == history.StatusExpired || outcome.Status == history.StatusFailed {
			a.report.check(PromiseDeadTransfers, found.result == protocol.ResultFailed || found.result == 0 && a.isDead(outcome.ID),
				"a client saw transfer %s %q, but it executed or still can", outcome.ID, outcome.Status)
		}
	}
}

// isDead reports whether no block after the final number can execute a submitted transfer.
func (a *auditor) isDead(id protocol.Hash) bool {
	submitted, exists := a.history.submissions[id]
	sender, _ := a.ledger.getAccount(submitted.sender.Address().TrieKey())
	return exists && (submitted.expiry <= a.getFinalNumber() || sender.Nonce > submitted.nonce)
}
