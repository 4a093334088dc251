package blocksync

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/protocol"
)

const tickInterval = 10 * time.Millisecond

// slowLink keeps the sent messages, and reports arrivedSize for every peer.
type slowLink struct {
	requests    []wire.Message
	arrivedSize uint64
}

func (l *slowLink) Send(message wire.Message, peers ...wire.Peer) {
	l.requests = append(l.requests, slices.Repeat([]wire.Message{message}, len(peers))...)
}
func (l *slowLink) IsConnected(wire.Peer) bool                    { return true }
func (l *slowLink) GetArrivedSize(wire.Peer, wire.Message) uint64 { return l.arrivedSize }

func newLinkEnvironment(link *slowLink) *environment.Environment {
	node := environment.New(looptest.NewScheduler(1).NewLoop(), environment.Options{
		Chain: network.Chain, Network: link, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)),
	})
	node.Uptime = time.Second
	return node
}

func newLinkSyncer(link *slowLink) *Syncer {
	node := newLinkEnvironment(link)
	s := &Syncer{
		Options:         Options{Environment: node, IsGateway: true, Backlog: NewBacklog(node, &protocol.Certificate{}), GetName: func(wire.Peer) string { return "" }},
		blocksRequester: blocksRequester{requestSize: firstRequestSize, lateRequests: map[wire.Peer]*wire.BlocksRequest{}},
	}
	s.sources = sources{Options: &s.Options, states: map[wire.Peer]sourceState{}}
	return s
}

func TestRequestForBlocksLastsWhileItsAnswerArrives(t *testing.T) {
	for arrivalTime, expected := range map[time.Duration]time.Duration{0: blocksTimeout, 3 * time.Second: 3*time.Second + blocksTimeout, time.Hour: maxArrivalTimeouts * blocksTimeout} {
		link := &slowLink{}
		s := newLinkSyncer(link)
		for s.requestBlocks(1, 1); s.request != nil; s.expireRequest() {
			if s.Uptime += tickInterval; s.Uptime <= s.sentUptime+arrivalTime {
				link.arrivedSize++
			}
		}
		if duration := s.Uptime - s.sentUptime; duration != expected {
			t.Errorf("a request whose answer arrives for %s ends after %s, expected %s", arrivalTime, duration, expected)
		}
	}
}

// The gateway is a minute behind, and its source keeps sending. It supplies blockCount blocks in 3 s.
func TestFarGatewayAsksHostsOnlyIfItsSourcesDoNotReduceTheLag(t *testing.T) {
	newCertificate := func(number uint64) *protocol.Certificate {
		return &protocol.Certificate{Header: protocol.Header{Number: number, TimestampMS: 1000 * number}}
	}
	for blockCount, isHostNeeded := range map[uint64]bool{0: true, 2: true, 4: true, 6: false} {
		s, rebuildTime := newLinkSyncer(&slowLink{}), time.Duration(0)
		for ; s.Uptime < 40*time.Second; s.Uptime += tickInterval {
			s.Backlog.Add(newCertificate(60 + uint64(s.Uptime/time.Second)))
			s.Backlog.Advance(newCertificate(blockCount * uint64(s.Uptime) / uint64(3*time.Second)))
			s.arrivalUptime = s.Uptime
			if s.sampleProgress(); s.IsRebuilding() {
				rebuildTime += tickInterval
			}
		}
		if isHostNeeded && rebuildTime < 25*time.Second || !isHostNeeded && rebuildTime > 0 {
			t.Errorf("with %d blocks in 3 s, hosts were asked for %s", blockCount, rebuildTime)
		}
	}
}

// The link carries the requested buckets in turn, and one copy of a block in 700 ms.
func TestRebuilderRequestsAtMostTwoCopiesOnASlowLink(t *testing.T) {
	const blockCount = 20
	block, link := buildBlock(uint64(8*network.Chain.GetGenesisEpoch().BucketCount)), &slowLink{}
	b, bucketCount := &Rebuilder{Environment: newLinkEnvironment(link)}, len(block.Buckets)
	type answer struct {
		rebuild *rebuild
		bucket  uint32
	}
	var answers []answer
	var nextArrival time.Duration
	requestedCount := 0
	for range blockCount {
		r := &rebuild{}
		for r.setCertificate(network.Chain, block.Certificate); r.block == nil; b.Uptime += tickInterval {
			b.requestBuckets(r)
			for _, request := range link.requests {
				for _, bucket := range request.(*wire.StoredBucketsRequest).Buckets.Indexes() {
					answers, requestedCount = append(answers, answer{r, bucket}), requestedCount+1
				}
			}
			if link.requests = nil; len(answers) > 0 && b.IsTimerDue(&nextArrival, 700*time.Millisecond/time.Duration(bucketCount)) {
				bucket := &rebuiltBucket{BucketData: block.Buckets[answers[0].bucket]}
				if err := bucket.verify(network.Chain, &block.Header); err != nil {
					t.Fatal(err)
				}
				b.addBuckets(answers[0].rebuild, []*rebuiltBucket{bucket})
				answers = answers[1:]
			}
			if requestedCount > 2*blockCount*bucketCount {
				t.Fatalf("over two copies of %d blocks were requested", blockCount)
			}
		}
	}
}

// Source 0 takes 3 s for a block, and source 1 takes 200 ms. Each answer starts after 600 ms.
func TestSlowSourceGetsLittleOfTheTimeAndRequestsGrowAgain(t *testing.T) {
	link := &slowLink{}
	s, blockCount := newLinkSyncer(link), uint64(0)
	s.Sources, s.GetClaim = []wire.Peer{0, 1}, func(wire.Peer) *wire.Heartbeat { return &wire.Heartbeat{} }
	for s.Uptime < 2*time.Minute {
		s.sources.selectNext(func(*wire.Heartbeat) bool { return true })
		count := s.requestSize
		s.requestBlocks(1, count)
		firstByte := s.Uptime + 600*time.Millisecond
		for end := firstByte + time.Duration(count)*[]time.Duration{3 * time.Second, 200 * time.Millisecond}[s.sources.current]; s.request != nil; s.expireRequest() {
			if s.Uptime += tickInterval; s.Uptime >= end {
				s.finishRequest(count)
				blockCount += count
			} else if s.Uptime >= firstByte {
				link.arrivedSize++
			}
		}
		link.arrivedSize = 0
	}
	if blockCount < 200 {
		t.Errorf("%d blocks arrived in 2 minutes, expected at least 200", blockCount)
	}
}
