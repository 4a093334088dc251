package genesis

import (
	"errors"
	"math"
	"time"

	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/protocol"
)

// AddParameterFlags defines a flag for each parameter but the checker count, with its current value as the default.
func AddParameterFlags(flags *pflag.FlagSet, parameters *protocol.Parameters) {
	flags.Uint32Var(&parameters.BucketCount, "buckets", parameters.BucketCount, "buckets per block, each with its own committee")
	flags.Var((*millisecondsFlag)(&parameters.BlockIntervalMS), "block-interval", "time between blocks")
	flags.Uint32Var(&parameters.PipelineDepth, "pipeline-depth", parameters.PipelineDepth, "blocks in flight, 1 or 2")
	flags.Uint32Var(&parameters.MaxDraws, "max-draws", parameters.MaxDraws, "committee draws per block; 1 turns backup committees off")
	flags.Uint32Var(&parameters.MaxBlockTransactions, "max-block-transactions", parameters.MaxBlockTransactions, "transactions per block, besides listed ones")
	flags.Uint32Var(&parameters.MaxPayloadSize, "max-payload-size", parameters.MaxPayloadSize, "bytes per bucket payload")
	flags.Var((*millisecondsFlag)(&parameters.MaxClockDriftMS), "max-clock-drift", "how far a block's timestamp may be ahead of a host's clock")
	flags.Uint32Var(&parameters.ListAuthorCount, "list-authors", parameters.ListAuthorCount, "inclusion list authors that may propose at a time")
	flags.Uint32Var(&parameters.MaxListTransactions, "max-list-transactions", parameters.MaxListTransactions, "most transactions per inclusion list")
	flags.Uint64Var(&parameters.MinFee, "min-fee", parameters.MinFee, "lowest fee of a transfer")
}

// millisecondsFlag is a count of milliseconds that is written as a Go duration.
type millisecondsFlag uint32

func (m *millisecondsFlag) String() string { return (time.Duration(*m) * time.Millisecond).String() }

func (m *millisecondsFlag) Type() string { return "duration" }

func (m *millisecondsFlag) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil {
		return err
	}
	if duration <= 0 || duration%time.Millisecond != 0 || duration.Milliseconds() > math.MaxUint32 {
		return errors.New("expected a positive whole number of milliseconds below 2^32")
	}
	*m = millisecondsFlag(duration.Milliseconds())
	return nil
}
