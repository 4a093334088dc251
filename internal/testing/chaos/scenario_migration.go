package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxMigrationPause bounds the time from the stop of the nodes to the first final block of version 3.
const maxMigrationPause = 20 * time.Second

func init() {
	registerScenario(&Scenario{
		Name: "migration", Summary: "every node stops under load and with an open inclusion list, migrates to protocol version 3, and starts again",
		KeepsLoadOutcomes: true, Execute: executeMigration,
		EditDefaults: func(settings *Settings) {
			settings.Size.ProducerCount, settings.Size.HostCount, settings.Size.CheckerCount, settings.Size.BucketCount = 4, 4, 400, 2
			settings.Size.IsVersion2 = true
			settings.Size.MinFee, settings.GatewayCount, settings.Load.Rate, settings.Load.Timeout = 1, 1, 200, 30*time.Second
		},
		Evaluate: func(r *Run, result *Result) {
			r.ExpectCount("unexecuted_transfer_count", int(result.Bench.Submitted-result.Bench.Executed), 0)
		},
	})
}

// executeMigration keeps the load's clients, which pinned the genesis before the migration.
func executeMigration(ctx context.Context, r *Run) error {
	if err := r.waitForSeededMoment(ctx); err != nil {
		return err
	}
	host := r.ListHonestHosts()[0]
	listed, err := r.listPayment(ctx, host, 0)
	if err != nil {
		return err
	}
	stopTime := time.Now()
	if err := r.Network.Migrate(ctx, genesis.EpochOptions{Duration: time.Hour}); err != nil {
		return err
	}
	r.extendChain(r.Network.Chain)
	if err := r.Network.StartNodes(ctx); err != nil {
		return err
	}
	r.ExpectWithin("migration_pause", time.Since(stopTime), maxMigrationPause)
	firstNumber := r.Chain.GetLatestEpoch().FirstNumber
	r.load.deferCheck(func() {
		outcomes := r.load.listOutcomes(time.Time{}, stopTime)
		r.ExpectAtLeast("transfers_in_version_3_count", float64(countMatches(r.load.listOutcomes(time.Time{}, time.Now()), func(outcome bench.TransferOutcome) bool { return outcome.Number >= firstNumber })), 1)
		r.ExpectAtLeast("transfers_before_the_stop_count", float64(len(outcomes)), 1)
	})
	r.ExpectAtLeast("open_list.blocks_of_version_3_until_deadline", float64(listed.list.Deadline())+1-float64(firstNumber), 1)
	newListed, err := r.listPayment(ctx, host, 1)
	if err != nil {
		return err
	}
	return errors.Join(r.expectListedResult(ctx, "open_list", r.ListProducers()[0], listed, protocol.ResultExecuted), r.expectListedResult(ctx, "new_list", host, newListed, protocol.ResultExecuted))
}
