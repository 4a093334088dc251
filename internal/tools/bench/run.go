package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	// maxBatchCount bounds the batches without an outcome. Beyond it sends fall behind their schedule,
	// which receipt_ms and send_lag_ms show.
	maxBatchCount = 100_000
	// probeInterval is the time between the batches that measure admission.
	probeInterval    = 200 * time.Millisecond
	progressInterval = 5 * time.Second
)

// runner is the state that the goroutines of one run share.
type runner struct {
	Options
	httpClient   *http.Client
	verifier     *client.Verifier
	recorder     *recorder
	nodes        nodeSet
	requestSlots *semaphore.Weighted
	connections  *connectionBudget
	resendQueues [resendQueueCount]resendQueue
	// uncounted counts the sent transfers without an outcome.
	uncounted sync.WaitGroup
	// background holds the goroutines that end with backgroundContext.
	background        sync.WaitGroup
	backgroundContext context.Context
	// answerTimer gives the failover delay, from the status polls. receiptTimer follows the batches' times to a receipt.
	answerTimer, receiptTimer *client.HedgeTimer
	// phoneClient is nil unless the load uses phones.
	phoneClient *client.Client
}

// Run waits for the network, offers the load and returns once every transfer has an outcome. Wrong answers are
// in the result, not in the error: call Result.CheckAnswers. If ctx ends during the load, Run counts the
// open transfers as timed out and returns the partial result with ctx's error.
func Run(ctx context.Context, options Options) (*Result, error) {
	traffic, err := planRun(&options)
	if err != nil {
		return nil, err
	}
	connectionLimit, err := getConnectionLimit(len(options.Endpoints))
	if err != nil {
		return nil, err
	}
	if connectionLimit -= int(options.ConnectedCount); connectionLimit < minConnectionCount {
		return nil, fmt.Errorf("--connected is %d, which leaves too few of the %d connections for payments; raise the limit on open files, or use more --partitions",
			options.ConnectedCount, connectionLimit+int(options.ConnectedCount))
	}
	r := &runner{Options: options, nodes: nodeSet{byRole: map[api.Role][]*node{}}, connections: newConnectionBudget(connectionLimit, options.MaxRetryRate)}
	if r.UsesPhones {
		// Each collection scans the stacks of all phones.
		if os.Getenv("GOGC") == "" {
			defer debug.SetGCPercent(debug.SetGCPercent(400))
		}
		// Batches then only resend the transfers that timed out.
		r.BatchSize, r.BatchWindow, connectionLimit = api.MaxBatchSize, phoneGroupWindow, connectionLimit/64
	}
	r.requestSlots = semaphore.NewWeighted(int64(connectionLimit))
	r.answerTimer, r.receiptTimer = client.NewHedgeTimers(r.Chain, 0)
	r.recorder = &recorder{options: &r.Options, duration: traffic.duration}
	r.verifier = client.NewVerifier(r.Chain, r.recorder.recordCertificate)
	r.Chain = r.verifier.GetChain() // It has the parameters of the epochs after the genesis.

	// No goroutine writes to the history or calls a hook after stopBackground.
	backgroundContext, cancel := context.WithCancel(ctx)
	r.backgroundContext = backgroundContext
	r.httpClient = cmp.Or(r.HTTPClient, client.NewHTTPClient())
	stopBackground := func() { cancel(); r.background.Wait(); r.httpClient.CloseIdleConnections() }
	defer stopBackground()
	for _, url := range r.Endpoints {
		r.background.Go(func() { r.watchEndpoint(backgroundContext, client.NewEndpoint(url, r.httpClient)) })
	}
	chunks, err := r.prepareRun(backgroundContext, traffic)
	if err != nil {
		return nil, err
	}
	firstNumber := r.recorder.startRun() + 1
	collector := startCollector(backgroundContext, &r.nodes, firstNumber)
	r.background.Go(func() { r.reportProgress(backgroundContext, traffic.transferCount) })
	if stopOffset := r.dispatchTransfers(backgroundContext, chunks); stopOffset > 0 {
		traffic.duration = stopOffset
	}
	lastNumber := r.recorder.finishRun()
	r.recorder.waitForNotifications(ctx)
	measurements := collector.finishCollection(ctx, lastNumber)
	r.recordBalances(ctx, traffic.senders)
	stopBackground()

	samples := &r.recorder.samples
	samples.Version, samples.ChainID, samples.Seed, samples.NodeMeasurements = samplesVersion, r.Chain.ID, r.Seed, measurements
	samples.StartUS, samples.DurationUS = r.recorder.startTime.UnixMicro(), traffic.duration.Microseconds()
	samples.PartitionIndex, samples.RequestCount, samples.SuspensionCount = r.PartitionIndex, r.connections.requestCount.Load(), r.connections.suspensionCount.Load()
	return samples.Summarize(), ctx.Err()
}

