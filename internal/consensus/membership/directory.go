// Package membership identifies nodes. Between processes a node is named by its node key. Within a process it is
// named by a wire.Peer, a dense handle that indexes slices.
package membership

import (
	"fmt"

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

// ListGenesisMembers returns the producers and then the hosts of chain, each at the index of its wire.Peer.
func ListGenesisMembers(chain *protocol.Chain) []Member {
	members := make([]Member, 0, len(chain.Producers)+len(chain.Hosts))
	for _, producer := range chain.Producers {
		members = append(members, Member{Key: producer.NodeKey, Role: RoleProducer, Name: producer.Name})
	}
	for _, host := range chain.Hosts {
		members = append(members, Member{Key: host.NodeKey, Role: RoleHost, Name: host.Name})
	}
	return members
}

// Directory maps node keys to handles and roles. It is immutable.
type Directory struct {
	members []Member
	peers   map[protocol.PublicKey]wire.Peer
}

// NewDirectory gives each member its index as its handle. It fails if two members have the same key.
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

// CountMembers returns the upper bound of the handles.
func (d *Directory) CountMembers() int { return len(d.members) }

// FindPeer returns the handle of the node with key.
func (d *Directory) FindPeer(key protocol.PublicKey) (peer wire.Peer, exists bool) {
	peer, exists = d.peers[key]
	return peer, exists
}

// GetMember returns the node with the handle peer.
func (d *Directory) GetMember(peer wire.Peer) Member { return d.members[peer] }

// IsProducer reports whether peer has RoleProducer.
func (d *Directory) IsProducer(peer wire.Peer) bool { return d.members[peer].Role == RoleProducer }
