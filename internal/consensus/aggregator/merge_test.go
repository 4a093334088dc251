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

// Errors that cancel across two parts of a merged job leave a valid sum that is not valid without either part. Partial
// votes that are completed later make the group verify their batches again.
func TestErrorsThatCancelInAMergedJobNeverYieldAnInvalidCertificate(t *testing.T) {
	const hostCount = 32 * maxBatchSize
	for seed := range uint64(20) {
		f := newFixture(t, seed, hostCount, 2, 4)
		f.sealBlock()
		random, offsets := f.scheduler.Random(), map[int]int64{}
		for range 1 + random.IntN(6) {
			host := random.IntN(hostCount - 2*maxBatchSize)
			offsets[host]++
			offsets[host+1+random.IntN(2*maxBatchSize)]--
		}
		offsets[random.IntN(hostCount)] += int64(seed % 2)
		var partialHosts []int
		for host := range hostCount {
			vote := f.makeCompleteVote(host)
			if random.IntN(20) == 0 {
				vote, partialHosts = f.makeVote(nil, 0, vote.Checkers[:1]), append(partialHosts, host)
			}
			offsetSignature(&vote.Signature, offsets[host])
			f.addVote(vote)
		}
		for _, host := range partialHosts {
			f.addVote(f.makeCompleteVote(host))
		}
		if !f.waitForCertificate() { // The fixture verifies it.
			t.Fatalf("seed %d: no certificate", seed)
		}
		for host := range hostCount {
			if offsets[host] == 0 && f.verifier.IsSuspect(host) {
				t.Errorf("seed %d: host %d is a suspect, and its votes are valid", seed, host)
			}
		}
	}
}
