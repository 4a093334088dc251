package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/odds"
	"github.com/sitarapay/bucketchain/protocol"
)

func newOddsCommand() *cobra.Command {
	command := &cobra.Command{Use: "odds", Short: "Compute the odds that a committee is captured or a block stalls", Args: cobra.NoArgs}
	output, flags, defaults := NewOutput(command), command.Flags(), protocol.NewDefaultParameters()
	var inputs odds.Inputs
	flags.IntVar(&inputs.CheckerCount, "checkers", int(defaults.CheckerCount), "checkers in the pool")
	flags.IntVar(&inputs.BucketCount, "buckets", int(defaults.BucketCount), "committees per draw")
	flags.IntVar(&inputs.MaxDraws, "max-draws", int(defaults.MaxDraws), "draws per block")
	flags.IntVar(&inputs.CommitteeSize, "committee-size", 0, "checkers per committee (default: checkers / buckets)")
	flags.DurationVar(&inputs.BlockInterval, "block-interval", defaults.BlockInterval(), "time between blocks")
	flags.Float64Var(&inputs.DishonestFraction, "dishonest", genesis.DishonestFraction, "fraction of the stake that signs anything")
	flags.Float64Var(&inputs.SilentFraction, "silent", 0, "fraction of the stake that signs nothing (default: the value of --dishonest)")
	command.RunE = func(*cobra.Command, []string) error {
		if !flags.Changed("silent") {
			inputs.SilentFraction = inputs.DishonestFraction
		}
		result, err := odds.Compute(inputs)
		if err != nil {
			return err
		}
		return output.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Committees of %d with a quorum of %d; buckets: %d, draws: %d\n", result.CommitteeSize, result.CommitteeQuorum, inputs.BucketCount, inputs.MaxDraws)
			fmt.Fprintf(writer, "With %d of %d checkers dishonest\n", result.DishonestCount, inputs.CheckerCount)
			fmt.Fprintf(writer, "  one committee is captured     %.3g\n", result.CommitteeCaptureProbability)
			fmt.Fprintf(writer, "  mean time to a capture        %s\n", formatYears(result.YearsToCapture))
			fmt.Fprintf(writer, "With %d of %d checkers silent\n", result.SilentCount, inputs.CheckerCount)
			fmt.Fprintf(writer, "  one committee lacks a quorum  %.3g\n", result.CommitteeStallProbability)
			fmt.Fprintf(writer, "  a block stalls                %.3g\n", result.BlockStallProbability)
		})
	}
	return command
}

func formatYears(years *float64) string {
	switch {
	case years == nil:
		return "never"
	case *years < 1:
		return fmt.Sprintf("%.3g days", *years*365.25)
	default:
		return fmt.Sprintf("%.3g years", *years)
	}
}
