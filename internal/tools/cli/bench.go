package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/history"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench (--dir D | --genesis FILE --endpoints URL,...) (--rate R --duration T | --trace FILE)",
		Short: "Offer open-loop load to a test network and verify every receipt",
		Long: "Offer open-loop load to a test network through its HTTP API and verify every receipt.\n" +
			"The exit status is not zero if any answer fails verification.",
		Example: "  bucketchain bench --dir devnet --rate 5000 --duration 60s --history history.jsonl --json",
		Args:    cobra.NoArgs,
	}
	output, network := NewOutput(command), addNetworkFlags(command)
	options := bench.Options{Load: bench.NewDefaultLoad(), PrintProgress: output.PrintProgress}
	options.AddFlags(command.Flags())
	command.Flags().StringSliceVar(&options.PreferredEndpoints, "preferred-endpoints", nil, "the `URLs` among the endpoints that phones ask first while they work")
	historyPath := command.Flags().String("history", "", "write the client history, for audit, to `file`")
	samplesPath := command.Flags().String("samples", "", "write the result in the form that 'bench merge' combines to `file`")
	command.MarkFlagsMutuallyExclusive("trace", "rate")
	command.MarkFlagsMutuallyExclusive("trace", "duration")
	network.includesLeaves = true
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := options.Validate(); err != nil {
			return err
		}
		if options.Chain, options.Endpoints, err = network.loadNetwork(); err != nil {
			return err
		}
		if *historyPath != "" {
			if options.History, err = history.Create(*historyPath, options.Chain.ID); err != nil {
				return err
			}
		}
		result, err := bench.Run(command.Context(), options)
		if err = errors.Join(err, options.History.Close()); result == nil {
			return err
		}
		if *samplesPath != "" {
			err = errors.Join(err, result.Samples.Save(*samplesPath))
		}
		return errors.Join(err, printBenchResult(output, result))
	}
	command.AddCommand(newBenchMergeCommand())
	return command
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the --samples files of the generators of one run",
		Args:  cobra.MinimumNArgs(1),
	}
	output := NewOutput(command)
	command.RunE = func(_ *cobra.Command, paths []string) (err error) {
		parts := make([]*bench.Samples, len(paths))
		for index, path := range paths {
			if parts[index], err = bench.LoadSamples(path); err != nil {
				return err
			}
		}
		merged, err := bench.MergeSamples(parts)
		if err != nil {
			return err
		}
		return printBenchResult(output, merged.Summarize())
	}
	return command
}

// printBenchResult prints result, and fails if it holds a wrong answer.
func printBenchResult(output *Output, result *bench.Result) error {
	return errors.Join(output.PrintResult(result, result.WriteText), result.CheckAnswers())
}
