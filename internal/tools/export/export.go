// Package export computes the state after a final number from a gateway's snapshots and blocks, and checks everything
// that it writes against the certificates.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// blockBatchSize is the count of blocks that are read and verified at once.
const blockBatchSize = 16

// Options holds the arguments of Run.
type Options struct {
	Chain         *protocol.Chain
	DataDirectory fs.FS
	// ReadBlock returns an unverified final block, and is safe for concurrent use. For number 0, it returns only the
	// highest certificate that the gateway has seen.
	ReadBlock func(number uint64) (*wire.FinalBlock, error)
	// Number selects the state, and is 0 for the last final one.
	Number          uint64
	OutputDirectory string
	// TransfersFile, if not empty, receives the transfers from block FirstNumber to Number as CSV.
	TransfersFile string
	FirstNumber   uint64
	// OnNumber, if not nil, gets the selected number before any state or block is read.
	OnNumber func(number uint64)
}

// Result describes an export.
type Result struct {
	genesis.StateSummary
	// TransferCount is nil without a TransfersFile.
	TransferCount *int
}

// Run writes the state and its certificate, in the form that genesis.ReadFinalState reads.
func Run(ctx context.Context, options Options) (_ *Result, err error) {
	// The table is written last, so its refusal would otherwise follow the whole replay.
	if _, err := os.Lstat(options.TransfersFile); err == nil {
		return nil, fmt.Errorf("%s: %w, and is never overwritten", options.TransfersFile, fs.ErrExist)
	}
	if options.Number == 0 {
		highest, err := options.ReadBlock(0)
		if err != nil {
			return nil, err
		} else if options.Number = highest.Certificate.Header.Number; options.Number == 0 {
			return nil, errors.New("the gateway has no final block")
		}
	}
	if options.FirstNumber < 1 || options.FirstNumber > options.Number {
		return nil, fmt.Errorf("the first number of the transfers is %d, expected 1 to %d", options.FirstNumber, options.Number)
	}
	if options.OnNumber != nil {
		options.OnNumber(options.Number)
	}
	certificate, accounts, err := blockstore.ReadSnapshotBefore(options.Chain, options.DataDirectory, options.Number)
	if err != nil {
		return nil, err
	}
	// The final state root covers these blocks, so their own certificates need no check.
	replay := accounts.NewReplay()
	err = visitBlocks(ctx, certificate.Header.Number+1, options.Number, options.ReadBlock, func(final *wire.FinalBlock) error {
		certificate = &final.Certificate
		return replay.AddBlock(options.Chain.GetEpoch(certificate.Header.Number), certificate.Header.Number, certificate.Header.StateRoot, final.Block.Transfers)
	})
	if err := cmp.Or(err, replay.Flush()); err != nil {
		return nil, fmt.Errorf("computing the state after number %d: %w", options.Number, err)
	}
	result := &Result{}
	if result.StateSummary, err = genesis.WriteFinalState(options.OutputDirectory, options.Chain, accounts.OpenSnapshot(), certificate); err != nil || options.TransfersFile == "" {
		return result, err
	}
	table := &transferTable{Options: options, ctx: ctx}
	result.TransferCount = &table.rowCount
	if err := durablefile.Create(options.TransfersFile, durablefile.Public, table); err != nil {
		return nil, errors.Join(err, genesis.RemoveFinalState(options.OutputDirectory))
	}
	return result, nil
}

// visitBlocks calls read concurrently for the numbers from first to last, and visit in order.
func visitBlocks[T any](ctx context.Context, first, last uint64, read func(number uint64) (T, error), visit func(T) error) error {
	for ; first <= last; first += blockBatchSize {
		values := make([]T, min(last-first, blockBatchSize-1)+1)
		err := parallel.RunChunks(len(values), 1, func(index, _ int) (err error) {
			values[index], err = read(first + uint64(index))
			return cmp.Or(ctx.Err(), err)
		})
		for index := 0; index < len(values) && err == nil; index++ {
			err = visit(values[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
