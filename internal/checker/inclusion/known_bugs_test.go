package inclusion

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// A host has no account state, so only a proof of funds tells this wallet's transfer from the others.
func TestKnownBugWalletWithoutAProofOfFundsCompetesWithJunk(t *testing.T) {
	const limit = 32
	table := newPendingTable(limit)
	for sender := range limit {
		if err := table.admit(*newCandidate(1+sender, 0, fmt.Sprint("flood-", sender), false), 0); err != nil {
			t.Fatal(err)
		}
	}
	knownbug.ExpectFailure(t, table.admit(*newCandidate(0, 0, "wallet", false), 0))
}
