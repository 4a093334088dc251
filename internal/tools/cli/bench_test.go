package cli

import (
	"encoding/json"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
)

const benchWords = "bench --rate 50 --duration 400ms --seed 1"

func TestBenchMergeReproducesTheResultOfOneGenerator(t *testing.T) {
	f := newFixture(t)
	var result, merged bench.Result
	f.requireJSON(&result, buildArguments(benchWords, f.networkFlags, "--samples", f.getPath("samples")))
	f.requireJSON(&merged, []string{"bench", "merge", f.getPath("samples")})
	if result.Executed != 20 || merged.Executed != 20 || merged.ReceiptMS != result.ReceiptMS || merged.FinalPerSecond != result.FinalPerSecond {
		t.Fatalf("the result is %+v and the merged one is %+v", result, merged)
	}
	f.requireFailure("bench --samples", []string{"bench", "merge", f.writeFile("result", f.encodeJSON(result))})
}

func TestOneLyingProducerFailsBenchAndItsMerge(t *testing.T) {
	f := newFixture(t)
	testapi.SetBehavior(testapi.RestrictToPaths(testapi.EditResults(func(list *api.TransactionList) {
		if proof := list.Results[0].Proof; proof != nil {
			proof[20] ^= 1
		}
	}), "/v1/transactions"), f.Producers[0])
	var result bench.Result
	stdout := f.requireFailure("wrong answers", buildArguments(benchWords+" --json", f.networkFlags, "--samples", f.getPath("samples")))
	f.requireSuccess(json.Unmarshal([]byte(stdout), &result))
	if result.Executed != 20 || result.WrongAnswers == 0 {
		t.Fatalf("counts are %+v, expected 20 receipts from the other producers and a wrong answer", result.Counts)
	}
	f.requireFailure("wrong answers", []string{"bench", "merge", f.getPath("samples")})
}
