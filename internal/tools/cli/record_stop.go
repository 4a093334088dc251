package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func newRecordStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "stop",
		Short: "End this host's signing on its chain, and write the statement that a migration or a successor genesis needs",
		Long: `Store a last number in the signing record and beside the keys, and write the signed statement NAME.stop.json.

The host may run again, and then signs nothing for a higher number. Once a third of the stake has done this, the chain
ends for good, unless it migrates. Repeating the command can lower the number, but never raises it.

If the chain is running, start the host again and wait until it is ready before you hand the statement over. Its peers
then hold the number too, and return it if this machine is lost.`,
		Args: cobra.NoArgs,
	}
	output, flags := NewOutput(command), command.Flags()
	outputDirectory := flags.String("dir", "", "output `directory`")
	number := flags.Uint64("number", 0, "the last number (default: the highest that the host has voted on or seen final)")
	isConfirmed := flags.Bool("permanently", false, "confirm that the operators have agreed on a migration or a successor")
	requireFlags(command, "dir")
	requireConfirmation(command, isConfirmed, "a stop statement cannot be withdrawn; read --help, then pass --permanently")
	return addRecordAction(command, func(member *node.Member, directory *storage.Directory) error {
		if !flags.Changed("number") {
			number = nil
		}
		if err := node.CheckDataDirectory(directory.GetPath("")); err != nil {
			return fmt.Errorf("%w; an imported record may lack later votes, so first run the host there until it has the latest final block", err)
		}
		statement, finalNumber, err := member.SignStopStatement(directory, number)
		if err != nil {
			return err
		}
		path, err := statement.Save(*outputDirectory)
		if err != nil {
			return err
		}
		result := map[string]any{"last_number": statement.LastNumber, "final_number": finalNumber, "statement_file": path}
		return output.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "%s signs for no number above %d, and has seen %d final\nHand over %s\n", member.Keys.Name, statement.LastNumber, finalNumber, path)
		})
	})
}
