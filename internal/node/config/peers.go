package config

import (
	"bytes"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

type peersFile struct {
	Version int               `toml:"version" comment:"Version of this file's format."`
	Peers   map[string]string `toml:"peers" comment:"Each node's mesh address by name. A node with an empty address accepts no connection and dials the others."`
}

// CheckMeshAddress returns an error unless address is a host and port that a peer can dial.
func CheckMeshAddress(address string) error {
	host, portText, _ := net.SplitHostPort(address)
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || host == "" || port == 0 {
		return fmt.Errorf("mesh address is %q, expected host:port, such as \"node1.example.com:%d\"", address, DefaultMeshPort)
	}
	return nil
}

// LoadPeers returns the mesh address of each node key. The address book at path must name exactly the nodes of chain.
func LoadPeers(path string, chain *protocol.Chain) (map[protocol.PublicKey]string, error) {
	file := peersFile{Version: version}
	if err := decodeFile(path, &file); err != nil {
		return nil, err
	}
	if file.Version != version {
		return nil, fmt.Errorf("%s: version is %d, expected %d", path, file.Version, version)
	}
	unmatched, addresses := maps.Clone(file.Peers), map[protocol.PublicKey]string{}
	for _, member := range membership.ListGenesisMembers(chain) {
		name := member.Name
		address, isListed := file.Peers[name]
		if !isListed {
			return nil, fmt.Errorf("%s: node %q of the genesis has no entry", path, name)
		}
		if err := CheckMeshAddress(address); address != "" && err != nil {
			return nil, fmt.Errorf("%s: node %q: %w", path, name, err)
		}
		addresses[member.Key] = address
		delete(unmatched, name)
	}
	if len(unmatched) > 0 {
		return nil, fmt.Errorf("%s: the genesis has no nodes named %q", path, slices.Sorted(maps.Keys(unmatched)))
	}
	return addresses, nil
}

// SavePeers atomically writes an address book.
func SavePeers(path string, addressByName map[string]string) error {
	return durablefile.Replace(path, durablefile.Public, bytes.NewReader(encode(peersFile{Version: version, Peers: addressByName})))
}

// ListNodeNames returns the names of the producers, then the hosts.
func ListNodeNames(chain *protocol.Chain) []string {
	var names []string
	for _, member := range membership.ListGenesisMembers(chain) {
		names = append(names, member.Name)
	}
	return names
}
