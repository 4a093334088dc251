package cli

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/config"
)

// overrideFlag is a shorthand for --set key=VALUE.
type overrideFlag struct{ name, key string }

var commonOverrides = []overrideFlag{
	{"data-dir", "data_directory"},
	{"mesh-address", "mesh_address"},
	{"public-address", "public_address"},
	{"api-address", "http.address"},
	{"profiling-address", "profiling_address"},
	{"log-level", "log_level"},
	{"log-format", "log_format"},
}

// ConfigFlags are the flags that name a node's configuration file and override its keys.
type ConfigFlags struct {
	command     *cobra.Command
	path        string
	overrides   []overrideFlag
	assignments []string
}

// NewConfigFlags adds --config and the override flags to command.
func NewConfigFlags(command *cobra.Command) *ConfigFlags {
	flags := &ConfigFlags{command: command, overrides: slices.Clone(commonOverrides)}
	command.Flags().StringVar(&flags.path, "config", config.FileName, "the node's configuration `file`")
	for _, override := range commonOverrides {
		command.Flags().String(override.name, "", "overrides "+override.key)
	}
	addSetFlag(command, &flags.assignments)
	return flags
}

func addSetFlag(command *cobra.Command, assignments *[]string) {
	command.Flags().StringArrayVar(assignments, "set", nil, "sets a configuration key, as `KEY=VALUE`, such as http.max_waiters=1000; repeatable")
}

// addChainSourceFlags adds --genesis-hash and a list of URLs named urlKey, which override those keys of section.
func (f *ConfigFlags) addChainSourceFlags(section, urlKey, urlUsage string) {
	f.command.Flags().String("genesis-hash", "", "the chain ID; overrides "+section+".genesis_hash")
	f.command.Flags().StringSlice(urlKey, nil, urlUsage+", separated by commas; overrides "+section+"."+urlKey)
	f.overrides = append(f.overrides, overrideFlag{"genesis-hash", section + ".genesis_hash"}, overrideFlag{urlKey, section + "." + urlKey})
}

// Load returns the validated configuration with the overrides applied.
func (f *ConfigFlags) Load(role api.Role) (*config.Config, error) {
	flags, path := f.command.Flags(), f.path
	if hash, _ := flags.GetString("genesis-hash"); flags.Changed("genesis-hash") {
		if hash == "" { // An unset shell variable must not turn the check of the genesis off.
			return nil, errors.New("--genesis-hash is empty, expected the chain ID")
		}
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && !flags.Changed("config") {
			path = "" // A leaf needs only its keys.
		}
	}
	var assignments []string
	for _, override := range f.overrides {
		flag := flags.Lookup(override.name)
		if !flag.Changed {
			continue
		}
		assignment := config.FormatAssignment(override.key, flag.Value.String())
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			assignment = config.FormatListAssignment(override.key, list.GetSlice())
		}
		assignments = append(assignments, assignment)
	}
	return config.Load(path, role, append(assignments, f.assignments...)...)
}
