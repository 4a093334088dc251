package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/cli"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

// nodeFlags select the faults of one node.
type nodeFlags struct {
	scenario, faultsPath, controlAddress, claimDirectory string
	behaviors                                            []string
	// template holds the arguments of each of behaviors.
	template byzantine.Instruction
}

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a node of a test network, with faults",
		Example: "  bucketchain-chaos node --config checker-7/config.toml --scenario invalid-bucket --from-number 60\n" +
			"  bucketchain-chaos node --config producer-0/config.toml --behavior uneven-buckets --from-number 10",
		Args: cobra.NoArgs,
	}
	var selected nodeFlags
	configFlags, flags := cli.NewConfigFlags(command), command.Flags()
	flags.StringVar(&selected.scenario, "scenario", "", "take the behaviors that this scenario assigns to the node, which may be none")
	flags.StringSliceVar(&selected.behaviors, "behavior", nil, "`names` that 'list --behaviors' prints, separated by commas")
	flags.Uint64Var(&selected.template.FromNumber, "from-number", 1, "first block number of --scenario and --behavior")
	flags.Uint64Var(&selected.template.UntilNumber, "until-number", 0, "block number at which --behavior ends (default: never)")
	flags.DurationVar(&selected.template.Duration, "halt-duration", 5*time.Second, "time for which a --behavior that halts finality persists")
	flags.StringVar((*string)(&selected.template.Phase), "phase", "", fmt.Sprint("phase of the exit behaviors, one of ", byzantine.Phases))
	flags.StringVar(&selected.faultsPath, "faults", "", "JSON `file` with further faults, read at the start if it exists")
	flags.StringVar(&selected.controlAddress, "control-address", "", "loopback `address` on which to take new faults and report on them")
	flags.StringVar(&selected.claimDirectory, "claim-dir", "", "`directory` that all nodes share, for exit-as-first-finder")
	coreCount := flags.Int("cores", 0, "most cores that run Go code at once, as GOMAXPROCS (default: all)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		runtime.GOMAXPROCS(*coreCount)
		path, _ := flags.GetString("config")
		applyReleaseFile(path)
		role, err := readRole(path)
		if err != nil {
			return err
		}
		configuration, err := configFlags.Load(role)
		if err != nil {
			return err
		}
		if role == api.RoleGateway || len(configuration.Leaf.Seeds) > 0 { // Neither has a genesis to check its faults against.
			return node.Run(command.Context(), role, configuration, node.Hooks{})
		}
		return selected.runNode(command.Context(), role, configuration)
	}
	return command
}

// readRole returns the role of the keys, whose path is the same in the configuration of either role.
func readRole(configPath string) (api.Role, error) {
	configuration, err := config.Load(configPath, api.RoleChecker)
	if err != nil {
		return "", err
	}
	if configuration.Gateway.GenesisHash != "" {
		return api.RoleGateway, nil
	}
	private, err := keys.LoadPrivate(configuration.KeysFile)
	if err != nil {
		return "", err
	}
	return private.Role, nil
}

func (f *nodeFlags) runNode(ctx context.Context, role api.Role, configuration *config.Config) error {
	member, err := node.LoadMember(configuration, role)
	if err != nil {
		return err
	}
	chain, self := member.Chain, wire.Peer(member.Index)
	if role == api.RoleChecker {
		self = positions.GetHostPeer(chain, member.Index)
	}
	if !chain.IsTestNetwork {
		return fmt.Errorf("chain %q is not a test network, and faults are injected into no other", chain.Name)
	}
	faults, err := f.collectFaults(chain, self)
	if err != nil {
		return err
	}
	injector := byzantine.NewInjector(byzantine.Options{
		Faults: faults,
		Exit: func() {
			// The scenario reads the cause of the exit from the log.
			node.FlushLog()
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // a process may always signal itself
		},
		Claim: func(key string) bool { return f.claimKey(key, member.Keys.Name) },
	})
	hooks := node.Hooks{
		WrapDatabase: injector.WrapDatabase, EditProducerOptions: injector.EditProducerOptions, EditCheckerOptions: injector.EditCheckerOptions,
		WrapProducerService: injector.WrapProducerService, WrapHandler: injector.WrapHandler, WrapLinks: injector.WrapLinks,
	}
	if f.controlAddress != "" {
		if err := checkControlAddress(f.controlAddress); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", f.controlAddress)
		if err != nil {
			return err
		}
		defer listener.Close()
		refusal := newAPIRefusal(self%2 == 0)
		hooks.WrapAPI = refusal.wrapAPI
		hooks.WrapHandler = func(handler wire.Handler) wire.Handler {
			handler = injector.WrapHandler(handler)
			go serveControl(listener, injector, refusal)
			return handler
		}
	}
	return node.Run(ctx, role, configuration, hooks)
}

func (f *nodeFlags) collectFaults(chain *protocol.Chain, self wire.Peer) (faults byzantine.Faults, err error) {
	if file, err := os.Open(f.faultsPath); err == nil {
		defer file.Close()
		if faults, err = decodeFaults(file); err != nil {
			return faults, fmt.Errorf("%s: %w", f.faultsPath, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return faults, err
	}
	if f.scenario != "" {
		scenario := scenarios[f.scenario]
		if scenario == nil || !scenario.SupportsRemote {
			return faults, fmt.Errorf("--scenario is %q, expected one that 'list --json' marks with supports_remote", f.scenario)
		}
		faults.Behaviors = append(faults.Behaviors, scenario.listBehaviors(chain, self, f.template.FromNumber)...)
	}
	for _, name := range f.behaviors {
		instruction := f.template
		instruction.Name = name
		faults.Behaviors = append(faults.Behaviors, instruction)
	}
	return faults, faults.Validate(chain, self)
}

// claimKey creates a link from key to the node's name, which fails if another node has done so.
func (f *nodeFlags) claimKey(key, name string) bool {
	return f.claimDirectory != "" && os.Symlink(name, filepath.Join(f.claimDirectory, key)) == nil
}
