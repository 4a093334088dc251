// Package cli implements the commands of bucketchain, one file per command.
//
// A command prints its result on standard output, and progress and logs on standard error. Its context is
// cancelled by SIGINT or SIGTERM.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// NewRootCommand returns the bucketchain command with every subcommand.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "bucketchain",
		Short: "A payment chain whose blocks are final only after sampled checker committees verify every bucket",
	}
	root.AddCommand(
		newCheckerCommand(),
		newConfigCommand(),
		newDevnetCommand(),
		newDKGCommand(),
		newGatewayCommand(),
		newGenesisCommand(),
		newInitCommand(),
		newKeysCommand(),
		newMigrateCommand(),
		newOddsCommand(),
		newProducerCommand(),
		newWalletCommand(),
		newNotifyCommand(),
		newSponsorCommand(),
		newStakeCommand(),
		newFraudCommand(),
		newBenchCommand(),
		newAuditCommand(),
		newTraceCommand(),
		newVersionCommand(),
	)
	return root
}

// Execute runs root with the process's arguments and returns the exit status.
// The first SIGINT or SIGTERM cancels the command's context, and a second one ends the process.
func Execute(root *cobra.Command) int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	context.AfterFunc(ctx, stopSignals)
	wrapFlagValues(root)
	addUsageToArgumentErrors(root)
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintf(root.ErrOrStderr(), "%s: %s\n", root.Name(), redactURLs(err.Error()))
		return 1
	}
	return 0
}

var urlSecretPattern = regexp.MustCompile(`(://)(?:\S*@)?([^\s?"]*)(?:\?[^\s"]*)?`)

// redactURLs removes the user information and query of each URL. pflag and cobra quote whole arguments in their errors.
func redactURLs(message string) string { return urlSecretPattern.ReplaceAllString(message, "$1$2") }

// addUsageToArgumentErrors makes a wrong argument count name the arguments that command and its subcommands take.
func addUsageToArgumentErrors(command *cobra.Command) {
	if check := command.Args; check != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := check(command, arguments); err != nil {
				return fmt.Errorf("%w; usage: %s", err, command.UseLine())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}

// newGroupCommand returns a command that only holds subcommands. An unknown subcommand is an error.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

// requireFlags marks flags that command has already defined as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// rejectEmptyFlags catches an unset shell variable. As the default, an empty --id or --state-dir would pay again,
// and an empty --genesis-hash or --public would skip a check.
func rejectEmptyFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" && flag.Name != "memo" && flag.Name != "cursor" {
			err = fmt.Errorf("--%s is empty; give it a value, or omit it for the default", flag.Name)
		}
	})
	return err
}
