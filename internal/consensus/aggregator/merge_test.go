package aggregator

import (
	"testing"
)

func TestQueuedBatchesShareOneVerification(t *testing.T) {
	const hostCount = 64 * maxBatchSize
	// The first change gives a wrong sum, and the second a signature that does not decode.
	for name, changedBytes := range map[string]map[int]int{"valid": {}, "invalid": {1000: 0, 3000: 8}} {
		f := newFixture(t, 1, hostCount, 1, 4)
		f.sealBlock()
		for host := range hostCount {
			vote := f.makeCompleteVote(host)
			if index, isChanged := changedBytes[host]; isChanged {
				vote.Signature[index] ^= 1
			}
			f.addVote(vote)
		}
		if !f.waitForCertificate() {
			t.Fatalf("%s: no certificate", name)
		}
		for host := range hostCount {
			if _, isChanged := changedBytes[host]; f.verifier.IsSuspect(host) != isChanged {
				t.Errorf("%s: host %d is a suspect=%t, expected %t", name, host, !isChanged, isChanged)
			}
		}
		// Unmerged, a quorum takes at least 43 verifications.
		if count := f.verifier.GetStats().VerificationCount; name == "valid" && count > 24 {
			t.Errorf("valid votes took %d verifications, expected at most 24", count)
		}
	}
}
