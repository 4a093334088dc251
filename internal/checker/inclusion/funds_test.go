package inclusion

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// The older pool would have to be rebuilt, for anyone who sends an old certificate.
func TestKnownBugProofOfFundsOfAnOldEpochLosesItsPriority(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration, options.BlockIntervalMS = 4*time.Second, 250
	history := testchain.NewHistory(options)
	old := history.GetHead()
	history.SkipToNextEpoch()
	history.SkipToNextEpoch()
	candidate := &wire.ListCandidate{Transfer: history.NewTransfer(0, 1, 1, 0), FundsCertificate: old.Certificate, FundsProof: old.ProveAccount(testchain.GetAddress(0))}
	// Verifying the certificate would use the tracker.
	if err := newFundsVerifier(history.Chain, nil).verifyFunds(candidate); err != nil {
		t.Fatal(err)
	}
	var violation error
	if candidate.FundsProof == nil {
		violation = errors.New("the valid proof of funds was dropped")
	}
	knownbug.ExpectFailure(t, violation)
}
