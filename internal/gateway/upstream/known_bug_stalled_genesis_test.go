package upstream

import (
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// Only the request timeout ends a download whose body has begun.
func TestKnownBugSeedThatStallsWithinItsResponseDelaysTheGenesis(t *testing.T) {
	network, _ := newSuccessor()
	network.ProvePossession()
	chain, err := network.Genesis.Open()
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		transport, startTime := &pacedTransport{responses: []pacedResponse{{network.Genesis, 2, time.Hour}, {network.Genesis, 1, 0}}}, time.Now()
		urls := []string{"http://first.invalid", "http://second.invalid"}
		if fetched, errs := compareGeneses(t.Context(), urls, &http.Client{Transport: transport}, chain.ID, slog.New(slog.DiscardHandler)); fetched == nil {
			t.Fatalf("no genesis was fetched: %v", errs)
		}
		var violation error
		if duration := time.Since(startTime); duration >= requestTimeout {
			violation = fmt.Errorf("the second seed was asked after %s, the whole request timeout", duration)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
