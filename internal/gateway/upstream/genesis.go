package upstream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	maxGenesisSize       = 256 << 20
	genesisRetryInterval = 250 * time.Millisecond
	genesisLogInterval   = 10 * time.Second
)

// FetchGenesis returns the genesis with a pinned hash from any upstream. It waits for one that answers, and fails if
// every upstream serves another genesis. The result lacks the proofs of possession only if no upstream supplies valid ones.
func FetchGenesis(ctx context.Context, urls []string, hash protocol.Hash, logger *slog.Logger) (*protocol.Genesis, error) {
	httpClient := client.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	for warnings := (&rate.Sometimes{Interval: genesisLogInterval}); ctx.Err() == nil; timing.Sleep(ctx, genesisRetryInterval) {
		var errs []error
		var incomplete *protocol.Genesis
		for download := range downloadGeneses(ctx, urls, httpClient) {
			genesis, err := verifyGenesis(ctx, download, hash, logger)
			switch {
			case ctx.Err() != nil:
				return nil, context.Cause(ctx)
			case err != nil:
				errs = append(errs, fmt.Errorf("%s: %w", download.url, err))
			case len(genesis.PossessionProofs) == 0:
				incomplete = genesis
			default:
				return genesis, nil
			}
		}
		if incomplete != nil {
			return incomplete, nil
		}
		if !slices.ContainsFunc(errs, func(err error) bool { return !errors.Is(err, protocol.ErrInvalid) }) {
			return nil, errs[0]
		}
		warnings.Do(func() {
			logger.Warn("no upstream or seed has supplied the genesis yet", "error", errors.Join(errs[:min(len(errs), 8)]...))
		})
	}
	return nil, context.Cause(ctx)
}

func verifyGenesis(ctx context.Context, download genesisDownload, hash protocol.Hash, logger *slog.Logger) (*protocol.Genesis, error) {
	if download.err != nil {
		return nil, download.err
	}
	genesis, err := protocol.ParseGenesis(download.data)
	if err != nil {
		return nil, err
	}
	if _, err := genesis.Light().Open(hash); err != nil {
		return nil, err
	}
	// The hash covers neither the predecessor's certificate nor the proofs.
	if err := genesis.Light().CheckPredecessorCertificate(); err != nil {
		return nil, fmt.Errorf("predecessor_certificate: %w", err)
	}
	if len(genesis.PossessionProofs) > 0 {
		logger.Info("verifying the proofs of possession of the fetched genesis", "checker_count", genesis.Spec.CheckerCount)
		result := make(chan error, 1)
		go func() { result <- genesis.Verify() }()
		select {
		case err := <-result:
			return genesis, err
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	_, err = genesis.Open()
	return genesis, err
}
