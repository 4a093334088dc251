package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/monitoring/participation"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	cacheSize             = 1024
	participationInterval = 5 * time.Second
	logInterval           = time.Minute
)

// FollowOptions select what to follow. Of Options, only Chain, Endpoints, AccountsPath and RetryTimeout apply.
type FollowOptions struct {
	Options
	StateDirectory string
	// SnapshotDirectory, if not empty, holds an exported state, which replaces an older one in StateDirectory.
	SnapshotDirectory string
	Metrics           prometheus.Registerer
	Logger            *slog.Logger
}

// follower checks each final block once.
type follower struct {
	*streamReader
	store  *followStore
	logger *slog.Logger
	// last is the header of the last block that the ledger executed or, without a ledger, that was checked.
	last protocol.Header
	// checkedNumber is the last block that was visited. After a start it is below last.Number, because the checks of open lists need those blocks.
	checkedNumber atomic.Uint64
	isReplaying   prometheus.Gauge
	transferCount prometheus.Counter
}

// Follow audits the chain as it grows, until ctx ends or the state directory fails. Findings go to the log and the metrics.
func Follow(ctx context.Context, options FollowOptions) (err error) {
	store, err := openFollowStore(options.StateDirectory, options.Chain.ID, options.Logger)
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	ctx, stop := context.WithCancelCause(ctx)
	defer func() {
		stop(nil)
		tasks.Wait()
		err = cmp.Or(store.Close(), err)
	}()
	followEpochs(ctx, &options.Options)
	if options.SnapshotDirectory != "" {
		if err := loadSnapshotEpochs(&options); err != nil {
			return err
		}
	}
	findings := &findingSet{chain: options.Chain, store: store, logger: options.Logger, fail: stop}
	f := newFollower(&options, findings)
	if err := cmp.Or(findings.loadFindings(options.Metrics), f.openLedger(ctx, options.SnapshotDirectory)); err != nil {
		return err
	}
	f.isReplaying.Set(1)
	f.checkedNumber.Store(f.last.Number - min(f.last.Number, getListSpan(f.Chain)))
	f.logger.Info("following the chain", "after_number", f.last.Number, "accounts", f.ledger.accountCount)
	f.discoverHosts(ctx)
	var view atomic.Pointer[api.Participation]
	options.Metrics.MustRegister(participation.NewCollector(func() api.Participation { return *cmp.Or(view.Load(), &api.Participation{}) }, participation.MaxExportedHostCount))
	tasks.Go(func() {
		for ; ctx.Err() == nil; timing.Sleep(ctx, participationInterval) {
			view.Store(f.readParticipation(ctx))
		}
	})
	tasks.Go(func() { f.readStreams(ctx, f.newWarning(ctx, "an event stream failed")) })
	tasks.Go(func() { f.pollAlarms(ctx, f.newWarning(ctx, "a node claims an alarm that the audit cannot verify")) })
	f.followBlocks(ctx)
	return context.Cause(ctx)
}

// loadSnapshotEpochs adds the epochs that the snapshot's certificate needs. Its files lack epoch 1, so with a genesis file
// from before a migration the endpoints supply that.
func loadSnapshotEpochs(options *FollowOptions) error {
	var endpoints []*client.Endpoint
	if options.Chain.GetLatestEpoch().Index == 0 {
		for _, url := range options.Endpoints {
			endpoints = append(endpoints, client.NewEndpoint(url, nil))
		}
	}
	return options.epochs.verifyWithEpochs(nil, endpoints, func() error {
		extended, err := genesis.ExtendChain(options.SnapshotDirectory, options.Chain)
		if err == nil {
			options.epochs.adoptChain(extended)
			_, _, err = genesis.OpenFinalState(options.SnapshotDirectory, options.Chain)
		}
		return err
	})
}

