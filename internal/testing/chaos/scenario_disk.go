package chaos

import (
	"context"
	"os"
	"slices"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
)

const (
	// shortSyncDistance makes a wiped producer download a snapshot of a chain that is only seconds old.
	shortSyncDistance = 4
	snapshotMetric    = "bucketchain_producer_installed_snapshots_total"
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "empty-disk", Summary: "producers and hosts lose their disks, then a third of the stake, which needs the operator's command",
		// Of two consecutive producers, one then downloads a snapshot and one executes every block.
		EditConfig: func(peer wire.Peer, configuration *config.Config) {
			if prefersSnapshot(peer) {
				configuration.Producer.SnapshotSyncDistance = shortSyncDistance
			}
		},
		Execute: executeEmptyDisk,
	})
	registerEpisodeScenario(&Scenario{
		Name: "old-disk", Summary: "a minority, then 3 producers and 40% of the stake, restart from an earlier copy of their disks",
		Execute: executeWithVictims(func(r *Run, v *victims) []episode {
			blocking := slices.Concat(v.blockingProducers, v.blockingHosts)
			return []episode{
				{name: "copy", faults: []fault{r.newDiskFault(r.backUpData, blocking...)}, haltsFinality: true},
				{name: "restore_minority", faults: []fault{newRestoreFault(r, "restore_minority", v.listTolerated())}},
				{name: "restore_blocking", faults: []fault{newRestoreFault(r, "restore_blocking", blocking)}, haltsFinality: true},
			}
		}),
	})
	registerEpisodeScenario(&Scenario{
		Name: "full-disk", Summary: "writes fail with ENOSPC or syncs with EIO, on a minority and then on too many nodes of each role",
		Execute: executeWithVictims(func(r *Run, v *victims) []episode {
			return []episode{
				{name: "failed_sync", faults: []fault{r.newStorageFault(byzantine.SyncFails, v.listTolerated()...)}},
				{name: "full_producers", faults: []fault{r.newStorageFault(byzantine.DiskFull, v.blockingProducers...)}, haltsFinality: true},
				{name: "full_hosts", faults: []fault{r.newStorageFault(byzantine.DiskFull, v.blockingHosts...)}, haltsFinality: true},
			}
		}),
	})
}

func prefersSnapshot(producer wire.Peer) bool { return producer%2 == 0 }

func executeEmptyDisk(ctx context.Context, r *Run) error {
	if _, err := r.Observer.WaitForNumber(ctx, shortSyncDistance); err != nil {
		return err
	}
	v, err := r.selectVictims(ctx)
	if err != nil {
		return err
	}
	err = r.runEpisodes(ctx,
		episode{name: "producers", faults: []fault{r.newDiskFault(r.removeData, v.toleratedProducers...)}},
		episode{name: "hosts", faults: []fault{r.newDiskFault(r.removeData, v.toleratedHosts...)}})
	if err != nil {
		return err
	}
	snapshotCount, err := r.fetchMaxMetric(ctx, snapshotMetric, v.toleratedProducers)
	if err != nil {
		return err
	}
	r.ExpectAtLeast("producers.installed_snapshots", snapshotCount, float64(min(1, countMatches(v.toleratedProducers, prefersSnapshot))))
	otherProducers, _ := r.splitNodes(excludePeers(r.ListProducers(), v.toleratedProducers...))
	otherHosts, _ := r.splitNodes(r.interleaveHosts(excludePeers(r.ListHonestHosts(), v.toleratedHosts...)))
	// The wiped hosts run without records, and finality stays halted until the operator acts.
	lostRecords := r.newDiskFault(r.removeData, v.blockingHosts...)
	start := lostRecords.heal
	lostRecords.inject = chainSteps(lostRecords.inject, start)
	lostRecords.heal = chainSteps(applyToNodes(r.Network.StopNode, v.blockingHosts), func(ctx context.Context) error {
		return runForEach(v.blockingHosts, func(host wire.Peer) error {
			_, err := RunCommand(ctx, "checker", "record", "create", "--config", r.getConfigPath(host), "--accept-double-signing-risk")
			return err
		})
	}, start)
	return r.runEpisodes(ctx,
		episode{name: "quorum_needs_wiped_nodes", faults: []fault{r.newPauseFault(slices.Concat(otherProducers, otherHosts)...)}},
		episode{
			name: "lost_records", faults: []fault{lostRecords}, haltsFinality: true,
			// A host with a record would have trusted it by then.
			whileFaulty: func(ctx context.Context, _ checkpoint) error { return Sleep(ctx, haltDuration) },
		})
}

func getBackupPath(r *Run, index int) string { return r.getNode(index).DataDirectory + "-backup" }

func (r *Run) backUpData(index int) error {
	return os.CopyFS(getBackupPath(r, index), os.DirFS(r.getNode(index).DataDirectory))
}

// newRestoreFault replaces each node's data with the copy of backUpData, signing record and write-ahead log included.
// It first lets the nodes sign further blocks, which they then forget.
func newRestoreFault(r *Run, name string, peers []wire.Peer) fault {
	f := r.newDiskFault(func(index int) error {
		if err := r.removeData(index); err != nil {
			return err
		}
		return os.CopyFS(r.getNode(index).DataDirectory, os.DirFS(getBackupPath(r, index)))
	}, peers...)
	f.inject = chainSteps(func(ctx context.Context) error {
		_, err := r.Observer.waitForBlockBuiltAfter(ctx, r.Observer.takeCheckpoint(), "a vote that "+name+" rolls back", func(block *FinalBlock) bool {
			return !r.lacksSigners(peers)(block)
		})
		return err
	}, f.inject)
	return f
}
