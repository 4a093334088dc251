package odds

import (
	"fmt"
	"math"
	"math/big"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func computeFullScale(t *testing.T, edit func(*Inputs)) *Result {
	t.Helper()
	inputs := Inputs{CheckerCount: 20_000, BucketCount: 100, MaxDraws: 1, BlockInterval: time.Second, DishonestFraction: 0.3, SilentFraction: 0.3}
	edit(&inputs)
	result, err := Compute(inputs)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestCaptureTable(t *testing.T) {
	for size, expected := range map[int]string{50: "34 3.24e-08 3.6 days", 100: "67 2.26e-14 1.4e+04 years", 200: "134 2.45e-27 1.3e+17 years"} {
		result := computeFullScale(t, func(inputs *Inputs) { inputs.CommitteeSize = size })
		captureTime := fmt.Sprintf("%.2g years", *result.YearsToCapture)
		if *result.YearsToCapture < 1 {
			captureTime = fmt.Sprintf("%.2g days", *result.YearsToCapture*365.25)
		}
		if actual := fmt.Sprintf("%d %.3g %s", result.CommitteeQuorum, result.CommitteeCaptureProbability, captureTime); actual != expected {
			t.Errorf("committee of %d: got %s, expected %s", size, actual, expected)
		}
	}
	result := computeFullScale(t, func(inputs *Inputs) { inputs.MaxDraws = 64 })
	if actual := fmt.Sprintf("%.1g", 1 / *result.YearsToCapture); actual != "5e-16" {
		t.Errorf("captures per year with 64 draws: got %s, expected 5e-16", actual)
	}
}

func TestSilenceTable(t *testing.T) {
	type cell struct{ format, expected string }
	for _, row := range []struct {
		silentFraction  float64
		committeeStall  cell
		percentsByDraws [4]cell
	}{
		{0.20, cell{"%.2g", "4.7e-06"}, [4]cell{{"%.2f", "99.95"}, {"%.2f", "100.00"}, {"%.2f", "100.00"}, {"%.2f", "100.00"}}},
		{0.25, cell{"%.2g", "0.0042"}, [4]cell{{"%.0f", "66"}, {"%.1f", "99.8"}, {"%.2f", "100.00"}, {"%.2f", "100.00"}}},
		{0.30, cell{"%.3g", "0.157"}, [4]cell{{"%.1g", "4e-06"}, {"%.1f", "8.3"}, {"%.0f", "94"}, {"%.2f", "99.85"}}},
	} {
		for column, drawCount := range []int{1, 2, 4, 6} {
			result := computeFullScale(t, func(inputs *Inputs) { inputs.SilentFraction, inputs.MaxDraws = row.silentFraction, drawCount })
			for cell, value := range map[cell]float64{row.committeeStall: result.CommitteeStallProbability, row.percentsByDraws[column]: 100 * (1 - result.BlockStallProbability)} {
				if actual := fmt.Sprintf(cell.format, value); actual != cell.expected {
					t.Errorf("%g silent, %d draws: got %s, expected %s", row.silentFraction, drawCount, actual, cell.expected)
				}
			}
		}
	}
}

func TestTailEqualsTheSumOfExactBinomials(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		poolSize := rapid.IntRange(1, 600).Draw(t, "poolSize")
		markedCount, sampleSize := rapid.IntRange(0, poolSize).Draw(t, "markedCount"), rapid.IntRange(1, poolSize).Draw(t, "sampleSize")
		threshold := rapid.IntRange(0, sampleSize+1).Draw(t, "threshold")
		choose := func(n, k int) *big.Int { return new(big.Int).Binomial(int64(n), int64(k)) }
		ways := new(big.Int)
		for count := threshold; count <= sampleSize; count++ {
			ways.Add(ways, new(big.Int).Mul(choose(markedCount, count), choose(poolSize-markedCount, sampleSize-count)))
		}
		expected, _ := new(big.Rat).SetFrac(ways, choose(poolSize, sampleSize)).Float64()
		if actual := computeUpperTail(poolSize, markedCount, sampleSize, threshold); math.Abs(actual-expected) > 1e-15*expected {
			t.Fatalf("got %g, expected %g", actual, expected)
		}
	})
}

func TestExtremeCases(t *testing.T) {
	if result := computeFullScale(t, func(inputs *Inputs) { inputs.SilentFraction, inputs.MaxDraws = 0.34, 64 }); result.BlockStallProbability != 1 {
		t.Errorf("without a pool quorum the stall probability is %g, expected 1", result.BlockStallProbability)
	}
	if result := computeFullScale(t, func(inputs *Inputs) { inputs.CheckerCount, inputs.BucketCount = 1<<20, 2 }); result.YearsToCapture != nil {
		t.Errorf("30%% of the pool captures half of it in %g years, expected never", *result.YearsToCapture)
	}
	// Committees of 3 and 4 both have a quorum of 3, so the larger is easier to capture.
	uneven := computeFullScale(t, func(inputs *Inputs) { inputs.CheckerCount, inputs.BucketCount = 10, 3 })
	if expected := 7.0 / 210; math.Abs(uneven.CommitteeCaptureProbability-expected) > 1e-15 {
		t.Errorf("uneven committees: got %g, expected %g", uneven.CommitteeCaptureProbability, expected)
	}
	for _, fraction := range []float64{-0.1, 30, math.NaN()} {
		if _, err := Compute(Inputs{CheckerCount: 10, BucketCount: 1, MaxDraws: 1, BlockInterval: time.Second, DishonestFraction: fraction}); err == nil {
			t.Errorf("dishonest fraction %g was accepted", fraction)
		}
	}
}
