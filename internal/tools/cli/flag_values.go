package cli

import (
	"errors"
	"regexp"
	"strings"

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

// listValue trims the elements of a comma-separated flag and drops the empty ones, so "a, b," equals "a,b".
type listValue struct {
	pflag.Value
	pflag.SliceValue
}

func (v listValue) Set(text string) error {
	if err := v.Value.Set(text); err != nil {
		return err
	}
	var elements []string
	for _, element := range v.GetSlice() {
		if element = strings.TrimSpace(element); element != "" {
			elements = append(elements, element)
		}
	}
	return v.Replace(elements)
}

// wrapFlagValues applies decimalValue and listValue to the flags of command and its subcommands.
func wrapFlagValues(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if integerTypePattern.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		} else if flag.Value.Type() == "stringSlice" {
			flag.Value = listValue{flag.Value, flag.Value.(pflag.SliceValue)}
		}
	})
	for _, subcommand := range command.Commands() {
		wrapFlagValues(subcommand)
	}
}
