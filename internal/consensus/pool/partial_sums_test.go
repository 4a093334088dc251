package pool_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

const meshHostCount, hostCount = 7, 30

var summedMessage = []byte("message")

// sumNetwork has a messenger for each node, whose hosts have one checker and sign summedMessage on any wire.ConfirmationRequest.
type sumNetwork struct {
	*testchain.Network
	scheduler  *looptest.Scheduler
	epoch      *membership.Epoch
	overlay    *membership.Overlay
	messengers map[wire.Peer]*pool.Messenger
	signatures map[wire.Peer]protocol.Signature
	tally      *pool.Signatures
	quorum     *protocol.QuorumSignature
	// edit may replace a message, or return nil to drop it. received holds what the collector has got.
	edit     func(sender wire.Peer, message wire.Message) wire.Message
	received []wire.Message
}

type sumLinks struct {
	*sumNetwork
	self wire.Peer
}

func (sumLinks) IsConnected(wire.Peer) bool { return true }

func (l sumLinks) Send(message wire.Message, peers ...wire.Peer) {
	if message = l.edit(l.self, message); message != nil {
		for _, peer := range peers {
			if peer != l.self {
				l.scheduler.After(time.Millisecond, func() { l.deliverMessage(l.self, peer, message) })
			}
		}
	}
}

func newSumNetwork(chain *testchain.Network, seed uint64) *sumNetwork {
	directory := membership.NewChainDirectory(chain.Chain)
	n := &sumNetwork{
		Network: chain, scheduler: looptest.NewScheduler(seed), epoch: directory.GetGenesisEpoch(), messengers: map[wire.Peer]*pool.Messenger{},
		signatures: map[wire.Peer]protocol.Signature{}, edit: func(_ wire.Peer, message wire.Message) wire.Message { return message },
	}
	n.overlay = directory.NewOverlay(func(peer wire.Peer) bool { return n.epoch.GetHostIndex(peer) < meshHostCount }, n.epoch.HostPeers[:1])
	for _, peer := range n.epoch.ListPeers() {
		n.messengers[peer] = pool.NewMessenger(peer, sumLinks{n, peer}, n.scheduler.NewLoop())
		n.messengers[peer].SetTopology(pool.Topology{Directory: directory, Overlay: n.overlay, Random: rand.New(rand.NewPCG(seed, 0))})
	}
	for host, peer := range n.epoch.HostPeers {
		n.signatures[peer] = chain.PoolKeys.Sign(summedMessage, []uint32{uint32(host)})
	}
	n.tally = pool.NewSignatures(n.epoch, aggregator.NewVerifier(n.scheduler.NewLoop(), chain.Chain, 2), summedMessage, func(quorum protocol.QuorumSignature) { n.quorum = &quorum })
	return n
}

func newSumChain() *testchain.Network {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount, options.BucketCount = hostCount, hostCount, 1
	return testchain.New(options)
}

func (n *sumNetwork) deliverMessage(sender, receiver wire.Peer, message wire.Message) {
	if receiver == n.epoch.ProducerPeers[0] {
		n.received = append(n.received, message)
	}
	switch typed := message.(type) {
	case *wire.ConfirmationRequest:
		signature := n.signatures[receiver]
		n.messengers[receiver].SendSignature(pool.NewSignedAnswer(n.epoch, &wire.ListSignature{Signature: signature}, summedMessage, signature), sender, typed.Route)
	case *wire.ListSignature:
		n.tally.AddSignature(sender, typed.Signature)
	default:
		n.messengers[receiver].HandleSumMessage(sender, message)
	}
}

