package pool_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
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

// newPinnedHost returns the messenger of the pinned host of a pool of poolSize hosts. It cannot send.
func newPinnedHost(poolSize int, loop eventloop.Loop) (*pool.Messenger, *membership.Epoch) {
	hosts := make([]protocol.Host, poolSize)
	for index := range hosts {
		hosts[index].CheckerCount = 1
		binary.BigEndian.PutUint32(hosts[index].NodeKey[:], uint32(index+1))
	}
	directory := membership.NewChainDirectory(protocol.NewChain(protocol.Spec{Parameters: protocol.NewDefaultParameters(), Producers: make([]protocol.Producer, 1)}, hosts, nil))
	epoch := directory.GetGenesisEpoch()
	overlay := directory.NewOverlay(func(peer wire.Peer) bool { return epoch.GetHostIndex(peer) < meshHostCount }, epoch.HostPeers[:1])
	pinned := pool.NewMessenger(epoch.HostPeers[0], sumLinks{}, loop)
	pinned.SetTopology(pool.Topology{Directory: directory, Overlay: overlay})
	return pinned, epoch
}

// Any host may be a collector, so its requests must cost a pinned host no work or memory for each of its leaves.
func TestSumRequestWithoutSharesAllocatesLittleInALargePool(t *testing.T) {
	const largeHostCount, collectorCount, maxRequestSize = 20_000, 200, 2 << 10
	pinned, epoch := newPinnedHost(largeHostCount, looptest.NewScheduler(1).NewLoop())
	request := &wire.SumRequest{Route: membership.UplinkCount - 1}
	pinned.HandleSumMessage(epoch.ProducerPeers[0], request)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, collector := range epoch.HostPeers[largeHostCount-collectorCount:] {
		pinned.HandleSumMessage(collector, request)
	}
	runtime.ReadMemStats(&after)
	if size := (after.TotalAlloc - before.TotalAlloc) / collectorCount; size > maxRequestSize {
		t.Errorf("a request allocates %d bytes, expected at most %d", size, maxRequestSize)
	}
}

// countingLoop counts the jobs of its node, and runs none.
type countingLoop struct {
	eventloop.Loop
	jobCount *int
}

func (l countingLoop) Go(func() func()) { *l.jobCount++ }

// No share is blamed on its leaf, and only the rounds of each collector are limited.
func TestKnownBugColludingLeavesMultiplyTheVerificationsOfTheirSummingHost(t *testing.T) {
	const colluderCount, roundCount, maxJobCount = 9, 32, 9 * 32
	n, jobCount := newSumNetwork(newSumChain(), 1), 0
	directory, pinnedPeer := membership.NewChainDirectory(n.Chain), n.epoch.HostPeers[0]
	pinned := pool.NewMessenger(pinnedPeer, sumLinks{n, pinnedPeer}, countingLoop{n.scheduler.NewLoop(), &jobCount})
	pinned.SetTopology(pool.Topology{Directory: directory, Overlay: n.overlay})
	colluders := n.epoch.HostPeers[hostCount-colluderCount:]
	for _, collector := range colluders {
		for round := range byte(roundCount) {
			subject, key := protocol.Hash{round}, directory.GetMember(collector).Key
			pinned.HandleSumMessage(collector, &wire.SumRequest{Subject: subject, Route: membership.UplinkCount - 1})
			for index, leaf := range colluders {
				pinned.HandleSumMessage(leaf, &wire.Share{Topic: sha256.Sum256(slices.Concat(key[:], subject[:])), Message: []byte{byte(index)}})
			}
		}
	}
	var violation error
	if n.scheduler.RunFor(time.Second); jobCount > maxJobCount {
		violation = fmt.Errorf("%d leaves cause %d verifications, expected at most %d", colluderCount, jobCount, maxJobCount)
	}
	knownbug.ExpectFailure(t, violation)
}
