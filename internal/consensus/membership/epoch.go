package membership

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Epoch is a protocol.Epoch with the handles of its members. It is immutable.
// Its methods accept any handle, also one that is no member of this epoch.
type Epoch struct {
	*protocol.Epoch
	// ProducerPeers is parallel to Producers, and HostPeers to Hosts. The caller must not modify them.
	ProducerPeers, HostPeers []wire.Peer

	// Base is the first of the consecutive epochs with this one's members and configuration, which may be this one.
	// State that depends only on those, such as a tally by host index, stays valid while Base stays.
	Base *Epoch
	// PoolNumber is the first number of the consecutive epochs with this pool, and 0 for the genesis pool. Unlike Base, it
	// is the same on every node, so it names the pool in a message that has host indexes and no block.
	PoolNumber uint64

	// peers holds ProducerPeers and then HostPeers. positions is its inverse, with -1 for other handles.
	peers     []wire.Peer
	positions []int32
}

// newEpoch returns an epoch with its own Base. previous is nil for the genesis.
func newEpoch(epoch *protocol.Epoch, previous *Epoch, peers []wire.Peer) *Epoch {
	peers, producerCount := slices.Clip(peers), len(epoch.Producers)
	e := &Epoch{Epoch: epoch, ProducerPeers: peers[:producerCount:producerCount], HostPeers: peers[producerCount:], PoolNumber: epoch.FirstNumber, peers: peers}
	if e.Base = e; hasPreviousPool(epoch) {
		e.PoolNumber = previous.PoolNumber
	}
	if previous != nil && slices.Equal(peers, previous.peers) {
		e.positions = previous.positions
		return e
	}
	for position, peer := range peers {
		for len(e.positions) <= int(peer) {
			e.positions = append(e.positions, -1)
		}
		if e.positions[peer] >= 0 {
			panic(fmt.Sprintf("members %d and %d of epoch %d have the same node key", e.positions[peer], position, epoch.Index))
		}
		e.positions[peer] = int32(position)
	}
	return e
}

func hasPreviousPool(epoch *protocol.Epoch) bool {
	return epoch.Record != nil && len(epoch.Record.Removed)+len(epoch.Record.Added) == 0
}

// hasPreviousMembers reports whether epoch has the pool, the producers and the parameters of the one before it.
// Epoch 1 repeats those of the genesis.
func hasPreviousMembers(epoch *protocol.Epoch) bool {
	return hasPreviousPool(epoch) && (epoch.Record.Configuration == nil || epoch.Index == 1)
}

// newSuccessor returns the next epoch, which has the members of e.
func (e *Epoch) newSuccessor(next *protocol.Epoch) *Epoch {
	successor := *e
	successor.Epoch = next
	return &successor
}

// ListPeers returns the producers and then the hosts, so a member's index in it is its position.
// The caller must not modify the result.
func (e *Epoch) ListPeers() []wire.Peer { return e.peers }

// GetPosition returns the index of peer in ListPeers, or -1. Unlike a handle, it is the same in every process.
func (e *Epoch) GetPosition(peer wire.Peer) int {
	if uint(peer) >= uint(len(e.positions)) {
		return -1
	}
	return int(e.positions[peer])
}

// GetProducerIndex returns the index of peer in Producers, or -1.
func (e *Epoch) GetProducerIndex(peer wire.Peer) int {
	if position := e.GetPosition(peer); position < len(e.ProducerPeers) {
		return position
	}
	return -1
}

// GetHostIndex returns the index of peer in Hosts, or -1.
func (e *Epoch) GetHostIndex(peer wire.Peer) int {
	return max(e.GetPosition(peer)-len(e.ProducerPeers), -1)
}

// IsProducer reports whether peer is one of Producers.
func (e *Epoch) IsProducer(peer wire.Peer) bool { return e.GetProducerIndex(peer) >= 0 }

// IsHost reports whether peer is one of Hosts.
func (e *Epoch) IsHost(peer wire.Peer) bool { return e.GetHostIndex(peer) >= 0 }

// GetStake returns the count of the checkers that peer runs, which is 0 unless it is a host.
func (e *Epoch) GetStake(peer wire.Peer) int {
	if host := e.GetHostIndex(peer); host >= 0 {
		return int(e.Hosts[host].CheckerCount)
	}
	return 0
}

// SumStake returns the stake of the hosts for which isIncluded holds.
func (e *Epoch) SumStake(isIncluded func(wire.Peer) bool) (stake int) {
	for host, peer := range e.HostPeers {
		if isIncluded(peer) {
			stake += int(e.Hosts[host].CheckerCount)
		}
	}
	return stake
}

// FindCheckerPeer returns the host that runs checker, which must be below CheckerCount.
func (e *Epoch) FindCheckerPeer(checker uint32) wire.Peer { return e.HostPeers[e.FindHost(checker)] }

// ListCheckers returns the ascending pool indexes that peer runs, which are none unless it is a host.
func (e *Epoch) ListCheckers(peer wire.Peer) []uint32 {
	if host := e.GetHostIndex(peer); host >= 0 {
		return e.AppendCheckers(nil, host)
	}
	return nil
}

// MapIndexes returns the result of getPreviousIndex, such as an earlier epoch's GetHostIndex, for each of peers.
func MapIndexes(peers []wire.Peer, getPreviousIndex func(wire.Peer) int) []int {
	indexes := make([]int, len(peers))
	for index, peer := range peers {
		indexes[index] = getPreviousIndex(peer)
	}
	return indexes
}

// Reindex returns the element of values for each result of MapIndexes, and initial for a new member.
func Reindex[T any](values []T, previousIndexes []int, initial T) []T {
	result := slices.Repeat([]T{initial}, len(previousIndexes))
	for index, previous := range previousIndexes {
		if previous >= 0 {
			result[index] = values[previous]
		}
	}
	return result
}
