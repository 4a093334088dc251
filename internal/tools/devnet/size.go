package devnet

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// NewDefaultSize returns a network that runs on 2 cores and has committees of the full-scale size, 200.
func NewDefaultSize() genesis.Size {
	size := genesis.Size{ProducerCount: 4, HostCount: 4, AccountCount: 10_000, Parameters: protocol.NewDefaultParameters()}
	size.CheckerCount, size.BucketCount = 2000, 10
	return size
}

// AddSizeFlags defines the flags that set size, with its current values as the defaults.
func AddSizeFlags(flags *pflag.FlagSet, size *genesis.Size) {
	flags.IntVar(&size.ProducerCount, "producers", size.ProducerCount, "producer processes")
	flags.IntVar(&size.HostCount, "hosts", size.HostCount, "mesh host processes; all hosts share the checkers evenly")
	flags.IntVar(&size.LeafHostCount, "leaf-hosts", size.LeafHostCount, "further host processes, which accept no connection from nodes")
	flags.Uint32Var(&size.CheckerCount, "checkers", size.CheckerCount, "checkers in the pool")
	flags.Uint64Var(&size.AccountCount, "accounts", size.AccountCount, "derived accounts, each with a balance of 1000000000")
	genesis.AddParameterFlags(flags, &size.Parameters)
	genesis.AddEpochFlags(flags, &size.Epochs)
	flags.BoolVar(&size.IsVersion2, "version-2", size.IsVersion2, "create a chain of protocol version 2, to rehearse a migration")
}

// checkSizeFlags returns an error for each size flag that was given with a value other than that of chain.
// The flags of version 3 may have any value before a migration.
func checkSizeFlags(given *pflag.FlagSet, chain *protocol.Chain) error {
	existing := pflag.NewFlagSet("existing", pflag.ContinueOnError)
	size := genesis.GetSize(chain)
	AddSizeFlags(existing, &size)
	migrating := pflag.NewFlagSet("migrating", pflag.ContinueOnError)
	if !size.Epochs.IsSet() {
		genesis.AddEpochFlags(migrating, &genesis.EpochOptions{})
	}
	var conflicts []error
	given.Visit(func(flag *pflag.Flag) {
		if actual := existing.Lookup(flag.Name); actual != nil && migrating.Lookup(flag.Name) == nil && actual.Value.String() != flag.Value.String() {
			conflicts = append(conflicts, fmt.Errorf("--%s is %s, but the existing network has %s; omit the flag or use another --dir", flag.Name, flag.Value, actual.Value))
		}
	})
	return errors.Join(conflicts...)
}
