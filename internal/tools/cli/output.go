package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// Output prints a command's result and progress.
type Output struct {
	command *cobra.Command
	// IsJSON is the value of --json.
	IsJSON bool
}

// NewOutput adds --json to command and returns its printer.
func NewOutput(command *cobra.Command) *Output {
	output := &Output{command: command}
	command.Flags().BoolVar(&output.IsJSON, "json", false, "print the result as one JSON object")
	return output
}

// PrintResult writes result to standard output as one JSON object with --json, and calls writeText otherwise.
// A command calls it at most once.
func (o *Output) PrintResult(result any, writeText func(writer io.Writer)) error {
	writer := bufio.NewWriter(o.command.OutOrStdout())
	if o.IsJSON {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		if err := encoder.Encode(result); err != nil {
			return err
		}
	} else {
		writeText(writer)
	}
	return writer.Flush()
}

// PrintProgress writes one line to standard error.
func (o *Output) PrintProgress(format string, arguments ...any) {
	fmt.Fprintf(o.command.ErrOrStderr(), format+"\n", arguments...)
}
