package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// createFounderConfigs returns the configuration of each founder. Only the last one is a leaf.
func createFounderConfigs(t *testing.T, network *testchain.Network) []Config {
	configs, addresses := createConfigs(t, len(network.NodeKeys)), map[protocol.PublicKey]string{}
	leaf := wire.Peer(len(configs) - 1)
	for index := range configs {
		config := &configs[index]
		config.Key, config.Directory, config.Addresses = network.NodeKeys[index], membership.NewChainDirectory(network.Chain), nil
		config.Overlay = config.Directory.NewOverlay(func(peer wire.Peer) bool { return peer != leaf }, nil)
		addresses[config.Key.PublicKey()] = config.Listener.Addr().String()
	}
	delete(addresses, configs[leaf].Key.PublicKey())
	configs[leaf].Addresses, configs[leaf].Listener = addresses, nil
	return configs
}

func TestLeafWithoutAnUplinkConnectsToAnotherNodeUntilOneReturns(t *testing.T) {
	t.Parallel()
	options := testchain.NewOptions()
	options.EpochDuration = 16 * time.Second
	configs := createFounderConfigs(t, testchain.New(options))
	leaf := startNode(t, configs[len(configs)-1])
	uplinks, spare := leaf.topology.Load().dialedPeers, wire.Peer(0)
	for slices.Contains(uplinks, spare) {
		spare++
	}
	expectConnection(t, leaf, startNode(t, configs[spare]))
	startNode(t, configs[uplinks[0]])
	for isUplinkConnected, isSpareClosed := false, false; !isUplinkConnected || !isSpareClosed; {
		event := receive(t, leaf.events)
		isUplinkConnected = isUplinkConnected || event.kind == "connect" && event.peer == uplinks[0]
		isSpareClosed = isSpareClosed || event.kind == "disconnect" && event.peer == spare
	}
}

func TestOutdatedLeafWithOneUplinkAlsoConnectsToAnotherNode(t *testing.T) {
	t.Parallel()
	options := testchain.NewOptions()
	options.EpochDuration = 16 * time.Second
	configs := createFounderConfigs(t, testchain.New(options))
	configs[len(configs)-1].IsEpochOutdated = func() bool { return true }
	leaf := startNode(t, configs[len(configs)-1])
	uplinks, spare := leaf.topology.Load().dialedPeers, wire.Peer(0)
	for slices.Contains(uplinks, spare) {
		spare++
	}
	expectConnection(t, leaf, startNode(t, configs[uplinks[0]]))
	expectConnection(t, leaf, startNode(t, configs[spare]))
}

func TestHostLearnsThatPeersRefuseItsKeyUntilOneAccepts(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 3)
	configs[0].Directory = createDirectory(2, 0)
	configs[0].Addresses, configs[1].Addresses = nil, nil
	startNode(t, configs[0])
	host := startNode(t, configs[2])
	for deadline := time.Now().Add(testTimeout); !host.IsRefused(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("IsRefused is false after %v", testTimeout)
		}
	}
	if expectConnection(t, host, startNode(t, configs[1])); host.IsRefused() {
		t.Fatal("IsRefused is true with a connection")
	}
}
