// Package positions names nodes by their genesis position, producers first. Tests and fault injectors use positions as
// peers, which suits a membership.NewChainDirectory. Product code asks the directory or an epoch.
package positions

import (
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

func countProducers(chain *protocol.Chain) int { return len(chain.GetGenesisEpoch().Producers) }

// GetHostPeer returns the position of the host with the given index.
func GetHostPeer(chain *protocol.Chain, host int) wire.Peer {
	return wire.Peer(countProducers(chain) + host)
}

// IsProducer reports whether peer is a producer, in which case int(peer) is its producer index.
func IsProducer(chain *protocol.Chain, peer wire.Peer) bool { return int(peer) < countProducers(chain) }

// GetHostIndex returns the host index of a peer that is not a producer.
func GetHostIndex(chain *protocol.Chain, peer wire.Peer) int {
	return int(peer) - countProducers(chain)
}

// ListProducers returns the position of every producer.
func ListProducers(chain *protocol.Chain) []wire.Peer { return listPeers(0, countProducers(chain)) }

// ListHosts returns the position of every host.
func ListHosts(chain *protocol.Chain) []wire.Peer {
	return listPeers(countProducers(chain), len(chain.GetGenesisEpoch().Hosts))
}

func listPeers(first, count int) []wire.Peer {
	peers := make([]wire.Peer, count)
	for index := range peers {
		peers[index] = wire.Peer(first + index)
	}
	return peers
}
