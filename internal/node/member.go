package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

// Member is a node whose keys have been checked against its genesis.
type Member struct {
	Genesis *protocol.LightGenesis
	// PossessionProofs are only served, to nodes that fetch the genesis.
	PossessionProofs []byte
	Chain            *protocol.Chain
	Keys             *keys.Private
	// Directory has the handles of every part of the node.
	Directory *membership.Directory
	// Index is the node's index among the producers or among the hosts of the genesis, or -1 if that lacks the node.
	Index int
	// keysFile is the path of Keys.
	keysFile string
}

// LoadMember reads the genesis and the keys that configuration names. The keys must have the given role.
func LoadMember(configuration *config.Config, role api.Role) (*Member, error) {
	return loadMember(context.Background(), configuration, role, nil, nil)
}

// BootstrapHost is LoadMember for a host. On a leaf with seeds, it fetches a missing genesis as a start does.
func BootstrapHost(ctx context.Context, configuration *config.Config, logOutput io.Writer) (*Member, error) {
	return loadMember(ctx, configuration, api.RoleChecker, configuration.Leaf.Seeds, newLogger(configuration, logOutput))
}

// loadMember is LoadMember, but fetches a missing genesis from seedURLs.
func loadMember(ctx context.Context, configuration *config.Config, role api.Role, seedURLs []string, logger *slog.Logger) (*Member, error) {
	private, err := keys.LoadPrivate(configuration.KeysFile)
	if err != nil {
		return nil, err
	}
	if private.Role != role {
		return nil, fmt.Errorf("%s holds the keys of a %s, expected those of a %s", configuration.KeysFile, private.Role, role)
	}
	source := genesisSource{role: role, dataDirectory: configuration.DataDirectory, file: configuration.GenesisFile, hash: configuration.Leaf.GenesisHash, urls: seedURLs}
	file, chain, err := source.loadGenesis(ctx, logger)
	if err != nil {
		return nil, err
	}
	index, err := private.FindIndex(file, chain)
	if chain.GetFirstEpochState() != nil && !hasGenesisKey(chain, private.NodeKey.PublicKey()) {
		index = -1 // A host joins with a deposit, and a producer with a configuration.
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", configuration.KeysFile, err)
	}
	if index < 0 && role == api.RoleProducer && configuration.PublicAddress == "" {
		return nil, fmt.Errorf("%s holds the keys of no producer of the genesis; one that joins later needs public_address", configuration.KeysFile)
	}
	member, err := newMember(file, chain)
	if err != nil {
		return nil, err
	}
	member.Keys, member.Index, member.keysFile = private, index, configuration.KeysFile
	self := membership.NewJoinedHost(private.NodeKey.PublicKey())
	if role == api.RoleProducer {
		self.Role, self.Name = membership.RoleProducer, private.Name
	}
	member.Directory.AddMember(self) // A founder has its handle already.
	return member, nil
}

func hasGenesisKey(chain *protocol.Chain, key protocol.PublicKey) bool {
	return slices.ContainsFunc(membership.ListGenesisMembers(chain), func(member membership.Member) bool { return member.Key == key })
}

// newMember returns a member without keys. It fails if two nodes of the genesis have the same key.
func newMember(file *protocol.Genesis, chain *protocol.Chain) (*Member, error) {
	directory, err := membership.NewDirectory(membership.ListGenesisMembers(chain))
	if err != nil {
		return nil, err
	}
	return &Member{Genesis: file.Light(), PossessionProofs: file.PossessionProofs, Chain: chain, Directory: directory.Bind(chain)}, nil
}

// loadGatewayMember returns the genesis in a gateway's data directory. At the first start, it fetches and stores it.
func loadGatewayMember(ctx context.Context, configuration *config.Config, logger *slog.Logger) (*Member, error) {
	settings := &configuration.Gateway
	if settings.GenesisHash == "" || len(settings.Upstreams) == 0 {
		return nil, errors.New("a gateway needs --genesis-hash and --upstreams, or a --config file with both in [gateway]")
	}
	source := genesisSource{role: api.RoleGateway, dataDirectory: configuration.DataDirectory, hash: settings.GenesisHash, urls: settings.Upstreams}
	file, chain, err := source.loadGenesis(ctx, logger)
	if err != nil {
		return nil, err
	}
	return newMember(file, chain)
}

func (m *Member) getPeer() wire.Peer {
	peer, _ := m.Directory.FindPeer(m.Keys.NodeKey.PublicKey()) // loadMember has added the key.
	return peer
}

// loadSealShare reads the keys file again, because a ceremony may have added the share since the start.
func (m *Member) loadSealShare(shareKey protocol.BLSKey) (protocol.SealKey, error) {
	private, err := keys.LoadPrivate(m.keysFile)
	if err != nil {
		return nil, err
	}
	if share := private.FindSealShare(shareKey); share != nil {
		return share, nil
	}
	return nil, fmt.Errorf("%s lacks it; run 'bucketchain dkg finish --keep-shares' with the files of that configuration's ceremony", m.keysFile)
}

// GetKeyring returns the signing keys of a host.
func (m *Member) GetKeyring() *signer.Keyring {
	keys, indexes := &protocol.BLSCheckerKeys{Keys: m.Keys.CheckerKeys}, map[protocol.BLSKey]uint32{}
	if m.Index >= 0 {
		keys.FirstChecker, _ = m.Chain.GetGenesisEpoch().CheckerRange(m.Index)
	}
	for offset, key := range keys.Keys {
		indexes[key.PublicKey().Bytes()] = keys.FirstChecker + uint32(offset)
	}
	return &signer.Keyring{NodeKey: m.Keys.NodeKey.PublicKey(), Keys: keys, Indexes: indexes}
}

// InitializeData creates the data directory at path with an empty write-ahead log or signing record, which
// asserts that the keys have never signed on the chain. A zero chainID binds the record at the first start.
func InitializeData(path string, private *keys.Private, chainID protocol.Hash) error {
	directory, err := storage.OpenDirectory(path, string(private.Role))
	if err != nil {
		return err
	}
	defer directory.Close()
	if private.Role == api.RoleProducer {
		return agreement.CreateLog(directory)
	}
	return signer.CreateRecord(directory, chainID, private.NodeKey.PublicKey())
}
