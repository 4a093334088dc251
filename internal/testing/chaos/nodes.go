package chaos

import (
	"path/filepath"
	"sync"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// nodeSet lists a run's nodes, reads their metrics and injects their faults.
type nodeSet struct {
	Chain *protocol.Chain
	// Network is nil for a remote network. Its indexes are wire.Peer values.
	Network *devnet.Network

	scenario  *Scenario
	directory string
	// endpoints is indexed by peer. It has nil for a remote node whose URL was not given.
	endpoints []*client.Endpoint
	// gatewayURLs holds the last elements of Settings.Endpoints. In Network, the gateways follow the peers.
	gatewayURLs []string
	// controlURLs is indexed by peer, and nil for a remote network.
	controlURLs []string
	// mayExit has a wire.Peer key for each argument of AllowExit.
	mayExit sync.Map
}

// GetEndpoint returns the API of a peer that one of the List methods returned.
func (n *nodeSet) GetEndpoint(peer wire.Peer) *client.Endpoint { return n.endpoints[peer] }

// GetName returns the node's name.
func (n *nodeSet) GetName(peer wire.Peer) string { return config.ListNodeNames(n.Chain)[peer] }

// IsHonest reports whether Scenario.AssignBehaviors gives the node no behavior.
func (n *nodeSet) IsHonest(peer wire.Peer) bool {
	return len(n.scenario.listBehaviors(n.Chain, peer, 0)) == 0
}

func (n *nodeSet) isLeaf(peer wire.Peer) bool {
	return positions.GetHostIndex(n.Chain, peer) >= byzantine.CountMeshHosts(n.Chain)
}

// ListNodes returns the nodes with a known endpoint for which isIncluded returns true.
func (n *nodeSet) ListNodes(isIncluded func(wire.Peer) bool) (peers []wire.Peer) {
	for index, endpoint := range n.endpoints {
		if endpoint != nil && isIncluded(wire.Peer(index)) {
			peers = append(peers, wire.Peer(index))
		}
	}
	return peers
}

func (n *nodeSet) listAllNodes() []wire.Peer {
	return n.ListNodes(func(wire.Peer) bool { return true })
}

// ListProducers is ListNodes for the producers.
func (n *nodeSet) ListProducers() []wire.Peer {
	return n.ListNodes(func(peer wire.Peer) bool { return positions.IsProducer(n.Chain, peer) })
}

// ListHonestHosts is ListNodes for the honest hosts.
func (n *nodeSet) ListHonestHosts() []wire.Peer {
	return n.ListNodes(func(peer wire.Peer) bool { return !positions.IsProducer(n.Chain, peer) && n.IsHonest(peer) })
}

// ListDishonestNodes is ListNodes for the nodes that have a behavior.
func (n *nodeSet) ListDishonestNodes() []wire.Peer {
	return n.ListNodes(func(peer wire.Peer) bool { return !n.IsHonest(peer) })
}

// AllowExit lets the nodes be down at the end of the scenario. Any other node that is down then fails the run.
func (n *nodeSet) AllowExit(peers ...wire.Peer) {
	for _, peer := range peers {
		n.mayExit.Store(peer, true)
	}
}

func (n *nodeSet) getNode(index int) devnet.Node { return n.Network.GetManifest().Nodes[index] }

// getGateway returns a gateway's index in Network.
func (n *nodeSet) getGateway(index int) wire.Peer { return wire.Peer(len(n.endpoints) + index) }

func (n *nodeSet) getConfigPath(peer wire.Peer) string {
	return filepath.Join(n.directory, n.getNode(int(peer)).Name, config.FileName)
}
