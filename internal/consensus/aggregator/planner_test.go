package aggregator

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

var blockCount = flag.Int("blocks", 5, "number of blocks per condition in the backup simulation")

// hostFault describes what 30% of the hosts do.
type hostFault string

const (
	faultNone         hostFault = "none"
	faultDisconnected hostFault = "disconnected"
	faultSilent       hostFault = "silent"
	faultSlow         hostFault = "slow"
	faultInvalid      hostFault = "invalid signatures"
	// faultSelective votes only in the first draw, and only in the buckets that it cannot stall.
	faultSelective hostFault = "selective"
	// faultSilentWithStalls also delays a random 1% of the other hosts by 300 ms in each block.
	faultSilentWithStalls hostFault = "silent with stalls"
)

// blockOutcome describes one simulated block.
type blockOutcome struct {
	latency                   time.Duration
	requestCount, backupCount int
}

func isFaultyHost(host int) bool { return host%10 < 3 }

// runBlock simulates one second in which each host answers each request after 60 to 100 ms.
func (f *fixture) runBlock(fault hostFault) (outcome blockOutcome) {
	f.sealBlock()
	aggregator, start := f.aggregator, f.scheduler.Elapsed()
	isStalled := make([]bool, len(f.chain.GetGenesisEpoch().Hosts))
	for host := 0; fault == faultSilentWithStalls && host < len(isStalled); host++ {
		isStalled[host] = f.scheduler.Random().IntN(100) == 0
	}
	send := func(host int, vote *protocol.Vote) {
		delay := f.scheduler.DrawDuration(60*time.Millisecond, 100*time.Millisecond)
		if f.hasShortBlocks {
			delay /= 5
		}
		if isStalled[host] {
			delay += 300 * time.Millisecond
		}
		if isFaultyHost(host) {
			switch fault {
			case faultDisconnected, faultSilent, faultSilentWithStalls:
				return
			case faultSlow:
				delay += 300 * time.Millisecond
			case faultInvalid:
				offsetSignature(&vote.Signature, 1)
			case faultSelective:
				if vote = f.withholdWhereDecisive(vote); vote == nil {
					return
				}
			}
		}
		f.scheduler.After(delay, func() {
			if f.aggregator == aggregator {
				f.addVote(vote)
			}
		})
	}
	f.onRequest = func(requests []wire.Committee) {
		outcome.requestCount += len(requests)
		for _, request := range requests {
			for host, vote := range f.makeBackupVotes(request) {
				if vote != nil {
					send(host, vote)
				}
			}
		}
	}
	for host := range f.chain.GetGenesisEpoch().Hosts {
		f.responsiveness.SetConnected(host, fault != faultDisconnected || !isFaultyHost(host))
		send(host, f.makeCompleteVote(host))
	}
	f.onRequest(f.aggregator.PredictBackups(nil))
	if !f.waitForCertificate() {
		f.t.Fatalf("no certificate with fault %q", fault)
	}
	outcome.latency, outcome.backupCount = f.scheduler.Elapsed()-start, len(f.certificate.Backups)
	if f.hasShortBlocks {
		f.scheduler.RunFor(10 * time.Millisecond)
	} else {
		f.scheduler.RunFor(max(0, time.Second-outcome.latency))
	}
	return outcome
}

func (f *fixture) withholdWhereDecisive(vote *protocol.Vote) *protocol.Vote {
	draw := f.config.Committees.Draw(0)
	checkers := slices.DeleteFunc(vote.Checkers, func(checker uint32) bool {
		bucket, _ := draw.Locate(checker)
		correctCount := 0
		for _, member := range draw.Committee(bucket) {
			if !isFaultyHost(int(member / f.chain.GetGenesisEpoch().Hosts[0].CheckerCount)) {
				correctCount++
			}
		}
		return vote.Draw > 0 || correctCount < protocol.Quorum(len(draw.Committee(bucket)))
	})
	if len(checkers) == 0 {
		return nil
	}
	return f.makeVote(nil, 0, checkers)
}

