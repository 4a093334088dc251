package pool

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// recordingNetwork holds the recipients of each message.
type recordingNetwork struct{ recipients [][]wire.Peer }

func (n *recordingNetwork) Send(_ wire.Message, peers ...wire.Peer) {
	n.recipients = append(n.recipients, peers)
}
func (*recordingNetwork) IsConnected(wire.Peer) bool { return true }

// newReversedEpoch gives the last host handle 0, and the first producer the highest.
func newReversedEpoch(t *testing.T, chain *protocol.Chain) *membership.Epoch {
	members := membership.ListGenesisMembers(chain)
	slices.Reverse(members)
	directory, err := membership.NewDirectory(members)
	if err != nil {
		t.Fatal(err)
	}
	return directory.Bind(chain).GetGenesisEpoch()
}

func TestBroadcastReachesProducersSelectedHostsAndSelf(t *testing.T) {
	epoch, network, scheduler := newReversedEpoch(t, testchain.New(testchain.NewOptions()).Chain), &recordingNetwork{}, looptest.NewScheduler(1)
	messenger, deliveryCount := NewMessenger(epoch.HostPeers[0], network, scheduler.NewLoop()), 0
	messenger.AddHandler(func(wire.Peer, wire.Message) bool { return false })
	messenger.AddHandler(func(wire.Peer, wire.Message) bool { deliveryCount++; return true })
	messenger.Broadcast(epoch, &wire.ListDemand{}, nil)
	messenger.Broadcast(epoch, &wire.ListDemand{}, func(host int) bool { return host >= 4 }, epoch.ProducerPeers[0])
	scheduler.RunFor(time.Second)
	if actual, expected := fmt.Sprint(network.recipients), "[[5 4 3 2 1 0] [9 1 0]]"; actual != expected || deliveryCount != 1 {
		t.Errorf("recipients are %s with %d own deliveries, expected %s with 1", actual, deliveryCount, expected)
	}
}

func TestCollectionRepeatsToMissingHostsWithBackoff(t *testing.T) {
	epoch, network := newReversedEpoch(t, testchain.New(testchain.NewOptions()).Chain), &recordingNetwork{}
	answers := NewAnswers[struct{}](epoch)
	collection := NewMessenger(epoch.ProducerPeers[0], network, nil).CollectQuorum(Query{
		Epoch: epoch, BuildRequest: func() wire.Message { return &wire.ClockQuery{} }, IsMissing: answers.IsMissing,
		StartTime: 5, Backoff: Backoff{Initial: 10, Max: 30, PerHost: 1},
	})
	var times []int
	for now := range 120 {
		if collection.Poll(time.Duration(now)); collection.GetRoundCount() > len(times) {
			// A repeated answer and a producer's add no stake.
			for _, sender := range []wire.Peer{epoch.HostPeers[len(times)], epoch.HostPeers[0], epoch.ProducerPeers[1]} {
				answers.SetAnswer(sender, &struct{}{})
			}
			times = append(times, now)
			if stake := answers.CountStake(nil); stake != 10*len(times) || answers.HasQuorum() != (stake >= epoch.PoolQuorum()) {
				t.Errorf("%d hosts have a stake of %d, and HasQuorum is %t", len(times), stake, answers.HasQuorum())
			}
		}
	}
	for _, peer := range epoch.ListPeers() {
		collection.ResendRequest(peer)
	}
	actual, expected := fmt.Sprint(times, network.recipients), "[5 21 47 83 119] [[5 4 3 2 1 0] [4 3 2 1 0] [3 2 1 0] [2 1 0] [1 0] [0]]"
	if actual != expected {
		t.Errorf("times and recipients are %s, expected %s", actual, expected)
	}
}

func TestQuorumAnswerIsWeightedByStake(t *testing.T) {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 10, 10
	answers := NewAnswers[int](newReversedEpoch(t, testchain.New(options).Chain))
	answers.SetGroupAnswer(0, new(3), 0, 1, 2)
	answers.SetGroupAnswer(0, new(1), 3, 4, 5, 6, 7, 8)
	answers.SetGroupAnswer(0, new(2), 9)
	compare := func(left, right *int) int { return cmp.Compare(*left, *right) }
	if answer := answers.FindQuorumAnswer(func(*int) bool { return true }, compare); answer == nil || *answer != 2 {
		t.Errorf("answer is %v, expected 2, which is that of the 7th checker", answer)
	}
	if answer := answers.FindQuorumAnswer(func(answer *int) bool { return *answer > 1 }, compare); answer != nil {
		t.Errorf("4 of 10 checkers have the quorum answer %d", *answer)
	}
}

