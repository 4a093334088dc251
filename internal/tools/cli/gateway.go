package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/tools/export"
)

// newGatewayFlags is NewConfigFlags for a gateway, which needs no configuration file.
func newGatewayFlags(command *cobra.Command) *ConfigFlags {
	flags := NewConfigFlags(command)
	flags.path, command.Flag("config").DefValue, command.Flag("mesh-address").Hidden, command.Flag("public-address").Hidden = "", "", true, true
	return flags
}

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway until SIGINT or SIGTERM",
		Long: `Follow a chain, verify and execute every block, serve proved reads and subscriptions, and forward transfers.
A gateway needs no key. It starts from an upstream's snapshot, and then fetches and keeps every older block.`,
		Example: "  bucketchain gateway --genesis-hash 5f1c... --upstreams https://producer-1.example,https://host-1.example --data-dir gateway",
		Args:    cobra.NoArgs,
	}
	flags := newGatewayFlags(command)
	flags.addChainSourceFlags("gateway", "upstreams", "API `URLs` of producers, gateways and hosts")
	isFromSnapshot := command.Flags().Bool("from-snapshot", false, "fetch no block before the snapshot, and prune old ones; sets gateway.archive=false")
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := flags.Load(api.RoleGateway)
		if err != nil {
			return err
		}
		if *isFromSnapshot {
			configuration.Gateway.Archive = false
		}
		return node.Run(command.Context(), api.RoleGateway, configuration, node.Hooks{})
	}
	command.AddCommand(newGatewayExportCommand())
	return command
}

func newGatewayExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export",
		Short:   "Write the state after a final number, for 'genesis successor' or 'producer restore'",
		Long:    "Write the verified state after a final number and print the total of all balances. The gateway may be running or stopped.",
		Example: "  bucketchain gateway export --data-dir gateway --number 86400 --dir export --transfers day.csv --from 1",
		Args:    cobra.NoArgs,
		PreRunE: rejectEmptyFlags,
	}
	var options export.Options
	output, flags := NewOutput(command), newGatewayFlags(command)
	command.Flags().Uint64Var(&options.Number, "number", 0, "the block `number` (default: the last one that the gateway knows to be final)")
	command.Flags().StringVar(&options.OutputDirectory, "dir", "export", "`directory` of state.bin and certificate.bin")
	command.Flags().StringVar(&options.TransfersFile, "transfers", "", "also write the transfers from --from to --number to this CSV `file`")
	command.Flags().Uint64Var(&options.FirstNumber, "from", 1, "the first block `number` of --transfers")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("number") && options.Number == 0 {
			return errors.New("--number is 0, expected at least 1")
		}
		configuration, err := flags.Load(api.RoleGateway)
		if err != nil {
			return err
		}
		result, err := node.ExportGatewayState(command.Context(), configuration, options)
		if err != nil {
			return err
		}
		return printStateSummary(output, "Exported", result.StateSummary, result.TransferCount)
	}
	return command
}
