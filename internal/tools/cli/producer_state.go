package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

// stateOperation moves a final state between a producer and a directory.
type stateOperation func(ctx context.Context, configuration *config.Config, directory string) (genesis.StateSummary, error)

func newProducerStateCommands() []*cobra.Command {
	restore := newProducerStateCommand("restore", "Verify a backup or an export, and load it into a stopped producer", "Restored", node.RestoreState)
	requireFlags(restore, "data-dir") // nothing on a new disk shows that the configured directory is the node's
	return []*cobra.Command{
		newProducerStateCommand("backup", "Write a running producer's latest final state and its certificate", "Backed up", node.BackUpState),
		newProducerStateCommand("export", "Write a stopped producer's last final state and its certificate, for 'genesis successor'", "Exported", node.ExportState),
		restore,
	}
}

func newProducerStateCommand(name, summary, resultVerb string, operation stateOperation) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	output, flags := NewOutput(command), NewConfigFlags(command)
	directory := command.Flags().String("dir", "", "`directory` of state.bin and certificate.bin")
	requireFlags(command, "dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := flags.Load(api.RoleProducer)
		if err != nil {
			return err
		}
		output.PrintProgress("starting the %s of %s", name, configuration.DataDirectory)
		final, err := operation(command.Context(), configuration, *directory)
		if err != nil {
			return err
		}
		return printStateSummary(output, resultVerb, final, nil)
	}
	return command
}

// printStateSummary prints final. transferCount is nil unless transfers were written too.
func printStateSummary(output *Output, resultVerb string, final genesis.StateSummary, transferCount *int) error {
	result := map[string]any{
		"number": final.Number, "hash": final.Hash(), "state_root": final.StateRoot, "account_count": final.AccountCount, "total_balance": fmt.Sprint(final.TotalBalance),
	}
	text := fmt.Sprintf("%s the state after number %d, block %s\n%d accounts hold %d in total\n", resultVerb, final.Number, final.Hash(), final.AccountCount, final.TotalBalance)
	if transferCount != nil {
		result["transfer_count"], text = *transferCount, fmt.Sprintf("%sWrote %d transfers\n", text, *transferCount)
	}
	return output.PrintResult(result, func(writer io.Writer) { fmt.Fprint(writer, text) })
}
