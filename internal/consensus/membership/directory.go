// Package membership identifies nodes. Between processes a node is named by its node key, or in short by a node ID.
// Within a process it is named by a wire.Peer, a dense handle that indexes slices and stays the same in every epoch.
// journal/changing-members.md has the design.
package membership

import (
	"fmt"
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

// NewJoinedHost returns the member for a host that the genesis lacks.
func NewJoinedHost(key protocol.PublicKey) Member {
	return Member{Key: key, Role: RoleHost, Name: protocol.FormatHostName(key)}
}

// ListGenesisMembers returns the producers and then the hosts of chain.
func ListGenesisMembers(chain *protocol.Chain) []Member { return listMembers(chain.GetGenesisEpoch()) }

func listMembers(epoch *protocol.Epoch) []Member {
	members := make([]Member, 0, len(epoch.Producers)+len(epoch.Hosts))
	for _, producer := range epoch.Producers {
		members = append(members, Member{Key: producer.NodeKey, Role: RoleProducer, Name: producer.Name})
	}
	for _, host := range epoch.Hosts {
		members = append(members, Member{Key: host.NodeKey, Role: RoleHost, Name: host.Name})
	}
	return members
}

// Directory maps node keys to handles and roles, and block numbers to epochs. It is safe for concurrent use.
// It gains the epochs of a live chain, and a handle for each new node key. It never reuses a handle.
// Nothing but the directory may derive a role or an index from a handle.
type Directory struct {
	// chain is nil until Bind.
	chain *protocol.Chain
	// current may lag behind chain. writeMutex serializes its writers.
	current    atomic.Pointer[roster]
	writeMutex sync.Mutex
}

// NewDirectory gives each member its index as its handle. It fails if two members have the same key.
// Until Bind, the directory has no epoch and admits every member.
func NewDirectory(members []Member) (*Directory, error) {
	r := newRoster()
	for _, member := range members {
		if other, exists := r.peers[member.Key]; exists {
			return nil, fmt.Errorf("nodes %q and %q have the same node key", r.members[other].Name, member.Name)
		}
		r.admitPeer(r.putMember(member))
	}
	directory := &Directory{}
	directory.current.Store(r)
	return directory, nil
}

// NewChainDirectory returns the directory of chain's members. The genesis members have their positions as handles.
func NewChainDirectory(chain *protocol.Chain) *Directory { return (*Directory)(nil).Bind(chain) }

// Bind returns a directory with the epochs of chain, in which every node key of d keeps its handle and other keys
// get the next handles. A nil d has no keys. It panics if an epoch repeats a node key.
// Two directories may give a later key different handles, so the components of a node must share one.
func (d *Directory) Bind(chain *protocol.Chain) *Directory {
	r := newRoster()
	if d != nil {
		if d.chain == chain {
			return d
		}
		r = d.getRoster().copyHandles()
	}
	r.addEpochs(chain.ListEpochs())
	bound := &Directory{chain: chain}
	bound.current.Store(r)
	return bound
}

// getRoster returns the roster with every epoch that the chain has now.
func (d *Directory) getRoster() *roster {
	if r := d.current.Load(); d.chain == nil || len(r.epochs) == len(d.chain.ListEpochs()) {
		return r
	}
	return d.updateRoster(func(*roster) {})
}

// updateRoster publishes a copy of the roster with the changes of edit and the chain's new epochs.
func (d *Directory) updateRoster(edit func(*roster)) *roster {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	previous := d.current.Load()
	r := previous.copyHandles()
	r.epochs, r.revision = previous.epochs, previous.revision+1
	edit(r)
	r.addEpochs(d.chain.ListEpochs())
	d.current.Store(r)
	return r
}

// AddMember returns the handle of member's key in a bound directory, and assigns one if needed. That does not admit the node.
func (d *Directory) AddMember(member Member) wire.Peer {
	if peer, exists := d.FindPeer(member.Key); exists {
		return peer
	}
	return d.updateRoster(func(r *roster) { r.putMember(member) }).peers[member.Key]
}

// AddLaterProducers admits each unknown key as a producer until an epoch has it. So a node whose epochs name only replaced
// producers can connect, and fetch the next ones. No signature of such a key counts before its epoch.
func (d *Directory) AddLaterProducers(keys []protocol.PublicKey) {
	if len(keys) == 0 || !d.CanChange() {
		return
	}
	d.updateRoster(func(r *roster) {
		for _, key := range keys {
			if _, exists := r.peers[key]; !exists {
				r.laterProducers = append(r.laterProducers, r.putMember(Member{Key: key, Role: RoleProducer, Name: protocol.FormatHostName(key)}))
			}
		}
	})
}

// GetRevision returns a value that increases with each change of the directory.
func (d *Directory) GetRevision() uint64 { return d.getRoster().revision }

// CanChange reports whether the chain has epochs of version 3, so that other nodes may know members that this one lacks.
func (d *Directory) CanChange() bool {
	return d.chain != nil && d.chain.GetLatestEpoch().Record != nil
}

// CountMembers returns the upper bound of the handles so far.
func (d *Directory) CountMembers() int { return len(d.getRoster().members) }

// FindPeer returns the handle of the node with key.
func (d *Directory) FindPeer(key protocol.PublicKey) (peer wire.Peer, exists bool) {
	peer, exists = d.getRoster().peers[key]
	return peer, exists
}

// GetMember returns the node with the handle peer, as the last epoch that has it describes it.
func (d *Directory) GetMember(peer wire.Peer) Member { return d.getRoster().members[peer] }

// IsProducer reports whether peer has RoleProducer. It suits budgets and routing; what a signature or an answer
// counts for is a question for an Epoch. peer may be a handle outside the directory.
func (d *Directory) IsProducer(peer wire.Peer) bool {
	members := d.getRoster().members
	return uint(peer) < uint(len(members)) && members[peer].Role == RoleProducer
}

// IsAdmitted reports whether peer may connect: it is a member of one of the last admittedEpochCount epochs, or has a waiting bond there.
func (d *Directory) IsAdmitted(peer wire.Peer) bool { return d.getRoster().isAdmitted(peer) }

// ListProducers returns the admitted producers. The caller must not modify the result.
func (d *Directory) ListProducers() []wire.Peer { return slices.Clip(d.getRoster().producers) }

// ListHosts returns the admitted hosts. The caller must not modify the result.
func (d *Directory) ListHosts() []wire.Peer { return slices.Clip(d.getRoster().hosts) }

// GetNodeID returns the number by which messages name peer. Every admitted node has one.
func (d *Directory) GetNodeID(peer wire.Peer) (id uint32, exists bool) {
	return d.getRoster().getNodeID(peer)
}

// FindNode returns the admitted node with id. A host has one ID for each of its bonds, and no ID ever names another node.
func (d *Directory) FindNode(id uint32) (peer wire.Peer, exists bool) {
	r := d.getRoster()
	if founders := r.epochs[0].peers; int64(id) < int64(len(founders)) {
		return founders[id], r.isAdmitted(founders[id])
	}
	peer, exists = r.joinedPeers[id]
	return peer, exists
}

// ResolveEpoch returns an epoch of the chain with its handles.
func (d *Directory) ResolveEpoch(epoch *protocol.Epoch) *Epoch {
	return d.getRoster().epochs[epoch.Index]
}

// GetEpoch returns the epoch of the block with number.
func (d *Directory) GetEpoch(number uint64) *Epoch { return d.ResolveEpoch(d.chain.GetEpoch(number)) }

// GetChildEpoch is protocol.Chain.GetChildEpoch with handles.
func (d *Directory) GetChildEpoch(parent *protocol.Header) *Epoch {
	return d.ResolveEpoch(d.chain.GetChildEpoch(parent))
}

// GetListEpoch is protocol.Chain.GetListEpoch with handles.
func (d *Directory) GetListEpoch(slot uint64) *Epoch {
	return d.ResolveEpoch(d.chain.GetListEpoch(slot))
}

// GetGenesisEpoch returns the first epoch.
func (d *Directory) GetGenesisEpoch() *Epoch { return d.current.Load().epochs[0] }

// GetLatestEpoch returns the last known epoch, which may not have begun.
func (d *Directory) GetLatestEpoch() *Epoch { return d.ResolveEpoch(d.chain.GetLatestEpoch()) }

// FindLastProducerEpoch returns the latest epoch in which peer is a producer, or nil.
func (d *Directory) FindLastProducerEpoch(peer wire.Peer) *Epoch {
	for _, epoch := range slices.Backward(d.getRoster().epochs) {
		if epoch.IsProducer(peer) {
			return epoch
		}
	}
	return nil
}

// FindPool returns the latest epoch with poolNumber among the last admittedEpochCount, or nil. Its hosts are known.
func (d *Directory) FindPool(poolNumber uint64) *Epoch {
	epochs := d.getRoster().epochs
	for _, epoch := range slices.Backward(epochs[max(0, len(epochs)-admittedEpochCount):]) {
		if epoch.PoolNumber == poolNumber && epoch.HasKnownHosts() {
			return epoch
		}
	}
	return nil
}
