package odds

import (
	"math"
	"testing"
	"time"
)

func TestWeakestPoolHasTheShortestExactCaptureTime(t *testing.T) {
	for _, test := range []struct{ maxBucketCount, minCommitteeSize int }{{3, 27}, {3, 3}, {4, 1}, {5, 12}, {7, 20}, {2, 27}} {
		computeYears := func(poolSize int) float64 {
			result, err := Compute(Inputs{
				CheckerCount: poolSize, BucketCount: min(test.maxBucketCount, poolSize/test.minCommitteeSize), MaxDraws: 1, BlockInterval: time.Second, DishonestFraction: 0.3,
			})
			if err != nil {
				t.Fatal(err)
			} else if result.YearsToCapture == nil {
				return math.Inf(1)
			}
			return *result.YearsToCapture
		}
		weakestSize, _ := FindWeakestPool(test.maxBucketCount, test.minCommitteeSize, 0.3)
		shortest := computeYears(weakestSize)
		for poolSize := test.minCommitteeSize; poolSize < 300; poolSize++ {
			if years := computeYears(poolSize); years < shortest*(1-1e-6) {
				t.Errorf("%+v: a pool of %d is captured in %g years, and the weakest one of %d in %g", test, poolSize, years, weakestSize, shortest)
			}
		}
	}
}
