package cli

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerTypePattern = regexp.MustCompile(`^u?int\d*$`)
	// decimalPattern captures the minus sign and the digits after leading zeros.
	decimalPattern = regexp.MustCompile(`^\s*(?:\+|(-))?(?:0_?)*(\d+(?:_\d+)*)\s*$`)
)

// decimalValue makes an integer flag decimal. pflag alone reads 0100 as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	match := decimalPattern.FindStringSubmatch(text)
	if match == nil {
		return errors.New("expected a whole number in decimal digits")
	}
	return v.Value.Set(match[1] + match[2])
}

// makeIntegerFlagsDecimal applies decimalValue to every integer flag of command and its subcommands.
func makeIntegerFlagsDecimal(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if integerTypePattern.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		makeIntegerFlagsDecimal(subcommand)
	}
}
