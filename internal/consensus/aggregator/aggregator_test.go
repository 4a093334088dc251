package aggregator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestBucketOneShortOfItsQuorumPreventsTheCertificate(t *testing.T) {
	f := newFixture(t, 1, 2000, 1, 10)
	f.sealBlock()
	withheld := f.config.Committees.Draw(0).Committee(3)[133:]
	for host := range 2000 {
		if !slices.Contains(withheld, uint32(host)) {
			f.addVote(f.makeCompleteVote(host))
		}
	}
	if f.waitForCertificate() {
		t.Fatal("certificate with 133 signers in bucket 3")
	}
	f.addVote(f.makeCompleteVote(int(withheld[0])))
	if !f.waitForCertificate() || len(f.certificate.Backups) != 0 {
		t.Fatalf("certificate %v, expected one without backups", f.certificate)
	}
	if stats := f.verifier.GetStats(); stats.VerificationCount > 2000/maxBatchSize+5 {
		t.Fatalf("%d verifications, expected about one per batch", stats.VerificationCount)
	}
}

func TestBackupsDoNotReplaceThePoolQuorum(t *testing.T) {
	f := newFixture(t, 1, 30, 1, 2)
	f.sealBlock()
	for bucket := range uint32(2) {
		for _, vote := range f.makeBackupVotes(wire.Committee{Draw: 1, Bucket: bucket}) {
			if vote != nil {
				f.addVote(vote)
			}
		}
	}
	for host := range 21 {
		if f.waitForCertificate() {
			t.Fatalf("certificate with %d of 30 first-draw signers", host)
		}
		f.addVote(f.makeCompleteVote(host))
	}
	if !f.waitForCertificate() {
		t.Fatal("no certificate with a pool quorum and both backups")
	}
}

func TestReplacedCumulativeVotesAreNeverDecoded(t *testing.T) {
	f := newFixture(t, 1, 100, 20, 10)
	f.sealBlock()
	for size := 1; size <= 20 && f.certificate == nil; size++ {
		for host := range 100 {
			f.addVote(f.makeVote(nil, 0, listCheckers(f.chain, host)[:size]))
		}
		f.scheduler.RunFor(10 * time.Millisecond)
	}
	if stats := f.verifier.GetStats(); f.certificate == nil || stats.DecodedCount > 200 {
		t.Fatalf("certificate %v after %d decodings, expected one after about one per host", f.certificate, stats.DecodedCount)
	}
}

func TestSuspectsAreFoundOnceAndNeverSpoilAnotherBatch(t *testing.T) {
	f := newFixture(t, 1, 1000, 1, 1)
	for block := range 2 {
		f.sealBlock()
		before := f.verifier.GetStats()
		for host := range 1000 {
			vote := f.makeCompleteVote(host)
			if host < 600 && host%2 == 0 {
				// Byte 8 makes the signature undecodable.
				vote.Signature[host%3+6]++
			}
			f.addVote(vote)
		}
		if !f.waitForCertificate() {
			t.Fatalf("no certificate for block %d", block)
		}
		if count := f.verifier.GetStats().VerificationCount - before.VerificationCount; block == 1 && count > 20 {
			t.Fatalf("%d verifications with known suspects, expected at most 20", count)
		}
	}
	for host := range 1000 {
		if f.verifier.IsSuspect(host) != (host < 600 && host%2 == 0) {
			t.Fatalf("host %d: IsSuspect is %v", host, f.verifier.IsSuspect(host))
		}
	}
}

func TestSignaturesThatCancelOutNeverYieldAnInvalidCertificate(t *testing.T) {
	f := newFixture(t, 1, 10, 10, 1)
	f.sealBlock()
	// Hosts 0 and 1 cancel out within a batch. Host 9 is invalid, so that the first flush falls short.
	for host, delta := range []int64{1, -1, 0, 0, 0, 0, 0, 0, 0, 5} {
		vote := f.makeVote(nil, 0, listCheckers(f.chain, host)[:7])
		offsetSignature(&vote.Signature, delta)
		f.addVote(vote)
	}
	if f.waitForCertificate() || f.verifier.IsSuspect(1) {
		t.Fatal("expected no certificate, and an undetected pair")
	}
	for _, host := range []int{0, 2, 3, 4} {
		f.addVote(f.makeCompleteVote(host))
	}
	if !f.waitForCertificate() || !f.verifier.IsSuspect(1) {
		t.Fatal("expected a certificate, and the detection of host 1 once host 0 has replaced its vote")
	}
}

func TestVotesCountPerListSetAndMayPrecedeIt(t *testing.T) {
	f := newFixture(t, 1, 10, 3, 1)
	f.sealBlock()
	listSet := protocol.ListSet{{1}}
	for host := range 10 {
		if host < 5 {
			f.addVote(f.makeCompleteVote(host))
		}
		if host >= 3 {
			f.addVote(f.makeVote(listSet, 0, listCheckers(f.chain, host)))
		}
	}
	if f.waitForCertificate() || !f.aggregator.HasCompleteVote(nil, 4) || f.aggregator.HasCompleteVote(nil, 5) {
		t.Fatal("expected no certificate, and complete votes of hosts 0 to 4 only")
	}
	f.aggregator.AddListSet(listSet)
	if !f.waitForCertificate() || !slices.Equal(f.certificate.ListSet, listSet) {
		t.Fatalf("certificate %v, expected one for the added list set", f.certificate)
	}
}

