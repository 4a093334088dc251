package aggregator

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// A failed sum does not show which of its votes is invalid (journal/vote-aggregation.md).
func TestKnownBugFirstInvalidVotesCostAVerificationEach(t *testing.T) {
	const hostCount, invalidCount = 1000, 300
	f := newFixture(t, 1, hostCount, 1, 1)
	f.sealBlock()
	for host := range hostCount {
		vote := f.makeCompleteVote(host)
		if host%10 < 3 {
			offsetSignature(&vote.Signature, 1)
		}
		f.addVote(vote)
	}
	if !f.waitForCertificate() {
		t.Fatal("no certificate")
	}
	var violation error
	if count := f.verifier.GetStats().VerificationCount; count >= invalidCount {
		violation = fmt.Errorf("%d invalid votes cost %d verifications", invalidCount, count)
	}
	knownbug.ExpectFailure(t, violation)
}
