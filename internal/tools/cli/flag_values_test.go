package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	var checkFlags func(*cobra.Command)
	checkFlags = func(command *cobra.Command) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if strings.Contains(flag.Value.Type(), "int") {
				if err := flag.Value.Set("0100"); err != nil || flag.Value.String() != "100" || flag.Value.Set("0x10") == nil {
					t.Errorf("%s --%s is %s with error %v, expected 100", command.CommandPath(), flag.Name, flag.Value, err)
				}
			}
		})
		for _, subcommand := range command.Commands() {
			checkFlags(subcommand)
		}
	}
	root := NewRootCommand()
	wrapFlagValues(root)
	checkFlags(root)
	for _, text := range []string{"100", "0100", "+00100", " 100\r", "0_100"} {
		if _, stdout, stderr := runCommand([]string{"odds", "--buckets", "1", "--committee-size", "00", "--checkers", text}); !strings.Contains(stdout, "Committees of 100 ") {
			t.Errorf("--checkers %q printed %s%s", text, stdout, stderr)
		}
	}
}

func TestListFlagsIgnoreSpacesAndEmptyElements(t *testing.T) {
	command := &cobra.Command{}
	names := command.Flags().StringSlice("names", nil, "")
	wrapFlagValues(command)
	if err := command.ParseFlags([]string{"--names", "a, b,", "--names", "", "--names", " c\r"}); err != nil || !slices.Equal(*names, []string{"a", "b", "c"}) {
		t.Errorf("--names is %q with error %v, expected a, b and c", *names, err)
	}
}
