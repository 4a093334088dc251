package upstream

import (
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// haltedTransport answers as a gateway that follows set in a halt at number, or as a producer if set is nil.
type haltedTransport struct {
	set       *Set
	number    uint64
	roundTrip time.Duration
}

func (h haltedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(h.roundTrip / 2)
	status := api.Status{ChainID: network.Chain.ID, Role: api.RoleProducer, FinalNumber: h.number}
	if h.set != nil {
		status.Role = api.RoleGateway
		if age, isConfirmed := h.set.ConfirmHead(h.number, false); isConfirmed {
			status.ConfirmationAgeMS = new(uint32(age.Milliseconds()))
		}
	}
	return (&statusTransport{status: status, roundTrip: h.roundTrip / 2}).RoundTrip(request)
}

// Each gateway adds its round trip and up to one poll interval to the age of a confirmation, which lasts 1.5 s.
func TestKnownBugThirdChainedGatewayRefusesReadsInAHalt(t *testing.T) {
	const head, readCount = 7, 1000
	refusedCount := 0
	synctest.Test(t, func(t *testing.T) {
		var last *Set
		for range 3 {
			transport := haltedTransport{last, head, 300 * time.Millisecond}
			last = NewSet(Options{Chain: network.Chain, URLs: []string{"http://upstream.invalid"}, Logger: slog.New(slog.DiscardHandler)})
			last.nodes[0].Endpoint = client.NewEndpoint(last.URLs[0], &http.Client{Transport: transport})
			go last.pollStatus(t.Context(), last.nodes[0])
			time.Sleep(2013 * time.Millisecond) // No two polls coincide.
		}
		for range readCount {
			if _, isConfirmed := last.ConfirmHead(head, false); !isConfirmed {
				refusedCount++
			}
			time.Sleep(10 * time.Millisecond)
		}
		t.Cleanup(func() { time.Sleep(statusTimeout) }) // The polls in transit end.
	})
	if refusedCount == readCount {
		t.Fatal("no confirmation reaches the third gateway")
	}
	var violation error
	if refusedCount > 0 {
		violation = fmt.Errorf("the third gateway refuses %d of %d reads", refusedCount, readCount)
	}
	knownbug.ExpectFailure(t, violation)
}
