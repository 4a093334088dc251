package chaos

import (
	"context"
	"path/filepath"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

// useShortEpochs selects 4 producers, epochs of 4 s, and fees that fill the founders' bonds in the first one.
func useShortEpochs(settings *Settings) {
	settings.Size.ProducerCount, settings.Size.BlockIntervalMS, settings.Size.MinFee = 4, 125, 100
	settings.Size.Epochs = genesis.EpochOptions{Duration: 4 * time.Second, UnbondingEpochs: 2, BondAmount: 100}
}

// newcomer is a node that the genesis lacks.
type newcomer struct {
	*keys.Private
	directory string
	// index is its index in Run.Network.
	index int
}

// startNewHost starts a host with one checker that has only the chain ID, and the producers as seeds.
func (r *Run) startNewHost(ctx context.Context, name string, hasAddress bool) (*newcomer, error) {
	return r.startNewNode(ctx, name, api.RoleChecker, hasAddress, "--checkers", "1",
		"--set", config.FormatAssignment("leaf.genesis_hash", r.Chain.ID.String()),
		"--set", config.FormatListAssignment("leaf.seeds", r.Endpoints[:r.Size.ProducerCount]))
}

// startNewNode runs 'keys new' with further flags, and starts that node.
func (r *Run) startNewNode(ctx context.Context, name string, role api.Role, hasAddress bool, flags ...string) (*newcomer, error) {
	ports, err := devnet.ReservePorts(2, nil)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, ports.Release)
	node, address := &newcomer{directory: filepath.Join(r.Directory, name)}, devnet.FormatLoopbackAddress(ports.Ports[0])
	if meshAddress := devnet.FormatLoopbackAddress(ports.Ports[1]); hasAddress {
		flags = append(flags, "--address", meshAddress, "--set", config.FormatAssignment("public_address", meshAddress))
	}
	_, err = RunCommand(ctx, append([]string{"keys", "new", "--role", string(role), "--name", name, "--dir", node.directory,
		"--set", config.FormatAssignment("http.address", address)}, flags...)...)
	if err != nil {
		return nil, err
	}
	if node.Private, err = keys.LoadPrivate(filepath.Join(node.directory, config.KeysFileName)); err != nil {
		return nil, err
	}
	node.index, err = r.Network.AddNode(devnet.Node{
		Name: name, Role: role, IsLeaf: !hasAddress, APIURL: "http://" + address,
		Command:       []string{r.getNode(0).Command[0], "node", "--config", filepath.Join(node.directory, config.FileName), "--cores", "1"},
		DataDirectory: filepath.Join(node.directory, config.DataDirectoryName), LogFile: filepath.Join(node.directory, "node.log"),
	})
	return node, err
}

func readBonds(ctx context.Context, reader *client.Client) (*client.Bonds, error) {
	latest, err := reader.RefreshLatestCertificate(ctx)
	if err != nil {
		return nil, err
	}
	return reader.GetBonds(ctx, latest)
}

// countBonds returns the count of the bonds with nodeKey for which isMatch holds.
func countBonds(bonds *client.Bonds, nodeKey protocol.PublicKey, isMatch func(*protocol.Bond) bool) int {
	return countMatches(bonds.Table.Bonds, func(bond protocol.Bond) bool { return bond.NodeKey == nodeKey && isMatch(&bond) })
}