// collectQuorum returns the count of rounds, which are a second apart, until a valid quorum.
func (n *sumNetwork) collectQuorum(t *testing.T) int {
	t.Helper()
	collection := n.messengers[n.epoch.ProducerPeers[0]].CollectSignatures(pool.SignatureQuery{
		Epoch: n.epoch, GetTally: func() *pool.Signatures { return n.tally }, Backoff: pool.Backoff{Initial: time.Second, Max: time.Second},
		BuildRequest: func(route wire.SumRoute) wire.Message { return &wire.ConfirmationRequest{Route: route} },
	})
	for n.quorum == nil && collection.GetRoundCount() < 5 {
		collection.Poll(n.scheduler.Elapsed())
		n.scheduler.RunFor(time.Second)
	}
	if n.quorum == nil {
		t.Fatal("no quorum after 5 rounds")
	}
	signers := n.quorum.Signers.Indexes()
	if err := n.epoch.VerifyCheckerSignature(n.quorum.Signature, protocol.SignerGroup{Message: summedMessage, Checkers: signers}); err != nil || len(signers) < n.epoch.PoolQuorum() {
		t.Fatalf("the quorum has the signers %v, and the error %v", signers, err)
	}
	return collection.GetRoundCount()
}

func TestCollectorGetsOnlySumsDespiteInvalidShares(t *testing.T) {
	n := newSumNetwork(newSumChain(), 1)
	for _, peer := range n.epoch.HostPeers[hostCount-8:] {
		n.signatures[peer] = n.signatures[n.epoch.HostPeers[0]]
	}
	if roundCount := n.collectQuorum(t); roundCount != 1 || len(n.received) != meshHostCount {
		t.Errorf("the quorum took %d rounds and %d messages, expected 1 and one from each of %d mesh hosts", roundCount, len(n.received), meshHostCount)
	}
}

func TestQuorumFormsWhateverMeshHostsDoWithTheirSums(t *testing.T) {
	chain := newSumChain()
	for name, editSum := range map[string]func(*sumNetwork, *wire.PartialSum){
		"drop":    func(_ *sumNetwork, sum *wire.PartialSum) { sum.RoundID++ },
		"corrupt": func(n *sumNetwork, sum *wire.PartialSum) { sum.Signature = n.PoolKeys.Sign(nil, []uint32{0}) },
		"repeat a host": func(n *sumNetwork, sum *wire.PartialSum) {
			sum.Hosts = slices.Repeat(sum.Hosts[:1], hostCount)
			sum.Signature = n.PoolKeys.Sign(summedMessage, sum.Hosts)
		},
		"name no host of the pool": func(_ *sumNetwork, sum *wire.PartialSum) { sum.Hosts = append(sum.Hosts, hostCount) },
	} {
		n := newSumNetwork(chain, 1)
		n.edit = func(_ wire.Peer, message wire.Message) wire.Message {
			if sum, isSum := message.(*wire.PartialSum); isSum {
				editSum(n, sum)
			}
			return message
		}
		if roundCount := n.collectQuorum(t); roundCount != 2 {
			t.Errorf("%s: the quorum took %d rounds, expected 2", name, roundCount)
		}
	}
}

// The first sum is valid, and has one leaf of every other mesh host.
func TestSumWithLeavesOfOtherHostsDisplacesNoSum(t *testing.T) {
	n, isFirst := newSumNetwork(newSumChain(), 1), true
	var route wire.SumRoute
	n.edit = func(_ wire.Peer, message wire.Message) wire.Message {
		if request, isRequest := message.(*wire.SumRequest); isRequest && isFirst {
			isFirst, route = false, request.Route
			sum, uplinks := &wire.PartialSum{RoundID: request.RoundID, Message: summedMessage}, map[wire.Peer]bool{}
			for host := meshHostCount; host < hostCount; host++ {
				if uplink := n.overlay.GetUplinks(n.epoch.HostPeers[host])[route]; !uplinks[uplink] {
					uplinks[uplink], sum.Hosts = true, append(sum.Hosts, uint32(host))
				}
			}
			sum.Signature = n.PoolKeys.Sign(summedMessage, sum.Hosts)
			n.scheduler.After(0, func() { n.deliverMessage(n.epoch.HostPeers[1], n.epoch.ProducerPeers[0], sum) })
		}
		return message
	}
	if roundCount := n.collectQuorum(t); roundCount != 1 {
		t.Errorf("the quorum took %d rounds, expected 1", roundCount)
	}
}
