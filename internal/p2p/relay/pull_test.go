package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// leafLinks connects the producers below connectedCount, and records the recipients of each message.
type leafLinks struct {
	connectedCount wire.Peer
	recipients     []wire.Peer
}

func (l *leafLinks) IsConnected(peer wire.Peer) bool { return peer < l.connectedCount }

func (l *leafLinks) Send(_ wire.Message, peers ...wire.Peer) {
	l.recipients = append(l.recipients, peers...)
}

func TestLeafPullsFromOtherProducersOnlyOnceItsOwnHaveFailed(t *testing.T) {
	for connectedCount, expectedDirectCount := range map[wire.Peer]int{0: 0, membership.ProducerUplinkCount: 4} {
		cluster, links := newCluster(t, newClusterOptions()), &leafLinks{connectedCount: connectedCount}
		chain := cluster.chain
		leaf := NewReceiver(Options{
			Chain: chain, Self: positions.GetHostPeer(chain, 0), Loop: cluster.scheduler.NewLoop(), Network: links, Random: cluster.scheduler.Random(),
			Overlay: membership.NewChainDirectory(chain).NewOverlay(func(peer wire.Peer) bool { return positions.IsProducer(chain, peer) }, nil),
		})
		cluster.createBlock()
		leaf.Fetch(&cluster.header, cluster.committees, 0, func(wire.Peer) bool { return true }, func(*protocol.BucketData) {})
		cluster.scheduler.RunFor(10 * time.Second)
		firstRouted := slices.IndexFunc(links.recipients, func(peer wire.Peer) bool { return !links.IsConnected(peer) })
		if firstRouted < expectedDirectCount {
			t.Errorf("%d connected producers: pulls went to %v, expected %d direct ones and then routed ones", connectedCount, links.recipients, expectedDirectCount)
		}
	}
}
