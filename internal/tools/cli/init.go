package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the data directory of a node of 'genesis test', before its first start",
		Long: `Create a node's data directory with an empty signing record or write-ahead log.

This asserts that the node has never signed. After a lost disk, start the node without it: the node then recovers
from its peers. Outside test networks, 'keys new' creates the data directory and this command is refused.`,
		Args: cobra.NoArgs,
	}
	flags := NewConfigFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := flags.Load(api.RoleChecker) // only the paths are used, and both roles share their defaults
		if err != nil {
			return err
		}
		private, err := keys.LoadPrivate(configuration.KeysFile)
		if err != nil {
			return err
		}
		member, err := node.LoadMember(configuration, private.Role)
		if err != nil {
			return err
		}
		if !member.Chain.IsTestNetwork {
			return errors.New("the genesis is not that of a test network, so only 'keys new' initializes a data directory; a node that lost its disk starts without this step")
		}
		if err := node.InitializeData(configuration.DataDirectory, private, member.Chain.ID); err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "initialized %s for %s\n", configuration.DataDirectory, private.Name)
		return nil
	}
	return command
}
