package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/node/config"
)

// overrideFlags are the shorthands for --set KEY=VALUE.
var overrideFlags = []struct{ name, key string }{
	{"data-dir", "data_directory"},
	{"mesh-address", "mesh_address"},
	{"api-address", "http.address"},
	{"profiling-address", "profiling_address"},
	{"log-level", "log_level"},
	{"log-format", "log_format"},
}

// ConfigFlags are the flags that name a node's configuration file and override its keys.
type ConfigFlags struct {
	command     *cobra.Command
	path        string
	assignments []string
}

// NewConfigFlags adds --config and the override flags to command.
func NewConfigFlags(command *cobra.Command) *ConfigFlags {
	flags := &ConfigFlags{command: command}
	command.Flags().StringVar(&flags.path, "config", config.FileName, "the node's configuration `file`")
	for _, override := range overrideFlags {
		command.Flags().String(override.name, "", "overrides "+override.key)
	}
	addSetFlag(command, &flags.assignments)
	return flags
}

func addSetFlag(command *cobra.Command, assignments *[]string) {
	command.Flags().StringArrayVar(assignments, "set", nil, "sets a configuration key, as `KEY=VALUE`, such as http.max_waiters=1000; repeatable")
}

// Load returns the validated configuration with the overrides applied.
func (f *ConfigFlags) Load(role api.Role) (*config.Config, error) {
	var overrides []string
	for _, override := range overrideFlags {
		if flag := f.command.Flags().Lookup(override.name); flag.Changed {
			overrides = append(overrides, config.FormatAssignment(override.key, flag.Value.String()))
		}
	}
	path := f.path
	if leafOverrides := listLeafOverrides(f.command.Flags()); role == api.RoleChecker && len(leafOverrides) > 0 {
		overrides = append(overrides, leafOverrides...)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && !f.command.Flags().Changed("config") {
			path = "" // A leaf needs only its keys.
		}
	}
	return config.Load(path, role, append(overrides, f.assignments...)...)
}

// listLeafOverrides returns the assignments of --genesis-hash and --seeds.
func listLeafOverrides(flags *pflag.FlagSet) (overrides []string) {
	if hash, _ := flags.GetString("genesis-hash"); flags.Changed("genesis-hash") {
		overrides = append(overrides, config.FormatAssignment("leaf.genesis_hash", hash))
	}
	if urls, _ := flags.GetStringSlice("seeds"); flags.Changed("seeds") {
		var elements []string
		for _, url := range urls {
			if url = strings.TrimSpace(url); url != "" {
				elements = append(elements, strconv.Quote(url))
			}
		}
		overrides = append(overrides, "leaf.seeds=["+strings.Join(elements, ",")+"]")
	}
	return overrides
}

// parseRole returns the role that a --role flag or an argument names: one with keys, or one of otherRoles.
func parseRole(text string, otherRoles ...api.Role) (api.Role, error) {
	roles := append([]api.Role{api.RoleProducer, api.RoleChecker}, otherRoles...)
	if !slices.Contains(roles, api.Role(text)) {
		return "", fmt.Errorf("role is %q, expected one of %q", text, roles)
	}
	return api.Role(text), nil
}

func newNodeCommand(role api.Role, summary string) *cobra.Command {
	command := &cobra.Command{Use: string(role), Short: summary, Args: cobra.NoArgs}
	flags := NewConfigFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := flags.Load(role)
		if err != nil {
			return err
		}
		return node.Run(command.Context(), role, configuration, node.Hooks{})
	}
	return command
}

func newProducerCommand() *cobra.Command {
	command := newNodeCommand(api.RoleProducer, "Run a producer until SIGINT or SIGTERM")
	command.AddCommand(newProducerStateCommands()...)
	return command
}

func newCheckerCommand() *cobra.Command {
	command := newNodeCommand(api.RoleChecker, "Run a host of checkers until SIGINT or SIGTERM")
	command.Example = "  bucketchain checker --config host-1/config.toml\n" +
		"  bucketchain checker --genesis-hash 5f1c... --seeds https://a.example,https://b.example,https://c.example"
	command.Flags().String("genesis-hash", "", "the chain ID; overrides leaf.genesis_hash")
	command.Flags().StringSlice("seeds", nil, "API `URLs` that supply a leaf's genesis and address book, separated by commas; overrides leaf.seeds")
	command.AddCommand(newRecordCommand())
	return command
}
