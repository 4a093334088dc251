package inclusion

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestProofOfFundsOfAnOldEpochIsDroppedUnverified(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration, options.BlockIntervalMS = 4*time.Second, 250
	history := testchain.NewHistory(options)
	old := history.GetHead()
	history.SkipToNextEpoch()
	history.SkipToNextEpoch()
	candidate := &wire.ListCandidate{Transfer: history.NewTransfer(0, 1, 1, 0), FundsCertificate: old.Certificate, FundsProof: old.ProveAccount(testchain.GetAddress(0))}
	// Verifying the certificate would use the tracker.
	if err := newFundsVerifier(history.Chain, nil).verifyFunds(candidate); err != nil || candidate.FundsProof != nil {
		t.Errorf("the proof is %v with error %v, expected neither", candidate.FundsProof, err)
	}
}
