package simulation

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
)

// These seeds stay within the first epoch, and must reach each forgery of money.
func TestSeedsOfVersion3(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, 0, 40, func(seed uint64) Result {
		return Run(seed, Options{PipelineDepth: 1 + uint32(seed%2), EpochDuration: time.Hour})
	})
	counters := []Counter{counterVoid, counterFailedReceipt, counterProgress}
	for _, forgery := range byzantine.MoneyForgeries {
		counters = append(counters, getForgeryCounter(forgery.Name))
	}
	total.requireCoverage(t, counters)
}

func TestSeedsNoticeEachWrongMoneyRule(t *testing.T) {
	for _, mutation := range []moneyMutation{mutationBurnedFees, mutationSenderPays, mutationUncountedFees, mutationFreeSponsor, mutationWholeFee, mutationAnyDeposit, mutationOpenTreasury, mutationMissingPosition} {
		t.Run(string(mutation), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(40) {
				if Run(seed, Options{PipelineDepth: 1 + uint32(seed%2), EpochDuration: time.Hour, moneyMutation: mutation}).Violation != nil {
					return
				}
			}
			t.Error("no seed has a violation")
		})
	}
}
