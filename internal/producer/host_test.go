package producer_test

import (
	"math/rand/v2"

	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

func (n *network) createHostRecord(index int) {
	n.check(signer.CreateRecord(n.nodes[index].fileSystem, n.Chain.ID, n.NodeKeys[index].PublicKey()))
}

func (n *network) startHost(index int, endpoint *wiretest.Endpoint, random *rand.Rand) {
	machine, hostIndex := n.nodes[index], positions.GetHostIndex(n.Chain, wire.Peer(index))
	var err error
	machine.host, err = checker.New(checker.Options{
		Chain: n.Chain, Index: hostIndex, NodeKey: n.NodeKeys[index], Keys: n.HostKeys[hostIndex], Loop: machine.loop, Network: endpoint,
		FileSystem: machine.fileSystem, Database: machine.database, Records: machine.records, Logger: n.newLogger(index),
		Random: random, OnFatal: func(err error) { n.t.Errorf("host %d failed: %v", hostIndex, err) }, Settings: checker.NewDefaultSettings(),
	})
	n.check(err)
	machine.loop.Post(machine.host.Start)
	endpoint.Attach(machine.loop, machine.host)
}
