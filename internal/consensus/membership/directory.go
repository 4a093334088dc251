// Package membership identifies nodes. Between processes a node is named by its node key. Within a process it is
// named by a wire.Peer, a dense handle that indexes slices and stays the same in every epoch.
package membership

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Role is a node's function in the network.
type Role uint8

// The roles.
const (
	RoleProducer Role = iota + 1
	RoleHost
)

// Member is a node.
type Member struct {
	Key  protocol.PublicKey
	Role Role
	// Name identifies the node in logs and in the address book file.
	Name string
}

// ListGenesisMembers returns the producers and then the hosts of chain.
func ListGenesisMembers(chain *protocol.Chain) []Member {
	genesis := chain.GetGenesisEpoch()
	return listMembers(genesis.Producers, genesis.Hosts)
}

func listMembers(producers []protocol.Producer, hosts []protocol.Host) []Member {
	members := make([]Member, 0, len(producers)+len(hosts))
	for _, producer := range producers {
		members = append(members, Member{Key: producer.NodeKey, Role: RoleProducer, Name: producer.Name})
	}
	for _, host := range hosts {
		members = append(members, Member{Key: host.NodeKey, Role: RoleHost, Name: host.Name})
	}
	return members
}

// Directory maps node keys to handles and roles, and block numbers to epochs. It is safe for concurrent use.
// Its members are fixed, and it gains the epochs of a live chain.
// Nothing but the directory may derive a role or an index from a handle.
type Directory struct {
	members []Member
	peers   map[protocol.PublicKey]wire.Peer
	chain   *protocol.Chain
	// epochs is indexed by protocol.Epoch.Index, and may lag behind chain. extendMutex serializes its writers.
	epochs      atomic.Pointer[[]*Epoch]
	extendMutex sync.Mutex
	// producers and hosts hold the members of all epochs, in order of their first appearance.
	producers, hosts []wire.Peer
}

// NewDirectory gives each member its index as its handle. It fails if two members have the same key.
// The directory has no epoch until Bind.
func NewDirectory(members []Member) (*Directory, error) {
	directory := &Directory{members: members, peers: make(map[protocol.PublicKey]wire.Peer, len(members))}
	for index, member := range members {
		if other, exists := directory.peers[member.Key]; exists {
			return nil, fmt.Errorf("nodes %q and %q have the same node key", members[other].Name, member.Name)
		}
		directory.peers[member.Key] = wire.Peer(index)
	}
	return directory, nil
}

// NewChainDirectory returns the directory of chain's members. The genesis members have their positions as handles.
func NewChainDirectory(chain *protocol.Chain) *Directory { return (&Directory{}).Bind(chain) }

// Bind returns a directory with the epochs of chain, in which every node key of d keeps its handle and other keys
// get the next handles. A nil d has no keys. It panics if an epoch repeats a node key.
func (d *Directory) Bind(chain *protocol.Chain) *Directory {
	bound := &Directory{chain: chain, peers: map[protocol.PublicKey]wire.Peer{}}
	if d != nil {
		if d.chain == chain {
			return d
		}
		bound.members = slices.Clone(d.members)
		maps.Copy(bound.peers, d.peers)
	}
	var epochs []*Epoch
	for _, epoch := range chain.ListEpochs() {
		if hasPreviousMembers(epoch) {
			epochs = append(epochs, epochs[len(epochs)-1].newSuccessor(epoch))
		} else {
			epochs = append(epochs, bound.bindEpoch(epoch))
		}
	}
	bound.epochs.Store(&epochs)
	isListed := make([]bool, len(bound.members))
	for _, epoch := range epochs {
		if epoch.Base != epoch {
			continue
		}
		for _, peer := range epoch.peers {
			if isListed[peer] {
				continue
			}
			if isListed[peer] = true; bound.IsProducer(peer) {
				bound.producers = append(bound.producers, peer)
			} else {
				bound.hosts = append(bound.hosts, peer)
			}
		}
	}
	return bound
}

