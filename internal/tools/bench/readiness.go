package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	// pendingMetric is the producers' gauge of transfers that are admitted and not yet final.
	pendingMetric = "bucketchain_mempool_transfers"
	// maxDrainBlocks exceeds the count of blocks, and of seconds, for which a producer keeps a transfer behind a nonce gap.
	maxDrainBlocks = 70
	// discoveryGracePeriod is how long a ready quorum waits for the remaining endpoints.
	discoveryGracePeriod = 2 * time.Second
)

// waitUntilReady returns once a final block is verified and a quorum of the endpoints' producers is healthy.
// Phones that use gateways also need a healthy one: without it they all fall back on inclusion lists.
func (r *runner) waitUntilReady(ctx context.Context) error {
	startTime, progressTime := time.Now(), time.Now()
	for ; ctx.Err() == nil; timing.Sleep(ctx, statusInterval/4) {
		producerCount, healthyCount := len(r.nodes.listTargets()), len(r.nodes.listHealthyProducers())
		knownNodes := slices.Concat(r.nodes.listNodes(api.RoleProducer), r.nodes.listNodes(api.RoleChecker), r.nodes.listNodes(api.RoleGateway))
		gatewayCount, healthyGatewayCount := r.countPhoneGateways()
		isComplete := healthyCount == producerCount && healthyGatewayCount == gatewayCount && len(knownNodes) == len(r.Endpoints)
		hasQuorum := healthyCount > 0 && healthyCount >= min(r.Chain.GetLatestEpoch().ProducerQuorum(), producerCount)
		hasGateway := gatewayCount == 0 || healthyGatewayCount > 0
		number := r.verifier.GetLatestCertificate().Header.Number
		if hasQuorum && hasGateway && number > 0 && (isComplete || time.Since(startTime) > discoveryGracePeriod) {
			return nil
		}
		if isComplete && producerCount == 0 {
			return fmt.Errorf("none of the %d endpoints is a producer or gateway", len(r.Endpoints))
		}
		isTimedOut := time.Since(startTime) > r.ReadyTimeout
		if !isTimedOut && time.Since(progressTime) < discoveryGracePeriod {
			continue
		}
		state := fmt.Sprintf("%d producers are ready and the latest final number is %d", healthyCount, number)
		if !hasGateway {
			state += ", but no gateway is ready"
		}
		if err := r.nodes.swapError(nil); err != nil {
			state += ": " + err.Error()
		}
		if isTimedOut {
			return fmt.Errorf("the network is not ready after --ready-timeout %v: %s", r.ReadyTimeout, state)
		}
		r.printProgress("waiting for the network: %s", state)
		progressTime = time.Now()
	}
	return ctx.Err()
}

// countPhoneGateways returns zeros unless the load uses phones.
func (r *runner) countPhoneGateways() (count, healthyCount int) {
	if !r.UsesPhones {
		return 0, 0
	}
	gateways := r.nodes.listNodes(api.RoleGateway)
	for _, gateway := range gateways {
		if gateway.isAvailable() {
			healthyCount++
		}
	}
	return len(gateways), healthyCount
}

func computeDrainTimeout(blockInterval time.Duration) time.Duration {
	return maxDrainBlocks*max(blockInterval, time.Second) + progressInterval
}

// waitForPendingTransfers lets the transfers that an earlier run left pending execute or be evicted, since they
// would take the nonces of this run. It stops early if their count rises, which means that another client is active.
// The count is only a hint: a false one delays the run or causes refusals, and never a wrong result.
func (r *runner) waitForPendingTransfers(ctx context.Context) {
	deadline := time.Now().Add(min(computeDrainTimeout(r.Chain.GetLatestEpoch().BlockInterval()), r.ReadyTimeout))
	var progressTime time.Time
	previousCounts := map[*node]float64{}
	for ; time.Now().Before(deadline) && ctx.Err() == nil; timing.Sleep(ctx, 2*statusInterval) {
		var maxCount float64
		var hasIncreased bool
		for _, producer := range r.nodes.listHealthyProducers() {
			requestContext, cancel := context.WithTimeout(ctx, collectionTimeout)
			metrics, err := ReadMetrics(requestContext, producer.endpoint)
			cancel()
			if err != nil {
				continue
			}
			previous, isKnown := previousCounts[producer]
			count := metrics[pendingMetric]
			maxCount, hasIncreased, previousCounts[producer] = max(maxCount, count), hasIncreased || isKnown && count > previous, count
		}
		if maxCount == 0 || hasIncreased {
			break
		}
		if time.Since(progressTime) > progressInterval {
			r.printProgress("waiting for %.0f pending transfers of earlier clients", maxCount)
			progressTime = time.Now()
		}
	}
	// The nonces must be read at the block that emptied the pools, which the status polls may not have seen yet.
	for _, producer := range r.nodes.listHealthyProducers() {
		_ = r.verifyLatestCertificate(ctx, producer.endpoint)
	}
}
