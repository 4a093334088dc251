package chaos

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

const (
	// minHaltTime is how long an episode that halts finality lasts. Another one lasts minBlockCount blocks and minFaultTime.
	minHaltTime   = 3 * time.Second
	minBlockCount = 2
	minFaultTime  = 2 * time.Second
	// maxReadyDelay bounds the time from the end of a fault until every node votes again.
	maxReadyDelay = 30 * time.Second
	statusTimeout = time.Second
)

// step is one action or check of a scenario.
type step func(context.Context) error

// fault is one failure of some nodes. inject returns once it is in effect. check may be nil, and runs just before heal.
type fault struct{ inject, check, heal step }

// episode is a set of simultaneous faults on a healthy network, followed by their repair.
type episode struct {
	// name is the prefix of the episode's expectations.
	name   string
	faults []fault
	// haltsFinality selects the expectation while the faults last: no new block, or no gap above maxGap.
	haltsFinality bool
	// maxGap is 0 for maxResumeDelay.
	maxGap time.Duration
	// whileFaulty may be nil. The faults last until it returns.
	whileFaulty func(context.Context, checkpoint) error
}

// useSmallNetwork selects 10 hosts with a tenth of the stake each. It suits scenarios without dishonest nodes.
func useSmallNetwork(settings *Settings) {
	settings.Size.HostCount, settings.Size.CheckerCount, settings.Size.BucketCount = 10, 1000, 10
	settings.Timeout = 3 * time.Minute
}

// registerEpisodeScenario registers a scenario without dishonest nodes, in which no transfer of the load may be lost.
func registerEpisodeScenario(scenario *Scenario) {
	editDefaults := scenario.EditDefaults
	scenario.EditDefaults = func(settings *Settings) {
		useSmallNetwork(settings)
		if editDefaults != nil {
			editDefaults(settings)
		}
	}
	scenario.Evaluate = func(r *Run, result *Result) {
		r.expectAllReceipts(result)
		r.ExpectCount("fraud_proof_count", result.Audit.FraudProofCount, 0)
		r.ExpectCount("double_seal_count", len(result.Audit.DoubleSealHeights), 0)
	}
	registerScenario(scenario)
}

// runEpisodes runs the episodes in order, and stops at the first error.
func (r *Run) runEpisodes(ctx context.Context, episodes ...episode) error {
	if _, err := r.waitUntilReady(ctx, checkpoint{}); err != nil {
		return err
	}
	for _, next := range episodes {
		r.PrintProgress("episode %s starts after number %d", next.name, r.Observer.GetLatestNumber())
		if err := r.runEpisode(ctx, &next); err != nil {
			return fmt.Errorf("episode %s: %w", next.name, err)
		}
	}
	return nil
}

func (r *Run) runEpisode(ctx context.Context, e *episode) error {
	healthy := r.Observer.takeCheckpoint()
	if err := runForEach(e.faults, func(f fault) error { return f.inject(ctx) }); err != nil {
		return err
	}
	if err := r.observeFaults(ctx, e, healthy); err != nil {
		return err
	}
	healed := r.Observer.takeCheckpoint()
	if err := runForEach(e.faults, func(f fault) error { return f.heal(ctx) }); err != nil {
		return err
	}
	staleCount, err := r.waitUntilReady(ctx, healed)
	if err != nil {
		return err
	}
	r.ExpectWithin(e.name+".heal_to_all_voting", time.Since(healed.time), maxReadyDelay)
	r.ExpectCount(e.name+".ready_but_stale_answers", staleCount, 0)
	resumed, err := r.Observer.waitForBlockBuiltAfter(ctx, healed, "finality to resume", nil)
	if err != nil {
		return err
	}
	r.ExpectWithin(e.name+".heal_to_new_final_block", resumed.Time.Sub(healed.time), maxResumeDelay)
	r.ExpectWithin(e.name+".max_gap_after_healing", r.Observer.ComputeMaxGap(resumed.Header.Number), maxResumeDelay)
	return nil
}

// observeFaults keeps the faults in effect for the episode's duration, and checks finality meanwhile.
func (r *Run) observeFaults(ctx context.Context, e *episode, healthy checkpoint) error {
	faulty := r.Observer.takeCheckpoint()
	if e.whileFaulty != nil {
		if err := e.whileFaulty(ctx, faulty); err != nil {
			return err
		}
	}
	if e.haltsFinality {
		if err := Sleep(ctx, time.Until(faulty.time.Add(minHaltTime))); err != nil {
			return err
		}
		r.ExpectCount(e.name+".new_final_blocks_while_faulty", len(r.Observer.listBlocksBuiltAfter(faulty)), 0)
	} else {
		if err := WaitUntil(ctx, "final blocks during the fault", func() bool {
			return len(r.Observer.listBlocksBuiltAfter(faulty)) >= minBlockCount && time.Since(faulty.time) >= minFaultTime
		}); err != nil {
			return err
		}
		r.ExpectWithin(e.name+".max_gap_while_faulty", r.Observer.ComputeMaxGap(healthy.number), cmp.Or(e.maxGap, maxResumeDelay))
	}
	return runForEach(e.faults, func(f fault) error {
		if f.check == nil {
			return nil
		}
		return f.check(ctx)
	})
}

// waitUntilReady returns once every node has reported that it votes and has start.number. staleCount is the count of
// answers in which a producer claimed to be ready while it lacked more than the latest block of start, or its last second.
func (r *Run) waitUntilReady(ctx context.Context, start checkpoint) (staleCount int, err error) {
	var count atomic.Int64
	err = runForEach(r.listAllNodes(), func(peer wire.Peer) error {
		var detail string
		err := WaitUntil(ctx, r.GetName(peer)+" to be ready", func() bool {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			status, err := r.GetEndpoint(peer).GetStatus(ctx)
			if err != nil {
				return !r.Network.IsRunning(int(peer))
			}
			if status.Ready && positions.IsProducer(r.Chain, peer) && status.FinalNumber+r.Chain.GetGenesisEpoch().CountBlocks(time.Second) < start.number {
				count.Add(1)
			}
			detail = status.Detail
			return status.Ready && status.FinalNumber >= start.number
		})
		if !r.Network.IsRunning(int(peer)) {
			return fmt.Errorf("%s has exited", r.GetName(peer))
		}
		if err != nil {
			return fmt.Errorf("%w; its last status was %q", err, detail)
		}
		return nil
	})
	return int(count.Load()), err
}
