package upstream

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

func newSuccessor() (predecessor, successor *testchain.Network) {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 2, 24
	predecessor = testchain.New(options)
	successor = testchain.NewSuccessor(options, predecessor.BuildBlock(predecessor.GenesisBlock))
	successor.ProvePossession()
	return predecessor, successor
}

// serveGenesis returns the URL of an upstream that serves an edited copy of genesis, and calls onRequest.
func serveGenesis(t *testing.T, genesis protocol.Genesis, edit func(*protocol.Genesis), onRequest func()) string {
	edit(&genesis)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		onRequest()
		_ = json.NewEncoder(writer).Encode(&genesis)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func fetchFrom(ctx context.Context, network *testchain.Network, urls ...string) (*protocol.Genesis, error) {
	return FetchGenesis(ctx, urls, network.Chain.ID, slog.New(slog.DiscardHandler))
}

func TestFieldsOutsideTheGenesisHashAreVerified(t *testing.T) {
	predecessor, successor := newSuccessor()
	for name, edit := range map[string]func(*protocol.Genesis){
		"no certificate": func(g *protocol.Genesis) { g.PredecessorCertificate = nil },
		"other certificate": func(g *protocol.Genesis) {
			g.PredecessorCertificate = protocol.Encode(predecessor.GenesisBlock.Certificate)
		},
		"shifted proofs": func(g *protocol.Genesis) {
			g.PossessionProofs = slices.Concat(g.PossessionProofs[bls.SignatureSize:], g.PossessionProofs[:bls.SignatureSize])
		},
	} {
		// A second request shows that the first answer was refused.
		ctx, cancel := context.WithCancel(t.Context())
		requestCount := 0
		url := serveGenesis(t, *successor.Genesis, edit, func() {
			if requestCount++; requestCount > 1 {
				cancel()
			}
		})
		if _, err := fetchFrom(ctx, successor, url); err == nil {
			t.Errorf("%s: the genesis is accepted", name)
		}
		cancel()
	}
}

func TestGenesisWithoutProofsIsOnlyAFallback(t *testing.T) {
	_, successor := newSuccessor()
	incomplete := serveGenesis(t, *successor.Genesis, func(g *protocol.Genesis) { g.PossessionProofs = nil }, func() {})
	if _, err := fetchFrom(t.Context(), successor, incomplete); err != nil {
		t.Fatal(err)
	}
	urls := append(slices.Repeat([]string{incomplete}, 15), serveGenesis(t, *successor.Genesis, func(*protocol.Genesis) {}, func() {}))
	if fetched, err := fetchFrom(t.Context(), successor, urls...); err != nil || !reflect.DeepEqual(fetched, successor.Genesis) {
		t.Errorf("the fetched genesis is not the complete one: %v", err)
	}
}

// serveFalseSignature returns the URL of an upstream whose predecessor certificate has the right header and a false signature.
func serveFalseSignature(t *testing.T, successor *testchain.Network) string {
	var certificate protocol.Certificate
	if err := protocol.Decode(successor.Genesis.PredecessorCertificate, &certificate); err != nil {
		t.Fatal(err)
	}
	certificate.Signature = certificate.Seal
	return serveGenesis(t, *successor.Genesis, func(g *protocol.Genesis) { g.PredecessorCertificate = protocol.Encode(&certificate) }, func() {})
}

func TestTwoUpstreamsOutvoteAFalsePredecessorCertificate(t *testing.T) {
	_, successor := newSuccessor()
	urls := []string{serveFalseSignature(t, successor), serveGenesis(t, *successor.Genesis, func(*protocol.Genesis) {}, func() {}),
		serveGenesis(t, *successor.Genesis, func(g *protocol.Genesis) { g.PossessionProofs = nil }, func() {})}
	for range 10 { // The order of the upstreams is random.
		if fetched, err := fetchFrom(t.Context(), successor, urls...); err != nil || !reflect.DeepEqual(fetched, successor.Genesis) {
			t.Fatalf("the fetched genesis is not the true one: %v", err)
		}
	}
}
