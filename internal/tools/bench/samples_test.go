package bench_test

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/tools/bench"
)

func TestMergedHistogramsRoundPercentilesUpByAtMostTwoPerMille(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		valuesUS := rapid.SliceOfN(rapid.Int64Range(0, 1e8), 1, 300).Draw(t, "values")
		var parts [2]bench.Histogram
		for index, value := range valuesUS {
			parts[index%2].Add(time.Duration(value) * time.Microsecond)
		}
		parts[0].Merge(&parts[1])
		summary := parts[0].Summarize()
		slices.Sort(valuesUS)
		for percent, actual := range map[int]float64{50: summary.P50, 99: summary.P99, 100: summary.Max} {
			if exact := float64(valuesUS[(len(valuesUS)*percent+99)/100-1]) / 1000; actual < exact || actual > exact*1.002 {
				t.Fatalf("p%d is %v, expected %v", percent, actual, exact)
			}
		}
	})
}

func TestThroughputCountsTheTimeThatALateNetworkNeeds(t *testing.T) {
	for receiptSpanUS, expected := range map[int64]float64{9e6: 100, 20e6: 50} {
		samples := bench.Samples{Counts: bench.Counts{Executed: 1000}, DurationUS: 10e6, FirstReceiptUS: 1, LastReceiptUS: 1 + receiptSpanUS}
		if actual := samples.Summarize().FinalPerSecond; actual != expected {
			t.Errorf("receipts over %d us give %v per second, expected %v", receiptSpanUS, actual, expected)
		}
	}
}

func FuzzLoadSamples(f *testing.F) {
	f.Add([]byte(`{"version":1,"executed":2,"wrong_answers":1,"windows":[{"counts":{"7":2},"max_us":7}]}`))
	path := filepath.Join(f.TempDir(), "samples.json")
	f.Fuzz(func(t *testing.T, content []byte) {
		requireSuccess(t, os.WriteFile(path, content, 0o600))
		samples, err := bench.LoadSamples(path)
		if err != nil {
			return
		}
		merged, err := bench.MergeSamples([]*bench.Samples{samples})
		requireSuccess(t, err)
		result := merged.Summarize()
		result.WriteText(io.Discard)
		if result.Executed != samples.Executed || (result.CheckAnswers() != nil) != (samples.WrongAnswers > 0) {
			t.Fatalf("counts are %+v after the merge, expected %+v", result.Counts, samples.Counts)
		}
	})
}