func (d *Directory) bindEpoch(epoch *protocol.Epoch) *Epoch {
	var peers []wire.Peer
	for _, member := range listMembers(epoch.Producers, epoch.Hosts) {
		peer, exists := d.peers[member.Key]
		if !exists {
			peer = wire.Peer(len(d.members))
			d.peers[member.Key], d.members = peer, append(d.members, member)
		}
		d.members[peer], peers = member, append(peers, peer)
	}
	return newEpoch(epoch, peers, len(d.members))
}

// hasPreviousMembers reports whether epoch has the pool, the producers and the parameters of the one before it.
// Epoch 1 repeats those of the genesis.
func hasPreviousMembers(epoch *protocol.Epoch) bool {
	record := epoch.Record
	return record != nil && len(record.Removed)+len(record.Added) == 0 && (record.Configuration == nil || record.Index == 1)
}

// resolveEpoch returns an epoch of the chain with its handles. An epoch that the chain has gained since Bind must have
// the members of the previous one, which package epochs checks before it adds one.
func (d *Directory) resolveEpoch(epoch *protocol.Epoch) *Epoch {
	if epochs := *d.epochs.Load(); epoch.Index < uint64(len(epochs)) {
		return epochs[epoch.Index]
	}
	d.extendMutex.Lock()
	defer d.extendMutex.Unlock()
	epochs := *d.epochs.Load()
	for _, added := range d.chain.ListEpochs()[len(epochs):] {
		if !hasPreviousMembers(added) {
			panic(fmt.Sprintf("epoch %d changes the members of a running node", added.Index))
		}
		epochs = append(epochs, epochs[len(epochs)-1].newSuccessor(added))
	}
	d.epochs.Store(&epochs)
	return epochs[epoch.Index]
}

// CountMembers returns the upper bound of the handles.
func (d *Directory) CountMembers() int { return len(d.members) }

// FindPeer returns the handle of the node with key.
func (d *Directory) FindPeer(key protocol.PublicKey) (peer wire.Peer, exists bool) {
	peer, exists = d.peers[key]
	return peer, exists
}

// GetMember returns the node with the handle peer, as the last epoch that has it describes it.
func (d *Directory) GetMember(peer wire.Peer) Member { return d.members[peer] }

// IsProducer reports whether peer has RoleProducer. It suits budgets and routing; what a signature or an answer
// counts for is a question for an Epoch. peer may be a handle outside the directory, such as a gateway's.
func (d *Directory) IsProducer(peer wire.Peer) bool {
	return uint(peer) < uint(len(d.members)) && d.members[peer].Role == RoleProducer
}

// ListProducers returns the producers of all epochs. The caller must not modify the result.
func (d *Directory) ListProducers() []wire.Peer { return slices.Clip(d.producers) }

// ListHosts returns the hosts of all epochs. The caller must not modify the result.
func (d *Directory) ListHosts() []wire.Peer { return slices.Clip(d.hosts) }

// GetEpoch returns the epoch of the block with number.
func (d *Directory) GetEpoch(number uint64) *Epoch { return d.resolveEpoch(d.chain.GetEpoch(number)) }

// GetChildEpoch is protocol.Chain.GetChildEpoch with handles.
func (d *Directory) GetChildEpoch(parent *protocol.Header) *Epoch {
	return d.resolveEpoch(d.chain.GetChildEpoch(parent))
}

// GetListEpoch is protocol.Chain.GetListEpoch with handles.
func (d *Directory) GetListEpoch(slot uint64) *Epoch {
	return d.resolveEpoch(d.chain.GetListEpoch(slot))
}

// GetGenesisEpoch returns the first epoch.
func (d *Directory) GetGenesisEpoch() *Epoch { return (*d.epochs.Load())[0] }

// GetLatestEpoch returns the last known epoch, which may not have begun.
func (d *Directory) GetLatestEpoch() *Epoch { return d.resolveEpoch(d.chain.GetLatestEpoch()) }
