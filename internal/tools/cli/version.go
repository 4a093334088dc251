package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/protocol"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the build and protocol versions", Args: cobra.NoArgs}
	output := NewOutput(command)
	command.RunE = func(*cobra.Command, []string) error {
		result := struct {
			Version         string `json:"version"`
			ProtocolVersion int    `json:"protocol_version"`
			GoVersion       string `json:"go_version"`
		}{ProtocolVersion: protocol.MaxRulesVersion, GoVersion: runtime.Version()}
		if build, ok := debug.ReadBuildInfo(); ok {
			result.Version = build.Main.Version
		}
		return output.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "bucketchain %s, protocol version %d, %s\n", result.Version, result.ProtocolVersion, result.GoVersion)
		})
	}
	return command
}
