package proposal

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestFirstBuildFitsTheSameTypicalTransfersInEveryVersion(t *testing.T) {
	for _, epochDuration := range []time.Duration{0, time.Hour} {
		options := testchain.NewOptions()
		options.EpochDuration = epochDuration
		parameters := &testchain.New(options).Chain.GetLatestEpoch().Parameters
		expected := []int{4 * 3072, 4 * parameters.BucketCapacity(), 0}
		for failureCount := range buildAttemptCount {
			if limit := computeSelectionLimit(parameters, 0, failureCount); limit != expected[failureCount] {
				t.Errorf("version %d: limit after %d failures is %d, expected %d", parameters.GetVersion(), failureCount, limit, expected[failureCount])
			}
		}
	}
}
