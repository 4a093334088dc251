package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func init() {
	registerScenario(&Scenario{
		Name: "restore-from-gateway", Summary: "every producer of an old chain loses its disk, and one restores a gateway's export",
		KeepsLoadOutcomes: true, EditDefaults: useGateways(1), EditConfig: useSmallBucketStore, Execute: executeRestoreFromGateway,
		Evaluate: (*Run).expectAllNotifications,
	})
}

// useSmallBucketStore makes hosts keep the buckets of about 20 s of the load.
func useSmallBucketStore(_ wire.Peer, configuration *config.Config) {
	configuration.Checker.BucketStoreMiB, configuration.Checker.BucketCacheMiB = 4, 1
}

// waitForOldChain waits until no host has the buckets of the first blocks.
func (r *Run) waitForOldChain(ctx context.Context) error {
	return runForEach(r.ListHonestHosts(), func(host wire.Peer) error {
		return WaitUntil(ctx, "hosts to delete old buckets", func() bool {
			count, _ := r.fetchMetric(ctx, "bucketchain_checker_early_bucket_deletions_total", host)
			return count > 0 || Sleep(ctx, samplingInterval) != nil
		})
	})
}

// exportFromGateway returns the directory and the number of the first gateway's latest state.
func exportFromGateway(ctx context.Context, r *Run) (directory string, _ uint64, _ error) {
	var result struct{ Number uint64 }
	directory = filepath.Join(r.Directory, "export")
	output, err := RunCommand(ctx, "gateway", "export", "--config", r.getConfigPath(r.getGateway(0)), "--dir", directory, "--json")
	err = cmp.Or(err, json.Unmarshal(output, &result))
	return directory, result.Number, err
}

func executeRestoreFromGateway(ctx context.Context, r *Run) error {
	wipe := r.newDiskFault(r.removeData, r.ListProducers()...)
	if err := chainSteps(r.waitForOldChain, wipe.inject, newSleepStep(time.Second))(ctx); err != nil {
		return err
	}
	if err := r.waitForGateway(ctx, 0); err != nil {
		return err
	}
	repair := r.Observer.takeCheckpoint()
	directory, _, err := exportFromGateway(ctx, r)
	if err == nil {
		_, err = RunCommand(ctx, "producer", "restore", "--config", r.getConfigPath(0), "--data-dir", r.getNode(0).DataDirectory, "--dir", directory)
	}
	startTime := time.Now()
	if err := cmp.Or(err, wipe.heal(ctx)); err != nil {
		return err
	}
	if _, err := r.Observer.waitForBlockBuiltAfter(ctx, repair, "a new final block", nil); err != nil {
		return err
	}
	r.ExpectWithin("restart_to_final_block", time.Since(startTime), 10*time.Second)
	_, err = r.Observer.WaitForBlocks(ctx, 3)
	r.expectOldReceipts(ctx)
	return err
}