func newFollower(options *FollowOptions, findings *findingSet) *follower {
	chain, factory, startTime := options.Chain, promauto.With(options.Metrics), time.Now()
	a := &auditor{Options: options.Options, report: newReport(), history: &clientHistory{}}
	lateness, finalNumber := health.NewLateness(chain, options.Metrics, options.Logger, func() time.Duration { return time.Since(startTime) }), uint64(0)
	sources := &sourceSet{auditor: a, findings: findings, headers: verification.NewCache[uint64, *protocol.Header](cacheSize)}
	sources.verifier = client.NewVerifier(chain, func(certificate *protocol.Certificate) {
		if certificate.Header.Number > finalNumber {
			finalNumber = certificate.Header.Number
			lateness.ObserveHead(finalNumber)
		}
	})
	for _, url := range options.Endpoints {
		sources.endpoints = append(sources.endpoints, &source{Endpoint: client.NewEndpoint(url, nil)})
	}
	lists := &listTracker{
		chain: chain, findings: findings, pending: map[protocol.Hash]*protocol.InclusionList{}, listed: verification.NewCache[protocol.Hash, listedPayment](maxListedCount),
		listedCount: factory.NewCounter(prometheus.CounterOpts{Name: "bucketchain_audit_listed_transfers_total", Help: "Executed transfers that were on an inclusion list."}),
	}
	options.Metrics.MustRegister(lists)
	f := &follower{
		streamReader: &streamReader{sourceSet: sources, lists: lists, accepted: verification.NewCache[protocol.Hash, struct{}](cacheSize)}, store: findings.store, logger: options.Logger,
		isReplaying:   factory.NewGauge(prometheus.GaugeOpts{Name: "bucketchain_audit_replaying", Help: "1 while the audit has the accounts, and so executes each block."}),
		transferCount: factory.NewCounter(prometheus.CounterOpts{Name: "bucketchain_audit_transfers_total", Help: "Executed transfers in the checked blocks."}),
	}
	f.accused = verification.NewCache[protocol.Hash, struct{}](cacheSize)
	a.report.onViolation = func(_, description string) {
		findings.addFinding(findingInvalidFinalBlock, checkerQuorum, f.last.Height, description)
	}
	f.isListNeeded = func(deadline uint64) bool {
		return deadline+chain.GetLatestEpoch().CountBlocks(listArrivalWindow) > f.checkedNumber.Load()
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bucketchain_audit_checked_number", Help: "The last block that the audit has checked."},
		func() float64 { return float64(f.checkedNumber.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bucketchain_audit_lag_seconds", Help: "The final blocks that are not checked yet, times the block interval."},
		func() float64 {
			return max(float64(f.getLatestNumber())-float64(f.checkedNumber.Load()), 0) * chain.GetLatestEpoch().BlockInterval().Seconds()
		})
	return f
}

func (f *follower) getLatestNumber() uint64 { return f.verifier.GetLatestCertificate().Header.Number }

// newWarning returns a function that logs an error at most once in logInterval.
func (f *follower) newWarning(ctx context.Context, message string) func(error) {
	limit := &rate.Sometimes{Interval: logInterval}
	return func(err error) {
		if ctx.Err() == nil {
			limit.Do(func() { f.logger.Warn(message, "error", err) })
		}
	}
}

// openLedger takes the newest of the stored state, the exported one and the genesis.
func (f *follower) openLedger(ctx context.Context, snapshotDirectory string) (err error) {
	certificate, statePath := f.Chain.GenesisCertificate(), ""
	if snapshotDirectory != "" {
		certificate, statePath, err = genesis.OpenFinalState(snapshotDirectory, f.Chain)
	}
	switch stored := &f.store.position; {
	case err != nil:
	case stored.EndSequence > 0 && stored.Header.Number >= certificate.Header.Number:
		f.last = stored.Header
		f.ledger, err = f.store.loadLedger(ctx)
		return err
	case statePath == "":
		f.ledger, err = loadLedger(ctx, f.Chain, f.AccountsPath)
	default:
		f.ledger = newLedger()
		err = genesis.ScanState(statePath, &certificate.Header, func(leaf trie.Leaf) error { f.ledger.setAccount(leaf.Key, leaf.Account); return ctx.Err() })
	}
	if err != nil {
		return err
	}
	f.last = certificate.Header
	return f.store.replaceLedger(ctx, f.ledger, &f.last)
}

// followBlocks skips to the latest block once the next one has been pruned for RetryTimeout. The stored accounts then
// stay as they are, so a later start with an archive closes the gap.
func (f *follower) followBlocks(ctx context.Context) {
	warn, progress := f.newWarning(ctx, "the audit is falling behind"), rate.Sometimes{Interval: logInterval}
	for progressTime := time.Now(); ctx.Err() == nil; timing.Sleep(ctx, retryInterval) {
		var err error
		if firstNumber, latestNumber := f.checkedNumber.Load()+1, f.getLatestNumber(); firstNumber <= latestNumber {
			err = visitBlocks(ctx, firstNumber, latestNumber, f.fetchBlock, func(block *fetchedBlock) {
				f.checkBlock(ctx, block)
				progressTime = time.Now()
				progress.Do(func() {
					f.logger.Info("checked a block", "number", block.Header.Number, "final_number", f.getLatestNumber())
				})
			})
		}
		switch isPruned := errors.Is(err, errPruned); {
		case err == nil:
			progressTime = time.Now()
		case isPruned && f.checkedNumber.Load() < f.last.Number:
			f.checkedNumber.Store(f.last.Number)
		case time.Since(progressTime) < cmp.Or(f.RetryTimeout, defaultRetryTimeout):
		case isPruned && f.getLatestNumber() > f.checkedNumber.Load()+getListSpan(f.Chain):
			f.logger.Error("continuing without executing blocks; restart with an archive in --endpoints, or with --snapshot", "error", err)
			f.ledger = nil
			f.isReplaying.Set(0)
			f.checkedNumber.Store(f.getLatestNumber() - 1)
		default:
			warn(err)
		}
	}
}

func (f *follower) checkBlock(ctx context.Context, block *fetchedBlock) {
	header := &block.Header
	defer f.checkedNumber.Store(header.Number)
	f.lists.addBlock(block)
	if header.Number < f.last.Number {
		return
	}
	if header.Number == f.last.Number && *header != f.last || header.Number == f.last.Number+1 && header.ParentHash != f.last.Hash() {
		f.findings.addFinding(findingConflict, checkerQuorum, header.Height, fmt.Sprintf("the final number %d conflicts with the checked header %s", header.Number, f.last.Hash()))
	}
	if header.Number == f.last.Number {
		return
	}
	f.last = *header
	for _, result := range block.Results {
		if result == protocol.ResultExecuted {
			f.transferCount.Inc()
		}
	}
	if f.ledger == nil {
		return
	}
	f.replayBlock(block)
	if err := f.store.saveBlock(ctx, f.ledger, header, block.keys); err != nil {
		f.ledger = nil // A prefetched block must not be stored after the gap.
		f.findings.fail(err)
	}
}
