package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

// watchEndpoint learns the endpoint's role, and monitors a producer until ctx ends.
func (r *runner) watchEndpoint(ctx context.Context, endpoint *client.Endpoint) {
	for ; ctx.Err() == nil; timing.Sleep(ctx, discoveryInterval) {
		status, err := r.getStatus(ctx, endpoint, readTimeout)
		if err != nil {
			_ = r.nodes.swapError(err)
			continue
		}
		discovered := &node{endpoint: endpoint, role: status.Role}
		r.nodes.mutex.Lock()
		r.nodes.byRole[status.Role] = append(r.nodes.byRole[status.Role], discovered)
		r.nodes.mutex.Unlock()
		if status.Role != api.RoleChecker {
			r.monitorProducer(ctx, discovered)
		}
		return
	}
}

func (r *runner) getStatus(ctx context.Context, endpoint *client.Endpoint, timeout time.Duration) (*api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, err := endpoint.GetStatus(ctx)
	if err == nil && status.ChainID != r.Chain.ID {
		return nil, fmt.Errorf("%s serves chain %s, the genesis is %s", endpoint.URL, status.ChainID, r.Chain.ID)
	}
	return status, err
}

// monitorProducer finds a producer that is dead, paused, cut off or not ready, and verifies each new final block.
func (r *runner) monitorProducer(ctx context.Context, producer *node) {
	// The producer is behind if it has not reached targetNumber, which was verified at targetTime.
	var targetNumber uint64
	var targetTime time.Time
	for ; ctx.Err() == nil; timing.Sleep(ctx, min(statusInterval, r.answerTimer.GetDelay()/2)) {
		pollTime, latestNumber := time.Now(), r.verifier.GetLatestCertificate().Header.Number
		// An overdue poll continues, so that the delay adapts when every answer is slow.
		overdue := time.AfterFunc(r.answerTimer.GetDelay(), func() { r.nodes.markFaulty(producer, fmt.Errorf("%s does not answer", producer.endpoint.URL)) })
		status, err := r.getStatus(ctx, producer.endpoint, responseMargin)
		overdue.Stop()
		if err == nil {
			r.answerTimer.Observe(time.Since(pollTime))
		}
		if err == nil && status.FinalNumber > r.verifier.GetLatestCertificate().Header.Number {
			err = r.verifyLatestCertificate(ctx, producer.endpoint)
		}
		if err == nil && status.FinalNumber >= targetNumber {
			targetNumber, targetTime = latestNumber, pollTime
		}
		switch {
		case err != nil:
		case !status.Ready:
			err = fmt.Errorf("%s is not ready: %.200q", producer.endpoint.URL, status.Detail)
		case pollTime.Sub(targetTime) > maxLagFactor*r.answerTimer.GetDelay():
			err = fmt.Errorf("%s is at number %d, behind number %d", producer.endpoint.URL, status.FinalNumber, targetNumber)
		}
		if err != nil {
			r.nodes.markFaulty(producer, err)
		} else {
			producer.setHealthy(true)
		}
	}
}

func (r *runner) verifyLatestCertificate(ctx context.Context, endpoint *client.Endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, responseMargin)
	defer cancel()
	answer, err := endpoint.GetLatestCertificate(ctx)
	if err == nil {
		_, err = r.verifier.ForEndpoint(ctx, endpoint).VerifyCertificate(answer.Certificate)
	}
	r.recorder.recordWrongAnswer(err)
	return err
}
