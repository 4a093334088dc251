package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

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
	return config.Load(f.path, role, append(overrides, f.assignments...)...)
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
	command.AddCommand(newRecordCommand())
	return command
}
