// Package odds computes how likely a committee is to be captured or to lack a quorum. docs/odds.md has the formulas.
package odds

import (
	"fmt"
	"math"
	"math/big"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const secondsPerYear = 365.25 * 24 * 60 * 60

// Inputs describe a network and its faulty stake.
type Inputs struct {
	CheckerCount, BucketCount, MaxDraws int
	// CommitteeSize is 0 for the protocol's sizes: the pool cut into BucketCount nearly equal parts.
	CommitteeSize int
	BlockInterval time.Duration
	// DishonestFraction of the checkers sign anything, and SilentFraction sign nothing. Counts round down.
	DishonestFraction, SilentFraction float64
}

// Result holds the odds. With two committee sizes, each per-committee probability is the higher one.
type Result struct {
	// CommitteeSize is the smallest size, and CommitteeQuorum is its quorum.
	CommitteeSize   int `json:"committee_size"`
	CommitteeQuorum int `json:"committee_quorum"`
	DishonestCount  int `json:"dishonest_count"`
	SilentCount     int `json:"silent_count"`
	// CommitteeCaptureProbability is the probability that dishonest checkers are a quorum of one committee.
	CommitteeCaptureProbability float64 `json:"committee_capture_probability"`
	// YearsToCapture is the mean time between captured committees, over every bucket and draw.
	// It is nil if capture is impossible or the time exceeds the range of float64.
	YearsToCapture *float64 `json:"years_to_capture"`
	// CommitteeStallProbability is the probability that silent checkers deny one committee its quorum.
	CommitteeStallProbability float64 `json:"committee_stall_probability"`
	// BlockStallProbability is the probability that some bucket has no quorum in any draw, with buckets treated
	// as independent. It is 1 if the silent checkers deny the pool quorum.
	BlockStallProbability float64 `json:"block_stall_probability"`
}

func (in *Inputs) validate() error {
	for _, input := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"checkers", float64(in.CheckerCount), 1, protocol.MaxCheckerCount},
		{"buckets", float64(in.BucketCount), 1, float64(min(in.CheckerCount, protocol.MaxBucketCount))},
		{"max draws", float64(in.MaxDraws), 1, protocol.MaxDrawsLimit},
		{"committee size", float64(in.CommitteeSize), 0, float64(in.CheckerCount)},
		{"dishonest fraction", in.DishonestFraction, 0, 1},
		{"silent fraction", in.SilentFraction, 0, 1},
	} {
		if math.IsNaN(input.value) || input.value < input.minimum || input.value > input.maximum {
			return fmt.Errorf("%s is %.10g, expected %.10g to %.10g", input.name, input.value, input.minimum, input.maximum)
		}
	}
	if in.BlockInterval <= 0 {
		return fmt.Errorf("block interval is %s, expected a positive duration", in.BlockInterval)
	}
	return nil
}

// Compute returns the odds, or an error that names an input outside its range.
func Compute(inputs Inputs) (*Result, error) {
	if err := inputs.validate(); err != nil {
		return nil, err
	}
	poolSize := inputs.CheckerCount
	size, largerCount := inputs.CommitteeSize, 0
	if size == 0 {
		size, largerCount = poolSize/inputs.BucketCount, poolSize%inputs.BucketCount
	}
	result := &Result{
		CommitteeSize: size, CommitteeQuorum: protocol.Quorum(size),
		DishonestCount: countCheckers(poolSize, inputs.DishonestFraction), SilentCount: countCheckers(poolSize, inputs.SilentFraction),
	}
	var capturesPerDraw, logAllQuorums float64
	for extra, committeeCount := range []int{inputs.BucketCount - largerCount, largerCount} {
		if committeeCount == 0 {
			continue
		}
		size := size + extra
		quorum := protocol.Quorum(size)
		capture := computeUpperTail(poolSize, result.DishonestCount, size, quorum)
		stall := computeUpperTail(poolSize, result.SilentCount, size, size-quorum+1)
		result.CommitteeCaptureProbability = max(result.CommitteeCaptureProbability, capture)
		result.CommitteeStallProbability = max(result.CommitteeStallProbability, stall)
		capturesPerDraw += float64(committeeCount) * capture
		logAllQuorums += float64(committeeCount) * math.Log1p(-math.Pow(stall, float64(inputs.MaxDraws)))
	}
	result.BlockStallProbability = math.Abs(math.Expm1(logAllQuorums))
	if poolSize-result.SilentCount < protocol.Quorum(poolSize) {
		result.BlockStallProbability = 1
	}
	if years := inputs.BlockInterval.Seconds() / secondsPerYear / (capturesPerDraw * float64(inputs.MaxDraws)); !math.IsInf(years, 0) {
		result.YearsToCapture = &years
	}
	return result, nil
}

// countCheckers rounds down, with a margin for the binary representation of a decimal fraction.
func countCheckers(poolSize int, fraction float64) int { return int(float64(poolSize)*fraction + 1e-6) }

// computeUpperTail returns the probability that a sample of sampleSize, drawn without replacement from poolSize
// items of which markedCount are marked, has at least threshold marked items. It sums every term of the
// hypergeometric distribution with 128-bit mantissas, so the result is exact to the precision of float64.
func computeUpperTail(poolSize, markedCount, sampleSize, threshold int) float64 {
	const precision = 128
	weight := big.NewFloat(1).SetPrec(precision) // proportional to the probability of exactly count
	tail, total, factor := new(big.Float).SetPrec(precision), new(big.Float).SetPrec(precision), new(big.Float)
	for count := max(0, sampleSize+markedCount-poolSize); count <= min(sampleSize, markedCount); count++ {
		addTerm(total, weight)
		if count >= threshold {
			addTerm(tail, weight)
		}
		weight.Mul(weight, factor.SetInt64(int64(markedCount-count)*int64(sampleSize-count)))
		weight.Quo(weight, factor.SetInt64(int64(count+1)*int64(poolSize-markedCount-sampleSize+count+1)))
	}
	probability, _ := tail.Quo(tail, total).Float64()
	return probability
}

// addTerm skips a term below the precision of sum, because big.Float.Add takes time linear in the exponent gap.
func addTerm(sum, term *big.Float) {
	if sum.Sign() == 0 || sum.MantExp(nil)-term.MantExp(nil) <= int(sum.Prec()) {
		sum.Add(sum, term)
	}
}
