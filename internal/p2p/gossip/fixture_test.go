package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var keys = testchain.New(testchain.NewOptions())

// countingScheme counts seal verifications, and caches them so that a thousand nodes run quickly.
type countingScheme struct {
	protocol.Scheme
	results   map[string]bool
	sealCount int
}

func (s *countingScheme) VerifySeal(message []byte, seal protocol.Signature) bool {
	s.sealCount++
	key := string(message) + string(seal[:])
	if _, exists := s.results[key]; !exists {
		s.results[key] = s.Scheme.VerifySeal(message, seal)
	}
	return s.results[key]
}

type testNode struct {
	*Gossip
	loop                      *looptest.Loop
	endpoint                  *wiretest.Endpoint
	database                  *storage.MemoryDatabase
	fraudCount, evidenceCount int
	fatalErr                  error
}

func (n *testNode) HandleMessage(sender wire.Peer, message wire.Message) {
	n.Gossip.HandleMessage(sender, message)
}

func (n *testNode) HandleDisconnect(wire.Peer) {}

type cluster struct {
	t         testing.TB
	scheduler *looptest.Scheduler
	network   *wiretest.Network
	chain     *protocol.Chain
	scheme    *countingScheme
	nodes     []*testNode
}

// newCluster starts at least 10 nodes. The hosts beyond those of keys have no checker.
func newCluster(t testing.TB, seed uint64, nodeCount int) *cluster {
	c := &cluster{t: t, scheduler: looptest.NewScheduler(seed), nodes: make([]*testNode, nodeCount)}
	c.scheme = &countingScheme{Scheme: keys.Chain.GetGenesisEpoch().Scheme, results: map[string]bool{}}
	hosts := make([]protocol.Host, nodeCount-len(keys.Chain.GetGenesisEpoch().Producers))
	for index := range hosts {
		hosts[index].NodeKey = protocol.PublicKey{byte(index), byte(index >> 8)}
	}
	copy(hosts, keys.Chain.GetGenesisEpoch().Hosts)
	c.chain, c.network = protocol.NewChain(keys.Chain.Spec, hosts, c.scheme), wiretest.NewNetwork(c.scheduler, nodeCount)
	c.network.UseCodec = nodeCount < 100
	for peer := range wire.Peer(nodeCount) {
		c.startNode(peer, storage.NewMemoryDatabase())
	}
	c.scheduler.RunFor(time.Second)
	return c
}

func (c *cluster) startNode(peer wire.Peer, database *storage.MemoryDatabase) *testNode {
	return c.startNodeWithRetention(peer, database, records.NewDefaultRetention())
}

func (c *cluster) startNodeWithRetention(peer wire.Peer, database *storage.MemoryDatabase, retention records.Retention) *testNode {
	store, err := records.Open(database, c.chain, retention)
	if err != nil {
		c.t.Fatal(err)
	}
	node := &testNode{loop: c.scheduler.NewLoop(), endpoint: c.network.NewEndpoint(peer), database: database}
	node.Gossip = New(Options{
		Chain: c.chain, Self: peer, Loop: node.loop, Network: node.endpoint, Records: store, Random: rand.New(rand.NewPCG(c.scheduler.Random().Uint64(), 0)),
		OnFraud:    func(*protocol.FraudProof) { node.fraudCount++ },
		OnEvidence: func(*protocol.Evidence) { node.evidenceCount++ },
		OnFatal:    func(err error) { node.fatalErr = err },
	})
	node.endpoint.Attach(node.loop, node)
	c.nodes[peer] = node
	return node
}

// cutPower stops a node and drops its unsynced writes.
func (c *cluster) cutPower(peer wire.Peer) {
	c.nodes[peer].loop.Stop()
	c.network.Detach(peer)
	c.nodes[peer].database.Crash(0)
}

func countRecords(node *testNode, kinds ...wire.RecordKind) int {
	return len(node.options.Records.ListRecords(0, 1<<20, kinds...))
}

func (c *cluster) requireRecordCount(expected int, kinds ...wire.RecordKind) {
	c.t.Helper()
	for peer, node := range c.nodes {
		if count := countRecords(node, kinds...); count != expected {
			c.t.Fatalf("node %d has %d records of the kinds %v, expected %d", peer, count, kinds, expected)
		}
	}
}

// buildInvalidBlock returns a block at height whose payloads are size unparsable bytes.
func buildInvalidBlock(height uint64, size int) *testchain.Block {
	return keys.BuildEditedBlock(keys.GenesisBlock, testchain.Edits{
		PayloadBytes: func(int, []byte) []byte { return make([]byte, size) },
		Header:       func(header *protocol.Header) { header.Height = height },
	})
}

func buildConflictingHeaders() (first, second *protocol.SealedHeader) {
	return keys.BuildBlock(keys.GenesisBlock).Sealed, keys.BuildBlock(keys.GenesisBlock, keys.NewTransfer(0, 1, 1, 0)).Sealed
}
