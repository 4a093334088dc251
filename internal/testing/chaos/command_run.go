package chaos

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/tools/cli"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
)

// NewRootCommand returns the bucketchain-chaos command with every subcommand.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "bucketchain-chaos", Short: "Fault scenarios and misbehaving nodes for test networks"}
	root.AddCommand(newListCommand(), newRunCommand(), newNodeCommand())
	return root
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Name the scenarios", Args: cobra.NoArgs}
	output := cli.NewOutput(command)
	listsBehaviors := command.Flags().Bool("behaviors", false, "name the behaviors of 'node --behavior' instead")
	command.RunE = func(*cobra.Command, []string) error {
		result := map[string]any{"scenarios": listScenarios(), "behaviors": byzantine.ListDefinitions()}
		return output.PrintResult(result, func(writer io.Writer) {
			table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
			defer table.Flush()
			if *listsBehaviors {
				for _, definition := range byzantine.ListDefinitions() {
					fmt.Fprintf(table, "%s\t%s\t%s\n", definition.Name, definition.Role, definition.Summary)
				}
				return
			}
			for _, scenario := range listScenarios() {
				fmt.Fprintf(table, "%s\t%s\n", scenario.Name, scenario.Summary)
			}
		})
	}
	return command
}

// newRunCommand has one subcommand per scenario, because each has its own defaults.
func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Start a network, apply load and a scenario, and audit it",
		RunE: func(_ *cobra.Command, arguments []string) error {
			return fmt.Errorf("the arguments are %q, expected a scenario that 'bucketchain-chaos list' names", arguments)
		},
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
	}
	for _, scenario := range listScenarios() {
		command.AddCommand(newScenarioCommand(scenario))
	}
	return command
}

func newScenarioCommand(scenario *Scenario) *cobra.Command {
	command := &cobra.Command{Use: scenario.Name, Short: scenario.Summary, Args: cobra.NoArgs}
	output, settings, flags := cli.NewOutput(command), scenario.newSettings(), command.Flags()
	devnet.AddSizeFlags(flags, &settings.Size)
	settings.Load.AddFlags(flags)
	flags.Lookup("duration").Usage = "least time for which to offer --rate; the load continues until the scenario ends"
	flags.Lookup("seed").Usage = "seed of the generated traffic and of the scenario's choices (default: a fresh one)"
	flags.DurationVar(&settings.Timeout, "scenario-timeout", settings.Timeout, "longest time that the scenario may take")
	flags.StringVar(&settings.Directory, "dir", "", "new `directory` for the network, logs and history (default: a temporary one, kept only after a failure)")
	flags.StringArrayVar(&settings.ConfigAssignments, "set", settings.ConfigAssignments, "sets a configuration key of every node, as `KEY=VALUE`; repeatable")
	if scenario.SupportsRemote {
		flags.StringVar(&settings.GenesisPath, "genesis", "", "genesis `file` of a remote network whose nodes run 'node --scenario "+scenario.Name+"'")
		flags.StringSliceVar(&settings.Endpoints, "endpoints", nil, "API `URLs` of the remote producers and hosts, separated by commas")
		flags.Uint64Var(&settings.FromNumber, "from-number", 0, "the --from-number of the remote nodes")
		command.MarkFlagsRequiredTogether("genesis", "endpoints", "from-number")
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := settings.Load.Validate(); err != nil {
			return err
		}
		settings.Seed = settings.Load.Seed
		result, err := runScenario(command.Context(), scenario, settings, output.PrintProgress)
		return errors.Join(err, output.PrintResult(result, result.writeText))
	}
	return command
}
