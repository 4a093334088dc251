package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the release, the protocol version and the build", Args: cobra.NoArgs}
	output := NewOutput(command)
	command.RunE = func(*cobra.Command, []string) error {
		result := struct {
			Version         string `json:"version"`
			Build           string `json:"build"`
			ProtocolVersion int    `json:"protocol_version"`
			GoVersion       string `json:"go_version"`
		}{Version: api.Release, ProtocolVersion: protocol.MaxRulesVersion, GoVersion: runtime.Version()}
		if build, ok := debug.ReadBuildInfo(); ok {
			result.Build = build.Main.Version
		}
		return output.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "bucketchain %s, protocol version %d, %s, build %s\n", result.Version, result.ProtocolVersion, result.GoVersion, result.Build)
		})
	}
	return command
}
