package genesis

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// Size describes a test network.
type Size struct {
	ProducerCount, HostCount int
	// LeafHostCount leaves follow the HostCount mesh hosts.
	LeafHostCount int
	AccountCount  uint64
	protocol.Parameters
	// IsVersion2 is as in Inputs.
	IsVersion2 bool
	Epochs     EpochOptions
}

// A genesis has no addresses, so the names of a test network mark its leaves and its pinned host.
const (
	leafNamePrefix = "leaf-"
	PinnedHostName = "host-0"
)

// IsLeafName reports whether name is that of a test network's leaf.
func IsLeafName(name string) bool { return strings.HasPrefix(name, leafNamePrefix) }

// GetSize returns the size with which GenerateTestNetwork generated chain.
func GetSize(chain *protocol.Chain) Size {
	size := Size{ProducerCount: len(chain.GetGenesisEpoch().Producers), AccountCount: chain.AccountCount, Parameters: chain.GetGenesisEpoch().Parameters, Epochs: GetEpochOptions(chain)}
	size.IsVersion2 = chain.GetVersion() == 2
	for _, host := range chain.GetGenesisEpoch().Hosts {
		if IsLeafName(host.Name) {
			size.LeafHostCount++
		} else {
			size.HostCount++
		}
	}
	return size
}

// CountHosts returns the count of mesh hosts and leaves.
func (s *Size) CountHosts() int { return s.HostCount + s.LeafHostCount }

func (s *Size) formatHostName(index int) string {
	if index < s.HostCount {
		return fmt.Sprint("host-", index)
	}
	return fmt.Sprint(leafNamePrefix, index-s.HostCount)
}

// Validate checks the node counts and the parameters.
func (s *Size) Validate() error {
	if s.ProducerCount < 1 || s.ProducerCount > protocol.MaxProducerCount {
		return fmt.Errorf("producer count is %d, expected 1 to %d", s.ProducerCount, protocol.MaxProducerCount)
	}
	if s.HostCount < 1 || s.HostCount > int(s.CheckerCount) {
		return fmt.Errorf("host count is %d, expected 1 to the checker count %d", s.HostCount, s.CheckerCount)
	}
	if limit := int(s.CheckerCount) - s.HostCount; s.LeafHostCount < 0 || s.LeafHostCount > limit {
		return fmt.Errorf("leaf host count is %d, expected 0 to %d, the checker count minus the host count", s.LeafHostCount, limit)
	}
	if s.Epochs.selectsVersion3(s.IsVersion2) { // The limits differ, and Assemble checks them.
		return nil
	}
	return s.Parameters.Validate()
}

// TestNetwork is a network whose keys one process has generated.
type TestNetwork struct {
	Genesis  *protocol.Genesis
	Accounts *Accounts
	// Keys holds the producers, then the hosts.
	Keys []*keys.Private
}

// GenerateTestNetwork returns a network with new keys, dealt seal shares and derived accounts.
// The hosts' checker counts differ by at most one. It uses every core.
func GenerateTestNetwork(ctx context.Context, size Size) (*TestNetwork, error) {
	if err := size.Validate(); err != nil {
		return nil, err
	}
	accounts, err := DeriveAccounts(ctx, size.AccountCount)
	if err != nil {
		return nil, err
	}
	hostCount := size.CountHosts()
	network := &TestNetwork{Accounts: accounts, Keys: make([]*keys.Private, size.ProducerCount+hostCount)}
	sealKey, shares := bls.DealShares(keys.GenerateEntropy(), protocol.Quorum(size.ProducerCount), size.ProducerCount)
	members := &Members{SealKey: sealKey.Bytes(), Hosts: make([]*keys.Identity, hostCount)}
	for index, share := range shares {
		private := keys.GenerateProducer(fmt.Sprintf("producer-%d", index))
		private.SealShare, network.Keys[index] = share, private
		members.Producers = append(members.Producers, protocol.Producer{Name: private.Name, NodeKey: private.NodeKey.PublicKey(), SealShareKey: share.PublicKey().Bytes()})
	}
	parallel.RunEach(hostCount, 1, func(index int) {
		if ctx.Err() == nil {
			poolSize := int(size.CheckerCount)
			private := keys.GenerateHost(size.formatHostName(index), (index+1)*poolSize/hostCount-index*poolSize/hostCount)
			network.Keys[size.ProducerCount+index], members.Hosts[index] = private, private.DeriveIdentity("")
		}
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	inputs := Inputs{Name: "test", IsTestNetwork: true, Parameters: size.Parameters, Timestamp: time.Now(), Members: members, Accounts: accounts, Epochs: size.Epochs, IsVersion2: size.IsVersion2}
	if network.Genesis, err = Assemble(inputs); err != nil {
		return nil, err
	}
	return network, nil
}
