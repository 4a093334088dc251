package config

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/addresses"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

// AddressBook is the content of peers.toml.
type AddressBook struct {
	Pinned         []string                      `toml:"pinned,omitempty" comment:"Trusted hosts with an address. Every leaf connects to one of them."`
	Peers          map[string]string             `toml:"peers" comment:"Each node's mesh address by name. A host with an empty address or no entry is a leaf, which accepts no connection."`
	LaterProducers map[protocol.PublicKey]string `toml:"later_producers,omitempty" comment:"The mesh addresses of producers that the genesis lacks, by node key. A node needs them only if it cannot reach a founder."`
}

type peersFile struct {
	Version int `toml:"version" comment:"Version of this file's format."`
	AddressBook
}

// CheckMeshAddress returns an error unless address is a host and port that a peer can dial.
func CheckMeshAddress(address string) error {
	if !addresses.IsDialable(address) {
		return fmt.Errorf("mesh address is %q, expected host:port, such as \"node1.example.com:%d\"", address, DefaultMeshPort)
	}
	return nil
}

// LoadAddressBook reads the address book at path, and validates it against chain.
func LoadAddressBook(path string, chain *protocol.Chain) (*AddressBook, error) {
	file := peersFile{Version: version}
	if err := decodeFile(path, &file); err != nil {
		return nil, err
	}
	if file.Version != version {
		return nil, fmt.Errorf("%s: version is %d, expected %d", path, file.Version, version)
	}
	if err := file.Validate(membership.ListGenesisMembers(chain)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file.AddressBook, nil
}

// Validate returns an error unless b names every producer in members, names only members, and pins only mesh hosts.
func (b *AddressBook) Validate(members []membership.Member) error {
	unmatched, isMeshHost := maps.Clone(b.Peers), map[string]bool{}
	for _, member := range members {
		name := member.Name
		address, isListed := b.Peers[name]
		if !isListed && member.Role == membership.RoleProducer {
			return fmt.Errorf("producer %q of the genesis has no entry", name)
		}
		delete(unmatched, name)
		if address == "" {
			continue
		}
		if err := CheckMeshAddress(address); err != nil {
			return fmt.Errorf("node %q: %w", name, err)
		}
		isMeshHost[name] = member.Role == membership.RoleHost
	}
	if len(unmatched) > 0 {
		return fmt.Errorf("the genesis has no nodes named %q", slices.Sorted(maps.Keys(unmatched)))
	}
	if len(b.LaterProducers) > protocol.MaxProducerCount {
		return fmt.Errorf("later_producers has %d entries, expected at most %d", len(b.LaterProducers), protocol.MaxProducerCount)
	}
	for key, address := range b.LaterProducers {
		if err := CheckMeshAddress(address); err != nil {
			return fmt.Errorf("later producer %x: %w", key, err)
		}
	}
	for _, name := range b.Pinned {
		if !isMeshHost[name] {
			return fmt.Errorf("pinned has %q, expected only hosts with an address", name)
		}
	}
	return nil
}

// Resolve returns the address of each node key that has one, and the pinned hosts. It adds the later producers to directory.
func (b *AddressBook) Resolve(directory *membership.Directory) (listed map[protocol.PublicKey]string, pinnedHosts []wire.Peer) {
	listed = map[protocol.PublicKey]string{}
	directory.AddLaterProducers(slices.Collect(maps.Keys(b.LaterProducers)))
	for peer := range wire.Peer(directory.CountMembers()) {
		if member := directory.GetMember(peer); member.Role == membership.RoleProducer && b.LaterProducers[member.Key] != "" {
			listed[member.Key] = b.LaterProducers[member.Key]
		} else if b.Peers[member.Name] != "" && directory.GetGenesisEpoch().GetPosition(peer) >= 0 {
			if listed[member.Key] = b.Peers[member.Name]; slices.Contains(b.Pinned, member.Name) {
				pinnedHosts = append(pinnedHosts, peer)
			}
		}
	}
	return listed, pinnedHosts
}

// ForCurrentMembers returns the book that lets a node with only the genesis reach the admitted nodes of directory: it has
// no address of a founder that has left, and has the later producers. getAddress returns "" for a node without one.
func (b *AddressBook) ForCurrentMembers(directory *membership.Directory, getAddress func(protocol.PublicKey) string) *AddressBook {
	current, genesis := &AddressBook{Pinned: slices.Clone(b.Pinned), Peers: maps.Clone(b.Peers)}, directory.GetGenesisEpoch()
	for _, peer := range genesis.ListPeers() {
		if name := directory.GetMember(peer).Name; b.Peers[name] != "" && !directory.IsAdmitted(peer) {
			current.Peers[name], current.Pinned = "", slices.DeleteFunc(current.Pinned, func(pinned string) bool { return pinned == name })
		}
	}
	for _, peer := range directory.GetLatestEpoch().ProducerPeers {
		if key := directory.GetMember(peer).Key; genesis.GetPosition(peer) < 0 && getAddress(key) != "" {
			if current.LaterProducers == nil {
				current.LaterProducers = map[protocol.PublicKey]string{}
			}
			current.LaterProducers[key] = getAddress(key)
		}
	}
	return current
}

// Save atomically writes b to path.
func (b *AddressBook) Save(path string) error {
	return durablefile.Replace(path, durablefile.Public, bytes.NewReader(encode(peersFile{Version: version, AddressBook: *b})))
}

// ListNodeNames returns the names of the producers, then the hosts.
func ListNodeNames(chain *protocol.Chain) []string {
	var names []string
	for _, member := range membership.ListGenesisMembers(chain) {
		names = append(names, member.Name)
	}
	return names
}
