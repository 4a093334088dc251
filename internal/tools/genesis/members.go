package genesis

import (
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/tools/dkg"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

// Members are the nodes of a network.
type Members struct {
	SealKey   protocol.BLSKey
	Producers []protocol.Producer
	Hosts     []*keys.Identity
	// MeshAddresses is the address book. It is not part of the genesis.
	MeshAddresses map[string]string
}

// LoadProducers reads the producers' identity files and ceremony confirmations in directory. The result has no hosts.
func LoadProducers(directory string) (*Members, error) {
	ceremony, err := dkg.Open(directory)
	if err != nil {
		return nil, err
	}
	result, err := ceremony.LoadResult()
	if err != nil {
		return nil, err
	}
	members := &Members{SealKey: result.SealKey, MeshAddresses: map[string]string{}}
	for index, producer := range ceremony.Producers {
		members.Producers = append(members.Producers, protocol.Producer{Name: producer.Name, NodeKey: producer.NodeKey, SealShareKey: result.ShareKeys[index]})
	}
	members.addAddresses(ceremony.Producers)
	return members, nil
}

// LoadMembers is LoadProducers with the hosts' identity files.
func LoadMembers(directory string) (*Members, error) {
	members, err := LoadProducers(directory)
	if err != nil {
		return nil, err
	}
	if _, members.Hosts, err = keys.LoadIdentities(directory); err != nil {
		return nil, err
	}
	if len(members.Hosts) == 0 {
		return nil, fmt.Errorf("%s has no identity file of a checker host", directory)
	}
	members.addAddresses(members.Hosts)
	return members, nil
}

func (m *Members) addAddresses(identities []*keys.Identity) {
	for _, identity := range identities {
		if identity.MeshAddress != "" { // A host without one is a leaf.
			m.MeshAddresses[identity.Name] = identity.MeshAddress
		}
	}
}

// ListNodes returns the producers and then the hosts.
func (m *Members) ListNodes() []membership.Member {
	var file protocol.Genesis
	m.fillGenesis(&file)
	return membership.ListGenesisMembers(protocol.NewChain(file.Spec, file.Hosts, nil))
}

// fillGenesis sets every field of genesis that the members determine.
func (m *Members) fillGenesis(genesis *protocol.Genesis) {
	spec := &genesis.Spec
	spec.CheckerCount = 0
	for _, host := range m.Hosts {
		genesis.Hosts = append(genesis.Hosts, protocol.Host{Name: host.Name, NodeKey: host.NodeKey, CheckerCount: uint32(len(host.Checkers))})
		spec.CheckerCount += uint32(len(host.Checkers))
		for _, checker := range host.Checkers {
			genesis.CheckerKeys = append(genesis.CheckerKeys, checker.Key[:]...)
			genesis.PossessionProofs = append(genesis.PossessionProofs, checker.PossessionProof[:]...)
		}
	}
	spec.RegistryHash, spec.HostsHash = protocol.HashRegistry(genesis.CheckerKeys), protocol.HashHosts(genesis.Hosts)
	spec.SealKey, spec.Producers = m.SealKey, m.Producers
}

// VerifyMembers checks that spec has exactly these members.
func VerifyMembers(spec *protocol.Spec, members *Members) error {
	expected := protocol.Genesis{Spec: *spec}
	members.fillGenesis(&expected)
	if expected.Spec.Hash() != spec.Hash() {
		return errors.New("the producers, hosts, checker keys or seal key of the genesis differ from those of the public files")
	}
	return nil
}
