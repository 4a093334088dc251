package checker_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var packetCostFlag = flag.Duration("packet-cost", 0, "run TestListDelaysAtScale with this CPU time for each packet at each end")

// Each simulated host stands for hostsPerSimulatedHost hosts in what a broadcast and its answers cost.
const simulatedHostCount, hostsPerSimulatedHost = 40, 25

// chargeAuthors delays the broadcasts and signatures of each list as if its author, alone on one core, handled one
// packet at a time. It drops them for 30% of the stake.
func (n *fullNetwork) chargeAuthors(packetCost time.Duration) {
	busyUntil := map[protocol.Hash]time.Duration{}
	n.links.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
		var hash protocol.Hash
		switch message := message.(type) {
		case *wire.ListProposal:
			if sender != n.hosts[n.Chain.GetGenesisEpoch().FindHost(message.Proposal.Author)].peer {
				return false
			}
			hash = message.Proposal.Hash()
		case *wire.CertifiedList:
			hash = message.List.Proposal.Hash()
		case *wire.ListSignature:
			hash = message.ProposalHash
		case *wire.ConfirmationRequest:
			hash = message.ProposalHash
		case *wire.ListConfirmed:
			hash = message.ProposalHash
		}
		if hash == (protocol.Hash{}) || positions.IsProducer(n.Chain, sender) || positions.IsProducer(n.Chain, receiver) {
			return true
		}
		if positions.GetHostIndex(n.Chain, sender)%10 < 7 {
			now, host := n.scheduler.Elapsed(), n.hosts[positions.GetHostIndex(n.Chain, receiver)]
			busyUntil[hash] = max(busyUntil[hash], now) + hostsPerSimulatedHost*packetCost
			n.scheduler.After(busyUntil[hash]-now+n.links.MaxDelay, func() { host.loop.Post(func() { host.HandleMessage(sender, message) }) })
		}
		return false
	}
}

// measureDelays runs for 10 s with walletCount wallets. It returns their times to a list, and the times from
// evenly spaced moments until a block that starts after them is final.
func (n *fullNetwork) measureDelays(walletCount int) (listDelays, blockDelays []time.Duration) {
	const duration, step = 10 * time.Second, 5 * time.Millisecond
	var waiting []func() bool
	for index := range walletCount {
		n.scheduler.After(duration*time.Duration(index)/time.Duration(walletCount), func() {
			host, transfer, startTime := n.hosts[index%4*10+index%7], n.NewTransfer(uint64(index), 1000, 1, 0), n.scheduler.Elapsed()
			id, err := host.SubmitForInclusion(&transfer, nil, "wallet")
			n.check(err)
			waiting = append(waiting, func() bool {
				if host.GetInclusionList(id) == nil {
					return false
				}
				listDelays = append(listDelays, n.scheduler.Elapsed()-startTime)
				return true
			})
		})
	}
	clock := n.producers[0].loop
	for moment, endTime := clock.Now(), clock.Now().Add(duration); moment.Before(endTime) || len(waiting) > 0; n.scheduler.RunFor(step) {
		waiting = slices.DeleteFunc(waiting, func(isListed func() bool) bool { return isListed() })
		for head := n.producers[0].records.GetLatestCertificate(); moment.UnixMilli() < int64(head.Header.TimestampMS); moment = moment.Add(step) {
			blockDelays = append(blockDelays, clock.Now().Sub(moment))
		}
		if clock.Now().After(endTime.Add(duration)) {
			n.t.Fatalf("%d wallets have no list", len(waiting))
		}
	}
	slices.Sort(listDelays)
	slices.Sort(blockDelays)
	return listDelays, blockDelays
}

// TestListDelaysAtScale prints simulated delays for 1,000 hosts while 10 wallets a second use lists.
func TestListDelaysAtScale(t *testing.T) {
	if *packetCostFlag == 0 {
		t.Skip("pass -packet-cost to run")
	}
	getPercentile := func(sorted []time.Duration, percent int) int64 {
		return sorted[(len(sorted)-1)*percent/100].Milliseconds()
	}
	for _, test := range []struct {
		intervalMS, roundTripMS uint32
		isRushing               bool
	}{{1000, 3, false}, {1000, 3, true}, {100, 3, false}, {100, 3, true}, {100, 80, false}, {100, 80, true}, {20, 10, false}, {10, 3, false}} {
		for depth := uint32(1); depth <= protocol.MaxPipelineDepth; depth++ {
			t.Run(fmt.Sprintf("interval=%d,round_trip=%d,rush=%t,depth=%d", test.intervalMS, test.roundTripMS, test.isRushing, depth), func(t *testing.T) {
				policy := &censorPolicy{}
				n := newFullNetwork(t, policy, func(options *testchain.Options) {
					options.HostCount, options.AccountCount, options.BlockIntervalMS, options.PipelineDepth = simulatedHostCount, 100, test.intervalMS, depth
				})
				n.chargeAuthors(*packetCostFlag)
				delay := time.Duration(test.roundTripMS) * time.Millisecond / 2
				n.links.UseCodec, n.links.MinDelay, n.links.MaxDelay = false, delay-time.Millisecond, delay+time.Millisecond
				_, healthy := n.measureDelays(0)
				policy.isRushing = test.isRushing
				firstNumber := n.getFinalNumber()
				lists, others := n.measureDelays(100)
				t.Logf("list p50 %d ms, p99 %d ms, maximum %d ms; other wallets' p99 %d ms, without lists %d ms; %d blocks", getPercentile(lists, 50),
					getPercentile(lists, 99), getPercentile(lists, 100), getPercentile(others, 99), getPercentile(healthy, 99), n.getFinalNumber()-firstNumber)
				if getPercentile(lists, 99) > 2000 || !test.isRushing && getPercentile(others, 99) > getPercentile(healthy, 99)+40 {
					t.Error("expected a list within 2,000 ms, and other wallets within 40 ms of their delay without lists")
				}
			})
		}
	}
}
