package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
)

// parseRole returns the role that a --role flag or an argument names: one with keys, or one of otherRoles.
func parseRole(text string, otherRoles ...api.Role) (api.Role, error) {
	roles := append([]api.Role{api.RoleProducer, api.RoleChecker}, otherRoles...)
	if !slices.Contains(roles, api.Role(text)) {
		return "", fmt.Errorf("role is %q, expected one of %q", text, roles)
	}
	return api.Role(text), nil
}

// addNodeAction makes the command of flags run a node.
func addNodeAction(flags *ConfigFlags, role api.Role) {
	flags.command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := flags.Load(role)
		if err != nil {
			return err
		}
		return node.Run(command.Context(), role, configuration, node.Hooks{})
	}
}

func newProducerCommand() *cobra.Command {
	command := &cobra.Command{Use: "producer", Short: "Run a producer until SIGINT or SIGTERM", Args: cobra.NoArgs}
	addNodeAction(NewConfigFlags(command), api.RoleProducer)
	command.AddCommand(newProducerStateCommands()...)
	return command
}

func newCheckerCommand() *cobra.Command {
	command := &cobra.Command{Use: "checker", Short: "Run a host of checkers until SIGINT or SIGTERM", Args: cobra.NoArgs}
	command.Example = "  bucketchain checker --config host-1/config.toml\n" +
		"  bucketchain checker --genesis-hash 5f1c... --seeds https://a.example,https://b.example,https://c.example"
	flags := NewConfigFlags(command)
	flags.addChainSourceFlags("leaf", "seeds", "API `URLs` that supply a leaf's genesis and address book")
	addNodeAction(flags, api.RoleChecker)
	command.AddCommand(newRecordCommand())
	return command
}