func TestMalformedVotesAreRefused(t *testing.T) {
	f := newFixture(t, 1, 10, 3, 2)
	f.sealBlock()
	otherHeader := f.makeCompleteVote(1)
	otherHeader.HeaderHash[0]++
	for name, vote := range map[string]*protocol.Vote{
		"another host's checker": f.makeVote(nil, 0, []uint32{5, 6}),
		"repeated checker":       f.makeVote(nil, 0, []uint32{3, 3}),
		"no checker":             f.makeVote(nil, 0, nil),
		"draw beyond max_draws":  f.makeVote(nil, 64, []uint32{3}),
		"another header":         otherHeader,
	} {
		if err := f.aggregator.AddVote(1, vote, nil); !errors.Is(err, protocol.ErrInvalid) {
			t.Errorf("%s: error %v, expected ErrInvalid", name, err)
		}
	}
}

func TestMemoryPerHostIsBounded(t *testing.T) {
	f := newFixture(t, 1, 100, 1, 10)
	f.sealBlock()
	for i := range 10_000 {
		f.addVote(f.makeVote(nil, uint32(i%64), []uint32{7}))
		f.addVote(f.makeVote(protocol.ListSet{{byte(i), byte(i >> 8)}}, uint32(i%64), []uint32{7}))
	}
	tally := f.aggregator.tallies[0]
	if backupCount := len(slices.Concat(tally.backups...)); backupCount != unrequestedVotesPerBucket ||
		len(f.aggregator.buffered[7]) != maxBufferedVotes || len(tally.first.pendingSlots) != 1 {
		t.Fatalf("%d backup groups and %d buffered votes", backupCount, len(f.aggregator.buffered[7]))
	}
}

func TestClosedAggregatorReportsNothing(t *testing.T) {
	f := newFixture(t, 1, 1000, 3, 10)
	f.sealBlock()
	f.onRequest = func([]wire.Committee) { t.Fatal("backup request after Close") }
	for host := range 1000 {
		f.addVote(f.makeCompleteVote(host))
	}
	f.aggregator.Stop()
	if f.waitForCertificate() || f.verifier.runningCount != 0 {
		t.Fatal("certificate or running job after Close")
	}
}

// The model: a result must appear if the correct hosts' largest votes suffice, and must be valid in any case.
func TestCollectorAndAggregatorMatchTheNaiveModel(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		hostCount := rapid.SampledFrom([]int{1, 4, 10, 60, 400}).Draw(r, "hostCount")
		checkersPerHost := rapid.IntRange(1, 5).Draw(r, "checkersPerHost")
		f := newFixture(t, rapid.Uint64().Draw(r, "seed"), hostCount, checkersPerHost, min(hostCount, 3))
		f.sealBlock()
		message := f.chain.BuildVoteMessage(f.config.Sealed.Header.Hash(), f.config.Committees.Seed, protocol.ListSet{}.Hash(), 0)
		quorumCount := 0
		collector := NewCollector(f.verifier, message, func(quorum protocol.QuorumSignature) {
			if quorumCount++; f.chain.GetGenesisEpoch().VerifyQuorumSignature(message, &quorum) != nil || quorumCount > 1 {
				r.Fatal("invalid or second quorum signature")
			}
		})
		random, faultyPercent := f.scheduler.Random(), rapid.IntRange(0, 35).Draw(r, "faultyPercent")
		model := protocol.Certificate{Header: f.config.Sealed.Header, Seal: f.config.Sealed.Seal, Signers: protocol.NewBitmap(hostCount * checkersPerHost)}
		var correctHosts []int
		for host := range hostCount {
			isFaulty := random.IntN(100) < faultyPercent
			if !isFaulty {
				correctHosts = append(correctHosts, host)
			}
			for range 1 + random.IntN(8) {
				size := min(1+random.IntN(checkersPerHost+2), checkersPerHost)
				checkers := listCheckers(f.chain, host)[:size]
				if isFaulty && random.IntN(2) == 0 {
					checkers = listCheckers(f.chain, host)[checkersPerHost-size:]
				}
				vote := f.makeVote(nil, 0, checkers)
				if isFaulty {
					offsetSignature(&vote.Signature, random.Int64N(3)-1)
				} else {
					for _, checker := range checkers {
						model.Signers.Set(checker)
					}
				}
				f.scheduler.After(f.scheduler.DrawDuration(0, 30*time.Millisecond), func() {
					f.addVote(vote)
					if err := collector.AddSignature(host, vote.Checkers, vote.Signature); err != nil {
						r.Fatal(err)
					}
				})
			}
		}
		f.scheduler.RunFor(time.Second)
		if _, err := f.chain.TallyCertificate(&model); err == nil && f.certificate == nil {
			r.Fatal("no certificate although the correct hosts suffice")
		}
		if len(model.Signers.Indexes()) >= f.chain.GetGenesisEpoch().PoolQuorum() && quorumCount == 0 {
			r.Fatal("no quorum signature although the correct hosts suffice")
		}
		if slices.ContainsFunc(correctHosts, f.verifier.IsSuspect) {
			r.Fatal("a correct host is a suspect")
		}
	})
}
