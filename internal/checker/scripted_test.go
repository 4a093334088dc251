package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// settleTime lets hosts finish their work on a block, pulls included.
const settleTime = 400 * time.Millisecond

// scriptedProducer only relays buckets. The test sends every other message.
type scriptedProducer struct {
	machine
	distributor *relay.Distributor
}

func (p *scriptedProducer) HandleMessage(sender wire.Peer, message wire.Message) {
	p.distributor.HandleMessage(sender, message)
}
func (*scriptedProducer) HandleConnect(wire.Peer)    {}
func (*scriptedProducer) HandleDisconnect(wire.Peer) {}

// scriptedNetwork has real hosts, and producers that hold every key and do what the test says.
type scriptedNetwork struct {
	*network
	producers []*scriptedProducer
	// head is the latest block that finalize announced.
	head *testchain.Block
}

// newScriptedNetwork returns a started network in which number 1 is final.
func newScriptedNetwork(t *testing.T, edit func(*testchain.Options)) *scriptedNetwork {
	t.Parallel()
	n := &scriptedNetwork{network: newNetwork(t, edit)}
	for _, peer := range positions.ListProducers(n.Chain) {
		producer := &scriptedProducer{}
		producer.replaceDisk()
		_, random := n.boot(&producer.machine, peer, n.Chain)
		producer.distributor = relay.NewDistributor(relay.Options{
			Chain: n.Chain, Self: peer, Loop: producer.loop, Network: producer.endpoint, Random: random,
		}, relay.NewDefaultSettings(), nil)
		producer.endpoint.Attach(producer.loop, producer)
		n.producers = append(n.producers, producer)
	}
	n.startHosts(n.hosts...)
	// Readiness needs a final block, and no producer makes one here.
	n.waitUntil(time.Second, "hosts to end recovery", func() bool {
		return !slices.ContainsFunc(n.hosts, func(host *hostMachine) bool { return n.getMetric(host, "recovering") != 0 })
	})
	n.head = n.GenesisBlock
	n.advance(1)
	return n
}

// buildBlock returns a child of head with a transfer in every bucket. Different amounts give different blocks.
func (n *scriptedNetwork) buildBlock(amount uint64, edits testchain.Edits) *testchain.Block {
	var transfers []protocol.Transfer
	for sender := range uint64(n.Chain.GetGenesisEpoch().BucketCount) {
		transfers = append(transfers, n.NewTransfer(sender, sender+1, amount, n.head.Header.Number))
	}
	return n.BuildEditedBlock(n.head, edits, slices.Concat(n.Chain.MergeLists(n.head.Lists), transfers)...)
}

func (n *scriptedNetwork) buildValidBlock() *testchain.Block {
	return n.buildBlock(1, testchain.Edits{})
}

// buildInvalidBlock returns a child of head whose last bucket mints money.
func (n *scriptedNetwork) buildInvalidBlock() *testchain.Block {
	return n.buildBlock(1, testchain.Edits{Accounts: func(bucket int, accounts testchain.Accounts) {
		if key := testchain.GetAddress(0).TrieKey(); bucket == int(n.Chain.GetGenesisEpoch().BucketCount)-1 {
			account := accounts[key]
			account.Balance++
			accounts[key] = account
		}
	}})
}

// send sends from a producer to hosts, or to every host if there are none.
func (n *scriptedNetwork) send(producer int, message wire.Message, hosts ...*hostMachine) {
	if len(hosts) == 0 {
		hosts = n.hosts
	}
	for _, host := range hosts {
		n.producers[producer].endpoint.Send(message, host.peer)
	}
}

// request has every producer send message and relay the block's buckets.
func (n *scriptedNetwork) request(block *testchain.Block, message *wire.SealedBlock, hosts ...*hostMachine) {
	for index, producer := range n.producers {
		n.send(index, message, hosts...)
		producer.distributor.Prepare(&block.Header, &block.Context.Parent, block.Buckets)
		producer.distributor.Distribute(block.Header.Hash(), n.Chain.GetGenesisEpoch().NewCommittees(block.Sealed.Seed()))
	}
	n.scheduler.RunFor(settleTime)
}

// announce asks for votes over the block's list set.
func (n *scriptedNetwork) announce(block *testchain.Block, hosts ...*hostMachine) {
	n.request(block, &wire.SealedBlock{Sealed: *block.Sealed, Named: block.Context.Named, ListSet: block.Certificate.ListSet}, hosts...)
}

func (n *scriptedNetwork) finalize(block *testchain.Block) {
	n.head = block
	n.send(0, &wire.Final{Certificate: *block.Certificate})
	n.scheduler.RunFor(20 * time.Millisecond)
}

// advance announces and finalizes count valid blocks, and returns the last.
func (n *scriptedNetwork) advance(count int) *testchain.Block {
	for range count {
		block := n.buildValidBlock()
		n.announce(block)
		n.finalize(block)
	}
	return n.head
}

// listVotes returns the distinct votes on block that host sent to producer 0, and verifies them.
func (n *scriptedNetwork) listVotes(host *hostMachine, block *testchain.Block) []protocol.Vote {
	n.t.Helper()
	var votes []protocol.Vote
	for _, message := range listSent[wire.Vote](n.network, host, 0) {
		isRepeat := slices.ContainsFunc(votes, func(vote protocol.Vote) bool { return vote.Signature == message.Vote.Signature })
		if message.Vote.HeaderHash == block.Header.Hash() && !isRepeat {
			n.check(n.Chain.GetGenesisEpoch().VerifyVote(block.Sealed, &message.Vote))
			votes = append(votes, message.Vote)
		}
	}
	return votes
}

func (n *scriptedNetwork) checkVoteCount(block *testchain.Block, expected int, hosts ...*hostMachine) {
	n.t.Helper()
	for _, host := range hosts {
		if votes := n.listVotes(host, block); len(votes) != expected {
			status := host.GetStatus()
			n.t.Fatalf("%s sent %d votes at height %d, expected %d; status %q", status.Name, len(votes), block.Header.Height, expected, status.Detail)
		}
	}
}