// planRun checks the options, fixes the seed and reads or generates the traffic, without any request.
func planRun(options *Options) (*plan, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if !options.Chain.IsTestNetwork {
		return nil, fmt.Errorf("chain %q is not a test network, so it does not fund the derived accounts that bench pays from", options.Chain.Name)
	}
	if len(options.Endpoints) == 0 {
		return nil, errors.New("no endpoint is given")
	}
	for _, url := range options.Endpoints {
		if err := client.CheckEndpointURL(url); err != nil {
			return nil, err
		}
	}
	options.Endpoints = slices.Compact(slices.Sorted(slices.Values(options.Endpoints)))
	if options.Seed == 0 && options.TracePath == "" {
		options.Seed = 1 + rand.Uint64N(1<<53-1) // exact in any JSON reader
	}
	if options.DeliverTransfer == nil {
		options.DeliverTransfer = DeliverAsWallet
	}
	return newPlan(&options.Load, options.Chain.AccountCount)
}

// prepareRun does everything that is kept off the timed path, and returns at the start time.
func (r *runner) prepareRun(ctx context.Context, traffic *plan) (<-chan []signedTransfer, error) {
	if err := r.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	r.waitForPendingTransfers(ctx)
	nonces, err := r.readNonces(ctx, traffic.senders)
	if err == nil && r.UsesPhones {
		err = r.openPhoneClient(ctx)
		r.httpClient.CloseIdleConnections()
	}
	if err == nil && r.ConnectedCount > 0 {
		err = r.connectPhones(ctx)
	}
	if err != nil {
		return nil, err
	}
	bufferedCount := traffic.transferCount
	if bufferedCount > r.PresignLimit {
		bufferedCount = min(bufferedCount, lookaheadCount)
	}
	r.printProgress("signing %d of %d transfers from %d senders", bufferedCount, traffic.transferCount, len(traffic.senders))
	chunks := startSigning(ctx, r.Chain, r.findMinFee(ctx), traffic, nonces, r.MemoSize, bufferedCount)
	runtime.GC()
	var delay time.Duration
	if !r.StartTime.IsZero() {
		if delay = time.Until(r.StartTime); delay < 0 {
			return nil, fmt.Errorf("--start-at %s passed %v before the generator was prepared; choose a later time", r.StartTime.Format(time.RFC3339), -delay.Round(time.Millisecond))
		}
		r.printProgress("starting in %v", delay.Round(time.Millisecond))
	}
	r.recorder.startTime = time.Now().Add(delay)
	if r.OnStart != nil {
		r.OnStart(r.recorder.startTime)
	}
	timing.Sleep(ctx, time.Until(r.recorder.startTime))
	return chunks, ctx.Err()
}

// dispatchTransfers starts each batch at its time, whatever became of earlier ones, and returns when all are counted.
// stopOffset is 0 unless Stop ended the load.
func (r *runner) dispatchTransfers(ctx context.Context, chunks <-chan []signedTransfer) (stopOffset time.Duration) {
	slots := semaphore.NewWeighted(maxBatchCount)
	var probeOffset time.Duration
	for due := range groupTransfers(chunks, r.BatchSize, r.BatchWindow) {
		// No transfer leaves before its scheduled time. Each phone waits for its own.
		offset := due[len(due)-1].offset
		if r.UsesPhones {
			offset = due[0].offset
		}
		timing.Sleep(ctx, time.Until(r.recorder.startTime.Add(offset)))
		select {
		case <-r.Stop:
			r.uncounted.Wait()
			return offset
		default:
		}
		for _, transfers := range splitBySenderAge(due) {
			if slots.Acquire(ctx, 1) != nil {
				break
			}
			next := &batch{runner: r, transfers: transfers, isProbe: !r.UsesPhones && offset >= probeOffset}
			if next.isProbe {
				probeOffset = offset + probeInterval
			}
			r.uncounted.Add(len(transfers))
			r.background.Go(func() { next.runBatch(ctx, func() { slots.Release(1) }) })
		}
		if ctx.Err() != nil {
			break
		}
	}
	r.uncounted.Wait()
	return 0
}

func (r *runner) reportProgress(ctx context.Context, transferCount int) {
	for timing.Sleep(ctx, progressInterval); ctx.Err() == nil; timing.Sleep(ctx, progressInterval) {
		counts, number := r.recorder.getCounts()
		r.printProgress("%4.0fs  block %d  submitted %d of %d  final %d  refused %d  timed out %d", time.Since(r.recorder.startTime).Seconds(),
			number, counts.Submitted, transferCount, counts.Executed+counts.Failed, counts.Refused, counts.TimedOut)
	}
}

func (r *runner) printProgress(format string, arguments ...any) {
	if r.PrintProgress != nil {
		r.PrintProgress(format, arguments...)
	}
}
