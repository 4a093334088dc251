package upstream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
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
	agreementTimeout     = 5 * time.Second
)

// FetchGenesis returns the genesis with a pinned hash from any upstream. It waits for one that answers, and fails if
// every upstream serves another genesis. The result lacks the proofs of possession only if no upstream supplies valid ones.
func FetchGenesis(ctx context.Context, urls []string, hash protocol.Hash, logger *slog.Logger) (*protocol.Genesis, error) {
	httpClient := client.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	for warnings := (&rate.Sometimes{Interval: genesisLogInterval}); ctx.Err() == nil; timing.Sleep(ctx, genesisRetryInterval) {
		genesis, errs := compareGeneses(ctx, urls, httpClient, hash, logger)
		switch {
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case genesis != nil:
			return genesis, nil
		case !slices.ContainsFunc(errs, func(err error) bool { return !errors.Is(err, protocol.ErrInvalid) }):
			return nil, errs[0]
		}
		warnings.Do(func() {
			logger.Warn("no upstream or seed has supplied the genesis yet", "error", errors.Join(errs[:min(len(errs), 8)]...))
		})
	}
	return nil, context.Cause(ctx)
}

// compareGeneses asks each upstream at most once. Only the predecessor's genesis could verify the signatures of a
// predecessor certificate, so it waits for two upstreams to agree on one, until no download has advanced for agreementTimeout.
func compareGeneses(ctx context.Context, urls []string, httpClient *http.Client, hash protocol.Hash, logger *slog.Logger) (merged *protocol.Genesis, errs []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	certificateCounts, hasProofs := map[string]int{}, false
	var agreementTimer atomic.Pointer[time.Timer]
	extendAgreementTimeout := func() {
		if timer := agreementTimer.Load(); timer != nil {
			timer.Reset(agreementTimeout)
		}
	}
	for download := range downloadGeneses(ctx, urls, httpClient, extendAgreementTimeout) {
		genesis, err := verifyGenesis(ctx, download, hash, !hasProofs, logger)
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", download.url, err))
			continue
		}
		certificateCounts[string(genesis.PredecessorCertificate)]++
		merged = mergeGeneses(merged, genesis, certificateCounts)
		if hasProofs = len(merged.PossessionProofs) > 0; !hasProofs {
			continue
		}
		if len(merged.PredecessorCertificate) == 0 || certificateCounts[string(merged.PredecessorCertificate)] > 1 {
			break
		}
		if agreementTimer.Load() == nil {
			agreementTimer.Store(time.AfterFunc(agreementTimeout, cancel))
		}
	}
	if len(certificateCounts) > 1 {
		logger.Warn("upstreams serve different predecessor certificates; check the stored genesis with 'genesis verify'")
	} else if len(urls) > 1 && merged != nil && len(merged.PredecessorCertificate) > 0 && certificateCounts[string(merged.PredecessorCertificate)] == 1 {
		logger.Warn("only one upstream has supplied the predecessor certificate; check the stored genesis with 'genesis verify'")
	}
	return merged, errs
}

// mergeGeneses returns next with the proofs of possession and the migration of either, and with the more frequent predecessor certificate. merged may be nil.
func mergeGeneses(merged, next *protocol.Genesis, certificateCounts map[string]int) *protocol.Genesis {
	if merged == nil {
		return next
	}
	if next.Migration == nil {
		next.Migration = merged.Migration
	}
	if len(next.PossessionProofs) == 0 {
		next.PossessionProofs = merged.PossessionProofs
	}
	if certificateCounts[string(merged.PredecessorCertificate)] >= certificateCounts[string(next.PredecessorCertificate)] {
		next.PredecessorCertificate = merged.PredecessorCertificate
	}
	return next
}

// verifyGenesis drops the proofs of possession unless needsProofs is set, because verifying them takes seconds.
func verifyGenesis(ctx context.Context, download genesisDownload, hash protocol.Hash, needsProofs bool, logger *slog.Logger) (*protocol.Genesis, error) {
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
	if !needsProofs {
		genesis.PossessionProofs = nil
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
