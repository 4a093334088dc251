package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"path/filepath"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	hostRestartCount = 2
	// maxRebuildDelay bounds the time from the restart until the restored producer has every block with a receipt.
	maxRebuildDelay = 30 * time.Second
)

func init() {
	registerScenario(&Scenario{
		Name: "restore-from-backup", Summary: "after a backup, all hosts are killed twice, and then every node, and the producers lose their disks",
		KeepsLoadOutcomes: true, Execute: executeRestoreFromBackup,
		// The gateway gives the audit the blocks before the backup. Producers fetch nothing from it.
		EditDefaults: func(settings *Settings) {
			settings.Size.ProducerCount, settings.Size.HostCount, settings.Size.CheckerCount, settings.Size.BucketCount = 4, 4, 400, 2
			settings.GatewayCount, settings.Load.Timeout = 1, 15*time.Second
		},
	})
}

// waitForSeededMoment returns at a seeded time within the block interval after a new block with transfers.
func (r *Run) waitForSeededMoment(ctx context.Context) error {
	if _, err := r.Observer.waitForBlockBuiltAfter(ctx, r.Observer.takeCheckpoint(), "a block with transfers", func(block *FinalBlock) bool {
		return block.Header.TransactionCount > 0
	}); err != nil {
		return err
	}
	return Sleep(ctx, time.Duration(r.Random.Int64N(int64(r.Chain.GetGenesisEpoch().BlockInterval()))))
}

// executeRestoreFromBackup does not expect a further block, because the last kill may lose one that is sealed and has no vote.
func executeRestoreFromBackup(ctx context.Context, r *Run) error {
	if err := r.waitForSeededMoment(ctx); err != nil {
		return err
	}
	var backup struct{ Number uint64 }
	flags := []string{"--config", r.getConfigPath(0), "--data-dir", r.getNode(0).DataDirectory, "--dir", filepath.Join(r.Directory, "backup"), "--json"}
	output, err := RunCommand(ctx, append([]string{"producer", "backup"}, flags...)...)
	if err := cmp.Or(err, json.Unmarshal(output, &backup)); err != nil {
		return err
	}
	if err := r.waitForGateway(ctx, 0); err != nil {
		return err
	}
	hosts, wipe := r.newKillFault(r.ListHonestHosts()...), r.newDiskFault(r.removeData, r.ListProducers()...)
	restarts := slices.Repeat([]step{r.waitForSeededMoment, hosts.inject, hosts.heal}, hostRestartCount)
	if err := chainSteps(append(restarts, r.waitForSeededMoment)...)(ctx); err != nil {
		return err
	}
	outage := []fault{hosts, wipe}
	if err := runForEach(outage, func(f fault) error { return f.inject(ctx) }); err != nil {
		return err
	}
	r.load.stop()
	if _, err := RunCommand(ctx, append([]string{"producer", "restore"}, flags...)...); err != nil {
		return err
	}
	if err := runForEach(outage, func(f fault) error { return f.heal(ctx) }); err != nil {
		return err
	}
	r.load.deferCheck(func() { r.expectRebuiltReceipts(context.WithoutCancel(ctx), backup.Number) })
	return nil
}

// expectRebuiltReceipts expects that the first producer has every transfer with a receipt above backupNumber, in that block.
func (r *Run) expectRebuiltReceipts(ctx context.Context, backupNumber uint64) {
	ctx, cancel := context.WithTimeout(ctx, maxRebuildDelay)
	defer cancel()
	outcomes := slices.DeleteFunc(r.load.listOutcomes(time.Time{}, time.Now()), func(outcome bench.TransferOutcome) bool { return outcome.Number <= backupNumber })
	idsByNumber := map[uint64][]protocol.Hash{}
	r.ExpectAtLeast("receipts_after_backup_count", float64(len(outcomes)), 1)
	r.ExpectCount("lost_receipt_count", countMatches(outcomes, func(outcome bench.TransferOutcome) bool {
		if idsByNumber[outcome.Number] == nil {
			_ = WaitUntil(ctx, "a rebuilt block", func() bool { // After the timeout, the block's receipts count as lost.
				block, err := r.GetEndpoint(0).GetBlock(ctx, outcome.Number)
				if err == nil {
					idsByNumber[outcome.Number] = protocol.ComputeTransferIDs(r.Chain.ID, block.Transfers)
				}
				return err == nil
			})
		}
		return !slices.Contains(idsByNumber[outcome.Number], outcome.ID)
	}), 0)
}
