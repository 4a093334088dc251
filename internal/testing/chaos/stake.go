package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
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

// runStakeCommand runs a subcommand of 'stake' with its own state directory for each value of store. result may be nil.
func (r *Run) runStakeCommand(ctx context.Context, result any, store string, arguments ...string) error {
	output, err := RunCommand(ctx, slices.Concat([]string{"stake"}, arguments,
		[]string{"--json", "--genesis", r.GenesisPath, "--endpoints", strings.Join(r.Endpoints, ","), "--state-dir", filepath.Join(r.Directory, "wallet-"+store)})...)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(output, result)
}

func readBonds(ctx context.Context, reader *client.Client) (*client.Bonds, error) {
	latest, err := reader.RefreshLatestCertificate(ctx)
	if err != nil {
		return nil, err
	}
	return reader.GetBonds(ctx, latest)
}

// waitForBonds returns the first bond table of a current epoch for which isDone holds. description completes "waiting for".
func (r *Run) waitForBonds(ctx context.Context, reader *client.Client, description string, isDone func(*client.Bonds) bool) (*client.Bonds, error) {
	for {
		bonds, err := readBonds(ctx, reader)
		if err == nil && isDone(bonds) {
			return bonds, nil
		} else if err == nil {
			err = WaitUntil(ctx, "the next epoch", func() bool { return r.getFinalEpoch().Index > bonds.Epoch.Index })
		}
		if err != nil {
			return nil, fmt.Errorf("waiting for %s: %w", description, err)
		}
	}
}

// countBonds returns the count of the bonds with nodeKey for which isMatch holds.
func countBonds(bonds *client.Bonds, nodeKey protocol.PublicKey, isMatch func(*protocol.Bond) bool) int {
	return countMatches(bonds.Table.Bonds, func(bond protocol.Bond) bool { return bond.NodeKey == nodeKey && isMatch(&bond) })
}

// waitForVote returns once the checker with key is among the signers of a new certificate.
func (r *Run) waitForVote(ctx context.Context, key protocol.BLSKey) error {
	_, err := r.waitForBlockBuiltAfter(ctx, r.takeCheckpoint(), "a certificate with the newcomer's vote", func(block *FinalBlock) bool {
		epoch := r.Chain.GetEpoch(block.Header.Number)
		return slices.ContainsFunc(block.Signers.Indexes(), func(checker uint32) bool { return epoch.GetCheckerKey(checker) == key })
	})
	return err
}

// listRemovedKeys returns the checker keys that any epoch so far has removed from the pool.
func (r *Run) listRemovedKeys() (removed []protocol.BLSKey) {
	epochs := r.Chain.ListEpochs()
	for index := 2; index < len(epochs); index++ {
		for _, checker := range epochs[index].Record.Removed {
			removed = append(removed, epochs[index-1].GetCheckerKey(checker))
		}
	}
	return removed
}
