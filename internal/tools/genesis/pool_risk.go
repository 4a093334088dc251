package genesis

import (
	"fmt"

	"github.com/sitarapay/bucketchain/internal/tools/odds"
	"github.com/sitarapay/bucketchain/protocol"
)

// findWeakestParameters returns the parameters at the pool size with the shortest capture time. Bonds and exits change
// that size without any approval. configuration must be valid.
func findWeakestParameters(configuration *protocol.Configuration) *protocol.Parameters {
	parameters := configuration.Parameters
	poolSize, bucketCount := odds.FindWeakestPool(int(parameters.BucketCount), int(configuration.MinCommitteeSize), DishonestFraction)
	parameters.CheckerCount, parameters.BucketCount = uint32(poolSize), uint32(bucketCount)
	return &parameters
}

// CheckEveryPoolSize is CheckCaptureTimeChange for the weakest pool that each configuration permits. current may be nil.
func CheckEveryPoolSize(current, next *protocol.Configuration) error {
	var weakest *protocol.Parameters
	if current != nil {
		weakest = findWeakestParameters(current)
	}
	if err := CheckCaptureTimeChange(weakest, findWeakestParameters(next)); err != nil {
		return fmt.Errorf("bucket_count %d and min_committee_size %d permit a pool in which %w or a higher --min-committee-size", next.Parameters.BucketCount, next.MinCommitteeSize, err)
	}
	return nil
}

// secureMinCommitteeSize raises a default settings.MinCommitteeSize until every pool size is safe, at most to the spec's committee
// size. It refuses an explicit one that is unsafe and weaker than that maximum. settings must be valid.
func secureMinCommitteeSize(spec *protocol.Spec, settings *protocol.EpochSettings, isExplicit bool) error {
	strictest := spec.NewFirstConfiguration(settings)
	strictest.MinCommitteeSize = uint64(spec.CheckerCount / spec.BucketCount)
	if isExplicit {
		return CheckEveryPoolSize(strictest, spec.NewFirstConfiguration(settings))
	}
	for settings.MinCommitteeSize < strictest.MinCommitteeSize && CheckEveryPoolSize(nil, spec.NewFirstConfiguration(settings)) != nil {
		settings.MinCommitteeSize++
	}
	return nil
}