// Latencies are simulated time, so the limits are exact properties of the seed.
func TestEveryBlockIsCertifiedWithThirtyPercentOfStakeFaulty(t *testing.T) {
	for _, condition := range []struct {
		fault             hostFault
		disablePrediction bool
		// limit applies from the second block on, when the hosts' behavior has been observed.
		limit time.Duration
	}{
		{faultNone, false, 105 * time.Millisecond},
		{faultDisconnected, false, 110 * time.Millisecond},
		{faultDisconnected, true, 240 * time.Millisecond},
		{faultSilent, false, 110 * time.Millisecond},
		{faultSlow, false, 110 * time.Millisecond},
		{faultSlow, true, 240 * time.Millisecond},
		{faultInvalid, false, 110 * time.Millisecond},
		{faultSelective, false, 800 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%s/prediction=%v", condition.fault, !condition.disablePrediction), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1, 1000, 20, 100)
			f.disablePrediction = condition.disablePrediction
			first := f.runBlock(condition.fault)
			var latencies []time.Duration
			requestCount, backupCount := 0, 0
			for range *blockCount {
				outcome := f.runBlock(condition.fault)
				latencies = append(latencies, outcome.latency.Round(time.Millisecond))
				requestCount, backupCount = requestCount+outcome.requestCount, backupCount+outcome.backupCount
			}
			slices.Sort(latencies)
			t.Logf("first block %v; then median %v, maximum %v; per block %.1f backups requested, %.1f used", first.latency.Round(time.Millisecond),
				latencies[len(latencies)/2], slices.Max(latencies), float64(requestCount)/float64(*blockCount), float64(backupCount)/float64(*blockCount))
			if slices.Max(latencies) > condition.limit || (requestCount == 0) != (condition.fault == faultNone) {
				t.Fatalf("expected at most %v, and backups only with a fault", condition.limit)
			}
		})
	}
}

func TestStalledMembersOfThinCommitteesRarelyCostASecondRound(t *testing.T) {
	f := newFixture(t, 1, 1000, 20, 100)
	f.runBlock(faultSilent)
	count, slowCount, requestCount, backupCount := max(*blockCount, 20), 0, 0, 0
	for range count {
		outcome := f.runBlock(faultSilentWithStalls)
		if requestCount, backupCount = requestCount+outcome.requestCount, backupCount+outcome.backupCount; outcome.latency > 120*time.Millisecond {
			slowCount++
		}
	}
	t.Logf("%d of %d blocks needed a second round; per block %d backups requested, %d used", slowCount, count, requestCount/count, backupCount/count)
	if slowCount > count/2 {
		t.Fatal("expected a second round in at most half of the blocks")
	}
}

func TestPredictionContinuesAfterABlockInWhichNoPoolQuorumWasTimely(t *testing.T) {
	f := newFixture(t, 1, 100, 200, 100)
	f.runBlock(faultSilent)
	// Hosts 3 to 9 miss the deadline of one block, which leaves 63 responsive hosts.
	sequence := f.responsiveness.assignSequence()
	for host := 10; host < 100; host++ {
		if !isFaultyHost(host) {
			f.responsiveness.recordVote(host, sequence)
		}
	}
	f.responsiveness.recordDeadline(sequence)
	if outcome := f.runBlock(faultSilent); outcome.latency > 110*time.Millisecond {
		t.Fatalf("the block took %v, expected one round of at most 110 ms", outcome.latency)
	}
}

func TestWaitForTheParentDoesNotDelayTheFirstBackup(t *testing.T) {
	f := newFixture(t, 1, 10, 2000, 100)
	f.sealBlock()
	f.scheduler.RunFor(time.Second)
	f.aggregator.RecordParentCertificate()
	for host := range 7 {
		f.addVote(f.makeCompleteVote(host))
	}
	requestCount := 0
	f.onRequest = func([]wire.Committee) { requestCount++ }
	if f.scheduler.RunFor(minTimerInterval + time.Millisecond); requestCount != 1 {
		t.Fatalf("%d requests after %v, expected 1", requestCount, minTimerInterval)
	}
	if f.scheduler.RunFor(answerIntervals*maxTimerInterval - minTimerInterval); requestCount != 1 {
		t.Fatalf("%d requests, expected no retry before the time that the first draw took", requestCount)
	}
}

func TestAbsentHostsArePredictedWhenABlockTakes30Milliseconds(t *testing.T) {
	f := newFixture(t, 1, 1000, 20, 100)
	f.hasShortBlocks = true
	for _, fault := range []hostFault{faultNone, faultSilent, faultNone, faultSlow, faultNone} {
		var latencies []time.Duration
		for block := range 8 {
			outcome, limit := f.runBlock(fault), 80*time.Millisecond
			if block >= 2 {
				limit = 30 * time.Millisecond
			}
			if latencies = append(latencies, outcome.latency.Round(time.Millisecond)); outcome.latency > limit || block >= 2 && (outcome.requestCount == 0) != (fault == faultNone) {
				t.Errorf("fault %q, block %d: %v with %d backups, expected at most %v, and backups only with a fault", fault, block, outcome.latency, outcome.requestCount, limit)
			}
		}
		t.Log(fault, latencies)
	}
}

