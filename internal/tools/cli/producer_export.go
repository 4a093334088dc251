package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

func newProducerExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Write a stopped producer's last final state and its certificate, for 'genesis successor'",
		Args:  cobra.NoArgs,
	}
	output, flags := NewOutput(command), NewConfigFlags(command)
	directory := command.Flags().String("dir", "", "output `directory`")
	requireFlags(command, "dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := flags.Load(api.RoleProducer)
		if err != nil {
			return err
		}
		output.PrintProgress("loading the state in %s", configuration.DataDirectory)
		final, certificate, err := node.LoadFinalState(command.Context(), configuration)
		if err != nil {
			return err
		}
		output.PrintProgress("writing %d accounts to %s", final.GetAccountCount(), *directory)
		if err := genesis.WriteFinalState(*directory, final, certificate); err != nil {
			return err
		}
		header := &certificate.Header
		result := map[string]any{"number": header.Number, "hash": header.Hash(), "state_root": header.StateRoot, "account_count": final.GetAccountCount()}
		return output.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Exported the state after number %d, block %s\n", header.Number, header.Hash())
		})
	}
	return command
}