func TestSenderEvictsOnlyItsOwnSmallestGroups(t *testing.T) {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 120, 120
	answers := NewAnswers[int](newReversedEpoch(t, testchain.New(options).Chain))
	answers.SetGroupAnswer(0, new(0), 0)
	answers.SetGroupAnswer(1, new(0), 1, 2)
	for range 2 {
		for host := 3; host < options.HostCount; host++ {
			answers.SetGroupAnswer(1, new(0), host)
		}
	}
	if stake := answers.CountStake(nil); len(answers.entries) != maxSenderEntryCount+1 || stake != maxSenderEntryCount+2 {
		t.Errorf("the tally has %d entries with a stake of %d", len(answers.entries), stake)
	}
	for host, expected := range []bool{true, true, true, false} {
		if hasAnswer := !answers.IsMissing(host); hasAnswer != expected {
			t.Errorf("hasAnswer of host %d is %t", host, hasAnswer)
		}
	}
}

func TestSignaturesCountOnlyValidHostsOfTheEpoch(t *testing.T) {
	keys, scheduler, message := testchain.New(testchain.NewOptions()), looptest.NewScheduler(1), []byte("message")
	epoch := newReversedEpoch(t, keys.Chain)
	var quorums []protocol.QuorumSignature
	tally := NewSignatures(epoch, aggregator.NewVerifier(scheduler.NewLoop(), keys.Chain, 1), message, func(quorum protocol.QuorumSignature) {
		quorums = append(quorums, quorum)
	})
	sign := func(host int) protocol.Signature {
		return keys.HostKeys[host].Sign(message, epoch.AppendCheckers(nil, host))
	}
	tally.AddSignature(epoch.ProducerPeers[0], sign(0))
	tally.AddSignature(epoch.HostPeers[0], sign(1))
	for host := 1; host < len(epoch.Hosts); host++ {
		tally.AddSignature(epoch.HostPeers[host], sign(host))
	}
	scheduler.RunFor(time.Second)
	if len(quorums) != 1 || quorums[0].Signers.Has(0) || epoch.VerifyQuorumSignature(message, &quorums[0]) != nil {
		t.Errorf("quorums are %v, expected one valid quorum without host 0", quorums)
	}
}

func TestOneVerifierCollectsInTwoEpochs(t *testing.T) {
	chain, networks := testchain.NewTwoEpochs(10)
	directory, scheduler, message := membership.NewChainDirectory(chain), looptest.NewScheduler(1), []byte("message")
	verifier := aggregator.NewVerifier(scheduler.NewLoop(), chain, 1)
	epochs, validCount := []*membership.Epoch{directory.GetEpoch(9), directory.GetEpoch(10)}, 0
	for _, epoch := range epochs {
		tally := NewSignatures(epoch, verifier, message, func(quorum protocol.QuorumSignature) {
			if epoch.VerifyQuorumSignature(message, &quorum) == nil {
				validCount++
			}
		})
		for index, signers := range epochs {
			for host, peer := range signers.HostPeers {
				tally.AddSignature(peer, networks[index].HostKeys[host].Sign(message, signers.AppendCheckers(nil, host)))
			}
		}
	}
	if scheduler.RunFor(time.Second); validCount != len(epochs) {
		t.Errorf("%d of %d epochs have a valid quorum", validCount, len(epochs))
	}
}

func TestCollectionLimitsTheLeavesOfARoundAndReachesAll(t *testing.T) {
	chain, network := testchain.New(testchain.NewOptions()).Chain, &recordingNetwork{}
	directory := membership.NewChainDirectory(chain)
	epoch := directory.GetGenesisEpoch()
	messenger := NewMessenger(epoch.ProducerPeers[0], network, nil)
	messenger.SetTopology(Topology{Directory: directory, Overlay: directory.NewOverlay(func(peer wire.Peer) bool { return epoch.GetHostIndex(peer) < 1 }, nil)})
	collection := messenger.CollectQuorum(Query{
		Epoch: epoch, BuildRequest: func() wire.Message { return &wire.ClockQuery{} }, IsMissing: func(host int) bool { return host != 2 }, MaxLeafCount: 3,
	})
	var hosts [][]int
	for round := range 3 {
		collection.Poll(0)
		hosts = append(hosts, nil)
		for _, peer := range network.recipients[round] {
			hosts[round] = append(hosts[round], epoch.GetHostIndex(peer))
		}
	}
	if actual, expected := fmt.Sprint(hosts), "[[0 1 3 4] [0 1 3 5] [0 1 4 5]]"; actual != expected {
		t.Errorf("the rounds went to the hosts %s, expected %s", actual, expected)
	}
}