func TestNextSealDoesNotCancelTheRecordOfAbsentHosts(t *testing.T) {
	f := newFixture(t, 1, 10, 20, 1)
	for range 10 {
		f.sealBlock()
		for host := range 8 {
			f.addVote(f.makeCompleteVote(host))
		}
		f.scheduler.RunFor(10 * time.Millisecond)
	}
	for host := range 10 {
		if isResponsive := f.responsiveness.IsResponsive(host); isResponsive != (host < 8) {
			t.Errorf("host %d: IsResponsive is %v", host, isResponsive)
		}
	}
}

func TestRecoveredHostsStopCausingBackups(t *testing.T) {
	f := newFixture(t, 1, 100, 200, 100)
	f.runBlock(faultSilent)
	if outcome := f.runBlock(faultNone); outcome.requestCount == 0 {
		t.Fatal("no backup predicted after a block with silent hosts")
	}
	if outcome := f.runBlock(faultNone); outcome.requestCount != 0 {
		t.Fatalf("%d backups requested after every host has voted again", outcome.requestCount)
	}
}

func TestNoBackupIsRequestedWhenNoneCanHelp(t *testing.T) {
	for _, condition := range []struct{ maxDraws, stoppedCount int }{{1, 3}, {64, 4}} {
		f := newFixture(t, 1, 10, 2000, 100)
		f.chain.GetGenesisEpoch().MaxDraws = uint32(condition.maxDraws)
		f.onRequest = func([]wire.Committee) { t.Fatalf("%+v: the timer requested backups", condition) }
		f.sealBlock()
		for host := range 10 {
			if f.responsiveness.SetConnected(host, host >= condition.stoppedCount); host >= condition.stoppedCount {
				f.addVote(f.makeCompleteVote(host))
			}
		}
		if len(f.aggregator.PredictBackups(nil)) > 0 || f.waitForCertificate() {
			t.Fatalf("%+v: predicted backups or a certificate", condition)
		}
	}
}

func TestLostBackupRequestsAreRepeated(t *testing.T) {
	f := newFixture(t, 1, 10, 200, 10)
	f.chain.GetGenesisEpoch().MaxDraws = 4
	f.sealBlock()
	withheld := f.config.Committees.Draw(0).Committee(0)
	for host := range 10 {
		f.addVote(f.makeVote(nil, 0, slices.DeleteFunc(listCheckers(f.chain, host), func(checker uint32) bool { return slices.Contains(withheld, checker) })))
	}
	f.scheduler.RunFor(time.Minute)
	f.onRequest = func(requests []wire.Committee) {
		for _, vote := range f.makeBackupVotes(requests[0]) {
			f.addVote(vote)
		}
	}
	if !f.waitForCertificate() || len(f.certificate.Backups) != 1 {
		t.Fatalf("certificate %v, expected one with a backup for bucket 0", f.certificate)
	}
}

func TestLargeBucketGetsMoreTimeBeforeItsBackup(t *testing.T) {
	f := newFixture(t, 1, 10, 200, 10)
	f.sealBlock()
	descriptors := make([]protocol.Descriptor, 10)
	descriptors[1].PayloadSize = assumedHostRate / 2
	f.aggregator.SetDescriptors(descriptors)
	draw, start, requestTimes := f.config.Committees.Draw(0), f.scheduler.Elapsed(), map[uint32]time.Duration{}
	f.onRequest = func(requests []wire.Committee) {
		for _, request := range requests {
			if requestTimes[request.Bucket] == 0 {
				requestTimes[request.Bucket] = f.scheduler.Elapsed() - start
			}
		}
	}
	for host := range 10 {
		f.addVote(f.makeVote(nil, 0, slices.DeleteFunc(listCheckers(f.chain, host), func(checker uint32) bool {
			bucket, _ := draw.Locate(checker)
			return bucket < 2
		})))
	}
	f.scheduler.RunFor(time.Second)
	if len(requestTimes) != 2 || requestTimes[1]-requestTimes[0] != 500*time.Millisecond {
		t.Fatalf("backups were first requested at %v, expected bucket 1 to follow bucket 0 by 500 ms", requestTimes)
	}
}

func TestHostIsOverdueOnlyAfterAPoolQuorumHasVoted(t *testing.T) {
	f := newFixture(t, 1, 9, 20, 3)
	f.sealBlock()
	f.aggregator.AddListSet(nil)
	for host := range 8 {
		if isOverdue, expected := f.aggregator.IsOverdue(8), host*20 >= f.chain.GetGenesisEpoch().PoolQuorum(); isOverdue != expected {
			t.Errorf("after %d votes, IsOverdue = %t, expected %t", host, isOverdue, expected)
		}
		f.addVote(f.makeCompleteVote(host))
		if f.aggregator.IsOverdue(host) {
			t.Errorf("host %d is overdue after its vote", host)
		}
	}
}
