package checker_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

type producerMachine struct {
	machine
	*producer.Producer
}

// fullNetwork has real hosts and real producers.
type fullNetwork struct {
	*network
	producers []*producerMachine
	policy    proposal.Policy
}

// newFullNetwork returns a started network in which number 1 is final. policy and edit may be nil.
func newFullNetwork(t *testing.T, policy proposal.Policy, edit func(*testchain.Options)) *fullNetwork {
	t.Parallel()
	return startFullNetwork(t, policy, edit)
}

func startFullNetwork(t *testing.T, policy proposal.Policy, edit func(*testchain.Options)) *fullNetwork {
	return startNodes(newNetwork(t, edit), policy)
}

func startNodes(hosts *network, policy proposal.Policy) *fullNetwork {
	n := &fullNetwork{network: hosts, policy: policy}
	for range n.Chain.GetGenesisEpoch().Producers {
		node := &producerMachine{}
		node.replaceDisk()
		n.check(agreement.CreateLog(node.fileSystem))
		n.producers = append(n.producers, node)
	}
	n.startHosts(n.hosts...)
	n.startProducers()
	n.waitForBlocks(1, 3*time.Second)
	n.waitUntil(time.Second, "hosts to learn number 1", func() bool { return n.hosts[0].GetStatus().FinalNumber > 0 })
	return n
}

func (n *fullNetwork) startProducers() {
	for index, node := range n.producers {
		logger, random := n.boot(&node.machine, wire.Peer(index), n.Chain)
		var err error
		node.Producer, err = producer.New(producer.Options{
			Chain: n.Chain, Index: index, NodeKey: n.NodeKeys[index], SealKey: n.SealKeys[index], Loop: node.loop, Network: node.network, Overlay: n.overlay,
			FileSystem: node.fileSystem, Database: node.database, Records: node.records, Logger: logger, Random: random,
			LoadGenesisState: func() (*state.State, error) { return state.Build(0, n.GenesisBlock.Accounts.ListLeaves()) },
			OnFatal:          func(err error) { n.t.Errorf("producer %d failed: %v", index, err) },
			Settings:         producer.NewDefaultSettings(), Policy: n.policy,
		})
		n.check(err)
		node.loop.Post(node.Start)
		node.attachHandler(node.Producer)
	}
}

// getFinalNumber returns the highest number that a producer has committed.
func (n *fullNetwork) getFinalNumber() (number uint64) {
	for _, node := range n.producers {
		number = max(number, node.records.GetLatestCertificate().Header.Number)
	}
	return number
}

func (n *fullNetwork) waitForBlocks(count uint64, timeout time.Duration) {
	n.t.Helper()
	number := n.getFinalNumber() + count
	n.waitUntil(timeout, "new final blocks", func() bool { return n.getFinalNumber() >= number })
}

// censorPolicy includes a transfer only when a list forces it to.
type censorPolicy struct {
	proposal.HonestPolicy
	isRushing, ignoresLists bool
}

func (p *censorPolicy) GetBlockInterval(epoch *protocol.Epoch) time.Duration {
	if p.isRushing {
		return 0
	}
	return epoch.BlockInterval()
}

func (p *censorPolicy) IsListHonored(*protocol.ListProposal) bool { return !p.ignoresLists }

func (*censorPolicy) SelectTransfers(_ uint64, _ *protocol.Header, listed, _ []*mempool.Entry) []*mempool.Entry {
	return listed
}
