package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestHostVotesOnceAndVerifiesEachInputOnce(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	block := n.advance(2)
	n.scheduler.RunFor(settleTime)
	n.checkVoteCount(block, 1, n.hosts...)
	for _, host := range n.hosts {
		if vote := n.listVotes(host, block)[0]; len(vote.Checkers) != 12 || vote.Draw != 0 {
			t.Errorf("vote has %d checkers and draw %d, expected 12 and 0", len(vote.Checkers), vote.Draw)
		}
		if host.scheme.sealCount != 3 || host.scheme.aggregateCount != 3 || n.getMetric(host, "verified_buckets_total") > 3*4 {
			t.Errorf("3 blocks cost %d seal checks, %d certificate checks and %v bucket checks",
				host.scheme.sealCount, host.scheme.aggregateCount, n.getMetric(host, "verified_buckets_total"))
		}
		stored, err := host.records.GetVotes(block.Header.Height)
		n.check(err)
		timings := host.records.ListTimings(block.Header.Number)
		if len(stored) != 1 || len(stored[0].Votes) != 1 || len(timings) != 1 || len(timings[0].StagesMS) != 6 || timings[0].StagesMS[api.StageVotes] < timings[0].StagesMS[api.StageSync] {
			t.Errorf("records hold the votes %+v and the timings %+v", stored, timings)
		}
		if missed := n.getMetric(host, "missed_votes_total"); missed != 0 {
			t.Errorf("missed votes are %v, expected 0", missed)
		}
	}
}

func TestRepeatedRequestResendsTheVoteToThatProducer(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	block, host := n.buildValidBlock(), n.hosts[0]
	n.announce(block)
	n.sent = nil
	n.send(2, &wire.SealedBlock{Sealed: *block.Sealed}, host)
	n.scheduler.RunFor(settleTime)
	if asked, other := listSent[wire.Vote](n.network, host, 2), listSent[wire.Vote](n.network, host, 1); len(asked) != 1 || len(other) != 0 {
		t.Fatalf("the asking producer got %d votes and another %d, expected 1 and 0", len(asked), len(other))
	}
}

func TestHostSignsOneHeaderPerHeightEvenAfterPowerLoss(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	first, second := n.buildValidBlock(), n.buildBlock(2, testchain.Edits{})
	n.announce(first)
	n.crashHosts(n.hosts[:5]...)
	n.startHosts(n.hosts[:5]...)
	for range 10 {
		n.announce(second)
	}
	n.checkVoteCount(second, 0, n.hosts...)
	n.sent = nil
	n.announce(first)
	n.checkVoteCount(first, 1, n.hosts...)
}

func TestHeaderGossipRevealsADoubleSeal(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	first, second := n.buildValidBlock(), n.buildBlock(2, testchain.Edits{})
	n.send(0, &wire.SealedBlock{Sealed: *first.Sealed}, n.hosts[:7]...)
	n.send(0, &wire.SealedBlock{Sealed: *second.Sealed}, n.hosts[7:]...)
	n.scheduler.RunFor(settleTime)
	for _, host := range n.hosts {
		if host.records.FindRecord(wire.RecordKey{Kind: wire.KindDoubleSeal, Height: first.Header.Height}) == nil {
			t.Errorf("%s has no evidence", host.GetStatus().Name)
		}
	}
}

