package aggregator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// assignLeaves makes every groupSize-th host the active host of the hosts up to the next, and seals a block.
func (f *fixture) assignLeaves(groupSize int) {
	activeHosts := make([]int, len(f.chain.GetGenesisEpoch().Hosts))
	for host := range activeHosts {
		activeHosts[host] = host - host%groupSize
	}
	f.sealBlock()
	f.aggregator.Stop()
	f.config.Assignment = NewAssignment(f.chain.GetGenesisEpoch(), activeHosts)
	f.aggregator = New(f.config)
	f.aggregator.AddListSet(nil)
}

func (f *fixture) makeAggregate(hosts ...int) *protocol.Vote {
	var checkers []uint32
	for _, host := range slices.Sorted(slices.Values(hosts)) {
		checkers = append(checkers, listCheckers(f.chain, host)...)
	}
	return f.makeVote(nil, 0, checkers)
}

func TestAggregatesAloneFormACertificateWithOneDecodingForEachActiveHost(t *testing.T) {
	f := newFixture(t, 1, 200, 1, 2)
	f.assignLeaves(4)
	for host := 0; host < 200; host += 4 {
		if err := f.aggregator.AddAggregate(host, f.makeAggregate(host, host+1, host+2, host+3), nil); err != nil || !f.aggregator.HasCompleteVote(nil, host+3) {
			t.Fatalf("the aggregate of host %d does not cover its last leaf: %v", host, err)
		}
	}
	if !f.waitForCertificate() || f.verifier.GetStats().DecodedCount > 50 {
		t.Fatalf("has_certificate=%t after %+v", f.certificate != nil, f.verifier.GetStats())
	}
}

// Half of the hosts would claim a quorum if their votes counted twice.
func TestOwnVoteThatAnAggregateCoversIsNeitherClaimedNorVerified(t *testing.T) {
	f := newFixture(t, 1, 200, 1, 2)
	f.assignLeaves(4)
	for host := range 100 {
		if host%4 == 0 {
			if err := f.aggregator.AddAggregate(host, f.makeAggregate(host, host+1, host+2, host+3), nil); err != nil {
				t.Fatal(err)
			}
		}
		f.addVote(f.makeCompleteVote(host))
	}
	f.scheduler.RunFor(time.Second)
	if claimedCount, stats := f.aggregator.tallies[0].first.claimed.total, f.verifier.GetStats(); claimedCount != 100 || stats.DecodedCount > 0 {
		t.Fatalf("%d checkers are claimed after %+v, expected 100 and no decoding", claimedCount, stats)
	}
}

// The own votes fill a batch, whose job is running when the aggregates arrive. The fixture verifies the certificate.
func TestOwnVoteInARunningJobYieldsToAnAggregate(t *testing.T) {
	f := newFixture(t, 1, 200, 1, 1)
	f.assignLeaves(4)
	for host := range maxBatchSize {
		f.addVote(f.makeCompleteVote(host))
	}
	for host := 0; host < 200; host += 4 {
		if err := f.aggregator.AddAggregate(host, f.makeAggregate(host, host+1, host+2, host+3), nil); err != nil {
			t.Fatal(err)
		}
	}
	if !f.waitForCertificate() {
		t.Fatal("there is no certificate")
	}
}

func TestAggregateCoversOnlyWholeAssignedHosts(t *testing.T) {
	f := newFixture(t, 1, 8, 2, 1)
	f.assignLeaves(4)
	for name, test := range map[string]struct {
		sender int
		vote   *protocol.Vote
	}{
		"leaf of another host": {0, f.makeAggregate(1, 5)},
		"another active host":  {0, f.makeAggregate(0, 4)},
		"part of a leaf":       {0, f.makeVote(nil, 0, []uint32{0, 1, 2})},
		"sent by a leaf":       {1, f.makeAggregate(1)},
		"sent by no host":      {-1, f.makeAggregate(1)},
		"unknown checker":      {4, f.makeVote(nil, 0, []uint32{16})},
	} {
		if err := f.aggregator.AddAggregate(test.sender, test.vote, nil); !errors.Is(err, protocol.ErrInvalid) {
			t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
		}
	}
}

// The fixture verifies each certificate, so a vote that counted twice would fail the test.
func TestNoOrderOfAggregatesAndOwnVotesPreventsAValidCertificate(t *testing.T) {
	const hostCount, groupSize = 300, 5
	for seed := range uint64(60) {
		f := newFixture(t, seed, hostCount, 1+int(seed%2), 1)
		f.assignLeaves(groupSize)
		random := f.scheduler.Random()
		schedule := func(action func()) {
			f.scheduler.After(f.scheduler.DrawDuration(0, 1+time.Duration(seed%5)*10*time.Millisecond), action)
		}
		// Exactly a quorum of hosts votes, so every one of them must count.
		isVoter := make([]bool, hostCount)
		for _, host := range random.Perm(hostCount)[:protocol.Quorum(hostCount)] {
			isVoter[host] = true
			if random.IntN(2) == 0 {
				schedule(func() { f.addVote(f.makeCompleteVote(host)) })
			}
		}
		for activeHost := 0; activeHost < hostCount; activeHost += groupSize {
			for range random.IntN(4) {
				var hosts []int
				isForged := random.IntN(4) == 0
				for host := activeHost; host < activeHost+groupSize; host++ {
					if (isVoter[host] || isForged) && random.IntN(4) > 0 {
						hosts = append(hosts, host)
					}
				}
				if len(hosts) == 0 {
					continue
				}
				vote := f.makeAggregate(hosts...)
				if isForged {
					offsetSignature(&vote.Signature, 1+random.Int64N(1<<40))
				}
				schedule(func() { _ = f.aggregator.AddAggregate(activeHost, vote, nil) })
			}
		}
		// A producer repeats its request to the hosts that it lacks.
		for round := 0; round < 6 && f.certificate == nil; round++ {
			f.scheduler.RunFor(time.Second)
			for host := range hostCount {
				if isVoter[host] && !f.aggregator.HasCompleteVote(nil, host) {
					f.addVote(f.makeCompleteVote(host))
				}
			}
		}
		if !f.waitForCertificate() {
			t.Fatalf("seed %d has no certificate", seed)
		}
	}
}
