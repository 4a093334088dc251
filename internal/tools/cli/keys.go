package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

type keysOptions struct {
	role, name, meshAddress, directory string
	checkerCount                       int
	assignments                        []string
}

func newKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "new",
		Short: "Create a node's directory: private keys, public identity, configuration and data directory",
		Long: `Create a node's directory. Hand over NAME.identity.json, and nothing else.

The data directory gets an empty signing record or write-ahead log, because new keys have never signed.`,
		Args: cobra.NoArgs,
	}
	output, flags := NewOutput(command), command.Flags()
	var options keysOptions
	flags.StringVar(&options.role, "role", "", "producer or checker")
	flags.StringVar(&options.name, "name", "", "the node's name in the genesis")
	flags.StringVar(&options.meshAddress, "address", "", "the `HOST:PORT` at which other nodes reach this one; a checker without it is a leaf")
	flags.StringVar(&options.directory, "dir", "", "output `directory`")
	flags.IntVar(&options.checkerCount, "checkers", 0, "checker keys of this host, one per unit of stake")
	addSetFlag(command, &options.assignments)
	requireFlags(command, "role", "name", "dir")
	command.RunE = func(*cobra.Command, []string) error {
		configuration, private, err := options.generateNode()
		if err != nil {
			return err
		}
		output.PrintProgress("writing the keys of %s to %s", options.name, options.directory)
		identityPath, err := options.writeNode(configuration, private)
		if err != nil {
			return err
		}
		result := map[string]any{"name": private.Name, "node_key": private.NodeKey.PublicKey(), "identity_file": identityPath}
		return output.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Node key  %x\nHand over %s\n", private.NodeKey.PublicKey(), identityPath)
		})
	}
	return newGroupCommand("keys", "Create a node's keys", command)
}

func (o *keysOptions) generateNode() (*config.Config, *keys.Private, error) {
	role, err := parseRole(o.role)
	configuration := config.NewDefault(role)
	if role == api.RoleProducer && o.meshAddress == "" {
		err = errors.New("a producer needs --address")
	} else if o.meshAddress != "" {
		err = errors.Join(err, config.CheckMeshAddress(o.meshAddress))
		configuration.ListenForPeersAt(o.meshAddress)
	}
	if err = errors.Join(err, keys.CheckName(o.name)); err != nil {
		return nil, nil, err
	}
	if err := errors.Join(configuration.Set(o.assignments...), configuration.Validate()); err != nil {
		return nil, nil, err
	}
	switch {
	case role == api.RoleProducer && o.checkerCount == 0:
		return configuration, keys.GenerateProducer(o.name), nil
	case role == api.RoleChecker && o.checkerCount >= 1 && o.checkerCount <= protocol.MaxCheckerCount:
		return configuration, keys.GenerateHost(o.name, o.checkerCount), nil
	default:
		return nil, nil, fmt.Errorf("--checkers is %d for a %s, expected 0 for a producer and 1 to %d for a checker", o.checkerCount, role, protocol.MaxCheckerCount)
	}
}

// writeNode creates the key file first, so it changes nothing in the directory of an existing node.
func (o *keysOptions) writeNode(configuration *config.Config, private *keys.Private) (identityPath string, err error) {
	resolved := *configuration
	resolved.ResolvePaths(o.directory)
	if entries, _ := os.ReadDir(resolved.DataDirectory); len(entries) > 0 {
		return "", fmt.Errorf("data_directory %s is not empty; new keys need a new directory", resolved.DataDirectory)
	}
	if err := durablefile.CreateDirectory(o.directory, 0o755); err != nil {
		return "", err
	}
	if err := private.Create(resolved.KeysFile); err != nil {
		return "", err
	}
	if err := configuration.Save(filepath.Join(o.directory, config.FileName), private.Role); err != nil {
		return "", err
	}
	if err := node.InitializeData(resolved.DataDirectory, private, protocol.Hash{}); err != nil {
		return "", err
	}
	return private.DeriveIdentity(o.meshAddress).Create(o.directory)
}
