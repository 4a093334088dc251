package cli

import (
	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/config"
)

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use:       "config producer|checker|gateway",
		Short:     "Print the commented default configuration, or with --config a node's checked and effective one",
		Args:      cobra.ExactArgs(1),
		ValidArgs: []string{string(api.RoleProducer), string(api.RoleChecker), string(api.RoleGateway)},
	}
	flags := NewConfigFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		role, err := parseRole(arguments[0], api.RoleGateway)
		if err != nil {
			return err
		}
		configuration := config.NewDefault(role)
		if command.Flags().NFlag() > 0 {
			if configuration, err = flags.Load(role); err != nil {
				return err
			}
		}
		_, err = command.OutOrStdout().Write(configuration.Encode(role))
		return err
	}
	return command
}
