package odds

import (
	"math"

	"github.com/sitarapay/bucketchain/protocol"
)

// FindWeakestPool returns the pool size and bucket count with the most captures in one draw, among all that a configuration
// with maxBucketCount and minCommitteeSize permits. It tries every size, because quorums and the dishonest count are rounded,
// so the risk is not monotonic. minCommitteeSize must be 1 to protocol.MaxPoolSize.
func FindWeakestPool(maxBucketCount, minCommitteeSize int, dishonestFraction float64) (poolSize, bucketCount int) {
	highestRate := -1.0
	for candidate := minCommitteeSize; candidate <= protocol.MaxPoolSize; candidate++ {
		count, dishonestCount := min(maxBucketCount, candidate/minCommitteeSize), countCheckers(candidate, dishonestFraction)
		size, largerCount := candidate/count, candidate%count
		rate := float64(count-largerCount)*estimateCapture(candidate, dishonestCount, size) + float64(largerCount)*estimateCapture(candidate, dishonestCount, size+1)
		if rate > highestRate {
			highestRate, poolSize, bucketCount = rate, candidate, count
		}
	}
	return poolSize, bucketCount
}

// estimateCapture is computeUpperTail at a committee's quorum, to about 9 digits and in about 1 µs.
// The dishonest checkers must be under two thirds of the pool, so that the terms decrease.
func estimateCapture(poolSize, dishonestCount, committeeSize int) (probability float64) {
	quorum, honestCount := protocol.Quorum(committeeSize), poolSize-dishonestCount
	if quorum > dishonestCount || committeeSize > poolSize {
		return 0
	}
	term := math.Exp(computeLogBinomial(dishonestCount, quorum) + computeLogBinomial(honestCount, committeeSize-quorum) - computeLogBinomial(poolSize, committeeSize))
	for count := quorum; term > probability*1e-10; count++ {
		probability += term
		term *= float64(dishonestCount-count) * float64(committeeSize-count) / (float64(count+1) * float64(honestCount-committeeSize+count+1))
	}
	return probability
}

func computeLogBinomial(total, chosen int) float64 {
	logTotal, _ := math.Lgamma(float64(total + 1))
	logChosen, _ := math.Lgamma(float64(chosen + 1))
	logOthers, _ := math.Lgamma(float64(total - chosen + 1))
	return logTotal - logChosen - logOthers
}
