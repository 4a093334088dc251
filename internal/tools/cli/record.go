package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func newRecordCommand() *cobra.Command {
	return newGroupCommand("record", "Export, import, create or end the signing record of a stopped host",
		newRecordExportCommand(), newRecordImportCommand(), newRecordCreateCommand(), newRecordStopCommand())
}

// addRecordAction makes command run action on the locked data directory of the configured host.
func addRecordAction(command *cobra.Command, action func(*node.Member, *storage.Directory) error) *cobra.Command {
	flags := NewConfigFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		configuration, err := flags.Load(api.RoleChecker)
		if err != nil {
			return err
		}
		member, err := node.BootstrapHost(command.Context(), configuration, command.ErrOrStderr())
		if err != nil {
			return err
		}
		if err := node.CheckChainVersion(member.Chain); err != nil {
			return err
		}
		if err := node.CheckDataDirectory(configuration.DataDirectory); err != nil && !command.Flags().Changed("data-dir") {
			return fmt.Errorf("%w; pass the host's directory as --data-dir, which under systemd is /var/lib/bucketchain/checker", err)
		}
		if err := storage.CheckOwner(configuration.DataDirectory); err != nil {
			return err
		}
		directory, err := storage.OpenDirectory(configuration.DataDirectory, string(api.RoleChecker))
		if err != nil {
			return err
		}
		defer directory.Close()
		return action(member, directory)
	}
	return command
}

// requireConfirmation refuses command before it opens the data directory, which converts that of an earlier release.
func requireConfirmation(command *cobra.Command, isConfirmed *bool, message string) {
	command.PreRunE = func(*cobra.Command, []string) error {
		if !*isConfirmed {
			return errors.New(message)
		}
		return nil
	}
}

func newRecordExportCommand() *cobra.Command {
	command := &cobra.Command{Use: "export", Short: "Print the signing record as JSON", Args: cobra.NoArgs}
	return addRecordAction(command, func(_ *node.Member, directory *storage.Directory) error {
		exported, err := signer.ExportRecord(directory)
		if err == nil {
			err = signer.MarkExported(directory)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", exported)
		}
		return err
	})
}

func newRecordImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Merge an exported signing record into this host's; the result never allows more than either",
		Args:  cobra.ExactArgs(1),
	}
	return addRecordAction(command, func(member *node.Member, directory *storage.Directory) error {
		exported, err := os.ReadFile(command.Flags().Arg(0))
		if err != nil {
			return err
		}
		if err := signer.ImportRecord(directory, member.Chain, member.Keys.NodeKey.PublicKey(), exported); err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "imported the signing record of %s into %s\n", member.Keys.Name, directory.GetPath(signer.FileName))
		return nil
	})
}

func newRecordCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Give a host that lost its signing record an empty one, to end a halt",
		Long: `Give a host that lost its signing record an empty one.

While blocks become final, such a host recovers by itself. Use this only if finality has halted because a third of
the stake lost its records at once. The host may then sign a second header at the undecided height, so it counts
toward the 30% of dishonest stake until the next block is final.`,
		Args: cobra.NoArgs,
	}
	isConfirmed := command.Flags().Bool("accept-double-signing-risk", false, "confirm that finality has halted and that no copy of the record exists")
	requireConfirmation(command, isConfirmed, "an empty record may let this host sign twice at one height; read --help, then pass --accept-double-signing-risk")
	return addRecordAction(command, func(member *node.Member, directory *storage.Directory) error {
		if err := signer.ForceCreateRecord(directory, member.Chain, member.Keys.NodeKey.PublicKey()); err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "created an empty signing record for %s at %s\n", member.Keys.Name, directory.GetPath(signer.FileName))
		return nil
	})
}