func TestHostRefusesAHeaderThatBreaksTheSigningRule(t *testing.T) {
	for name, build := range map[string]func(*scriptedNetwork) *testchain.Block{
		"seal of another header": func(n *scriptedNetwork) *testchain.Block {
			block := n.buildValidBlock()
			block.Sealed = &protocol.SealedHeader{Header: block.Header, Seal: n.head.Sealed.Seal}
			return block
		},
		"named certificate without a quorum": func(n *scriptedNetwork) *testchain.Block {
			named := *n.head
			named.Certificate = n.Certify(named.Sealed, nil, n.ListCheckers()[:60])
			n.advance(int(n.Chain.GetDepth()) - 1)
			return n.buildBlock(1, testchain.Edits{Named: &named})
		},
		"skipped height": func(n *scriptedNetwork) *testchain.Block {
			return n.buildBlock(1, testchain.Edits{Header: func(header *protocol.Header) { header.Height++ }})
		},
		"timestamp an hour ahead": func(n *scriptedNetwork) *testchain.Block {
			return n.buildBlock(1, testchain.Edits{Header: func(header *protocol.Header) {
				header.TimestampMS = uint64(looptest.Epoch.Add(time.Hour).UnixMilli())
			}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newScriptedNetwork(t, nil)
			block := build(n)
			for range 4 {
				n.announce(block)
			}
			n.checkVoteCount(block, 0, n.hosts...)
			// The refused header has not used up the height, and the producers' messages are handled again.
			n.scheduler.RunFor(time.Second)
			n.checkVoteCount(n.advance(1), 1, n.hosts...)
		})
	}
}

func TestLateBucketGivesAPartialVoteAndThenACumulativeOne(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	block, host := n.buildValidBlock(), n.hosts[0]
	draw := n.Chain.GetGenesisEpoch().NewCommittees(block.Sealed.Seed()).Draw(0)
	lateBucket, _ := draw.Locate(0)
	isLate := func(shard wire.Shard) bool { return shard.Bucket == lateBucket }
	n.isDropped = func(entry envelope) bool {
		// One message holds all of the host's buckets, and has no other receiver.
		if shards, isShards := entry.message.(*wire.Shards); isShards && entry.receiver == host.peer {
			shards.Shards = slices.DeleteFunc(slices.Clone(shards.Shards), isLate)
		}
		return false
	}
	n.announce(block)
	n.scheduler.RunFor(2 * time.Second)
	votes := n.listVotes(host, block)
	if len(votes) == 0 {
		t.Fatal("no partial vote")
	}
	for _, checker := range votes[len(votes)-1].Checkers {
		if bucket, _ := draw.Locate(checker); bucket == lateBucket {
			t.Fatalf("checker %d voted without its bucket", checker)
		}
	}
	if pulls, rejections := n.getMetric(host, "relay_producer_pulls_total"), n.getMetric(host, "relay_rejected_shards_total"); pulls == 0 || rejections != 0 {
		t.Errorf("metrics count %v pulls and %v rejected shards, expected only pulls", pulls, rejections)
	}
	n.isDropped = nil
	n.scheduler.RunFor(2 * time.Second)
	if votes = n.listVotes(host, block); len(votes[len(votes)-1].Checkers) != 12 {
		t.Fatalf("the last vote has %d checkers, expected 12", len(votes[len(votes)-1].Checkers))
	}
}

func TestBackupRequestBeforeAnotherProducersHeaderIsAnswered(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	block, host := n.buildValidBlock(), n.hosts[0]
	bucket, _ := n.Chain.GetGenesisEpoch().NewCommittees(block.Sealed.Seed()).Draw(1).Locate(0)
	n.isDropped = func(e envelope) bool {
		_, isHeader := e.message.(*wire.SealedBlock)
		return isHeader && e.sender == 3
	}
	n.send(3, &wire.BackupRequest{Height: block.Header.Height, HeaderHash: block.Header.Hash(), Committees: []wire.Committee{{Draw: 1, Bucket: bucket}}}, host)
	n.announce(block)
	n.scheduler.RunFor(settleTime)
	if !slices.ContainsFunc(n.listVotes(host, block), func(vote protocol.Vote) bool { return vote.Draw == 1 }) {
		t.Fatal("the host sent no vote in draw 1")
	}
}

func TestSpamFromTwoProducersLeavesTheOthersTheirBackupVotes(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	block, host := n.buildValidBlock(), n.hosts[0]
	committees := n.Chain.GetGenesisEpoch().NewCommittees(block.Sealed.Seed())
	newRequest := func(draws ...uint32) *wire.BackupRequest {
		request := &wire.BackupRequest{Height: block.Header.Height, HeaderHash: block.Header.Hash()}
		for _, draw := range draws {
			for bucket := range n.Chain.GetGenesisEpoch().BucketCount {
				request.Committees = append(request.Committees, wire.Committee{Draw: draw, Bucket: bucket})
			}
		}
		return request
	}
	sealCount := host.scheme.sealCount
	for _, spammer := range []int{2, 3} {
		n.send(spammer, &wire.SealedBlock{Sealed: *block.Sealed}, host)
		for index := range 500 {
			forged := *block.Sealed
			forged.Header.TimestampMS += uint64(1 + index)
			n.send(spammer, &wire.SealedBlock{Sealed: forged}, host)
		}
	}
	n.announce(block)
	for index := range uint32(1000) {
		n.send(2+int(index%2), newRequest(2+index/2%62), host)
		n.send(2+int(index%2), &wire.BackupRequest{Height: block.Header.Height, HeaderHash: block.Header.Hash(), ListSet: protocol.ListSet{{byte(index)}}}, host)
	}
	n.send(0, newRequest(1), host)
	n.scheduler.RunFor(settleTime)
	var signers []uint32
	votes := n.listVotes(host, block)
	for _, vote := range votes {
		if vote.Draw == 1 {
			bucket, _ := committees.Draw(1).Locate(vote.Checkers[0])
			if slices.ContainsFunc(vote.Checkers, func(checker uint32) bool { return !slices.Contains(committees.Draw(1).Committee(bucket), checker) }) {
				t.Errorf("a backup vote spans several committees: %v", vote.Checkers)
			}
			signers = append(signers, vote.Checkers...)
		}
	}
	if len(signers) != 12 || len(votes) > 60 || host.scheme.sealCount-sealCount > 20 {
		t.Fatalf("%d checkers voted in draw 1, expected 12; the spam cost %d votes and %d seal checks", len(signers), len(votes), host.scheme.sealCount-sealCount)
	}
	n.sent = nil
	n.send(0, newRequest(1), host)
	n.scheduler.RunFor(settleTime)
	if len(listSent[wire.Vote](n.network, host, 0)) == 0 {
		t.Fatal("a repeated backup request got no votes")
	}
}

func TestFailedSyncStopsSigning(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host := n.hosts[0]
	host.fileSystem.FailAfter(1)
	first := n.advance(1)
	n.checkVoteCount(first, 0, host)
	n.checkVoteCount(n.advance(1), 0, host)
	if status := host.GetStatus(); host.fatalErr == nil || status.Ready || !strings.Contains(status.Detail, "storage failure") {
		t.Fatalf("the fatal error is %v and the status %+v", host.fatalErr, status)
	}
}

func TestHostServesBucketsAndSealsAfterARestart(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	final, host := n.head, n.hosts[0]
	undecided := n.buildValidBlock()
	n.announce(undecided)
	n.check(host.database.Sync())
	n.crashHosts(n.hosts...)
	n.startHosts(host)
	bucket, _ := n.Chain.GetGenesisEpoch().NewCommittees(final.Sealed.Seed()).Draw(0).Locate(0)
	requested := protocol.NewBitmap(int(n.Chain.GetGenesisEpoch().BucketCount))
	requested.Set(bucket)
	n.send(0, &wire.StoredBucketsRequest{Height: final.Header.Height, HeaderHash: final.Header.Hash(), Buckets: requested}, host)
	n.send(0, &wire.SealQuery{Nonce: 7}, host)
	n.send(0, &wire.FinalRequest{}, host)
	n.scheduler.RunFor(settleTime)
	buckets, seals, finals := listSent[wire.StoredBuckets](n.network, host, 0), listSent[wire.SealAnswer](n.network, host, 0), listSent[wire.Final](n.network, host, 0)
	if len(buckets) != 1 || len(seals) != 1 || len(finals) != 1 {
		t.Fatalf("the host sent %d buckets, %d seals and %d certificates, expected one each", len(buckets), len(seals), len(finals))
	}
	var payload protocol.Payload
	n.check(protocol.Decode(buckets[0].Buckets[0].Payload, &payload))
	if !slices.Equal(payload.Transfers, final.Transfers[bucket:bucket+1]) || *seals[0].Sealed != *undecided.Sealed || seals[0].Nonce != 7 || finals[0].Certificate.Header != final.Header {
		t.Fatalf("the host served %+v, %+v and %+v", payload, seals[0], finals[0].Certificate.Header)
	}
}

func TestHostWhoseClockIsTwoMinutesSlowIsNeverReady(t *testing.T) {
	n := newFullNetwork(t, nil, nil)
	host := n.hosts[0]
	host.loop.ClockOffset = -2 * time.Minute
	if n.scheduler.RunUntil(5*time.Second, func() bool {
		status := host.GetStatus()
		return status.Ready || !strings.Contains(status.Detail, "clock")
	}) {
		t.Fatalf("status is %+v", host.GetStatus())
	}
	host.loop.ClockOffset = 0
	n.waitUntilReady(time.Second, host)
}
