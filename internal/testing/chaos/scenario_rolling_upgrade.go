package chaos

import (
	"context"
	"os"
	"path/filepath"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// releaseFileName, beside a node's configuration, holds the release that the node reports from its next start.
const releaseFileName = "release"

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "rolling-upgrade", Summary: "each node in turn stops, and starts as a later release once the previous one is ready",
		EditDefaults: func(settings *Settings) {
			settings.Size.ProducerCount, settings.Size.HostCount, settings.Size.CheckerCount, settings.Size.BucketCount, settings.GatewayCount = 4, 4, 400, 2, 2
		},
		Execute: executeRollingUpgrade,
	})
}

func applyReleaseFile(configPath string) {
	if release, err := os.ReadFile(filepath.Join(filepath.Dir(configPath), releaseFileName)); err == nil {
		api.Release = string(release)
	}
}

// executeRollingUpgrade waits only for readiness, as an operator does. With 4 producers and 4 hosts, one that is ready too early halts finality.
func executeRollingUpgrade(ctx context.Context, r *Run) error {
	if _, err := r.waitUntilReady(ctx, checkpoint{}); err != nil {
		return err
	}
	start, release, count := r.Observer.takeCheckpoint(), api.Release+".1", len(r.Endpoints)
	for _, index := range r.Random.Perm(count) {
		if err := r.upgradeNode(ctx, index, release); err != nil {
			return err
		}
	}
	if _, err := r.Observer.waitForBlockBuiltAfter(ctx, r.Observer.takeCheckpoint(), "a block after the last upgrade", nil); err != nil {
		return err
	}
	r.ExpectWithin("max_gap", r.Observer.ComputeMaxGap(start.number), maxResumeDelay)
	r.ExpectCount("upgraded_node_count", countMatches(r.Endpoints, func(url string) bool {
		status, err := client.NewEndpoint(url, nil).GetStatus(ctx)
		return err == nil && status.Version == release
	}), count)
	return nil
}

func (r *Run) upgradeNode(ctx context.Context, index int, release string) error {
	if err := r.Network.StopNode(index); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(filepath.Dir(r.getConfigPath(wire.Peer(index))), releaseFileName), []byte(release), 0o600); err != nil {
		return err
	}
	if err := r.Network.StartNode(index); err != nil {
		return err
	}
	endpoint := client.NewEndpoint(r.Endpoints[index], nil)
	return WaitUntil(ctx, r.getNode(index).Name+" to be ready", func() bool {
		status, err := endpoint.GetStatus(ctx)
		return err == nil && status.Ready
	})
}
