package node

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestGatewayForwardsAGenesisProofPastACycleAndAFalseAnswer(t *testing.T) {
	network, address := testapi.Start(t, testchain.New(testapi.NewOptions())), testchain.GetAddress(1)
	laterProof := network.AddBlock(network.NewTransfer(0, 1, 5, 0)).ProveAccount(address)
	testapi.SetBehavior(testapi.EditResponse(func(account *api.Account) { account.Proof = protocol.Encode(laterProof) }), network.Producers[0])
	forwarder := &genesisProofForwarder{chain: network.Chain}
	var cycleCount atomic.Int32
	cycle := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		cycleCount.Add(1)
		_, _ = forwarder.requestProof(request.Context(), address)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer cycle.Close()
	endpoints := []*client.Endpoint{client.NewEndpoint(cycle.URL, nil), client.NewEndpoint(network.Producers[0].URL, nil)}
	forwarder.listEndpoints = func() []*client.Endpoint { return endpoints }
	_, err := forwarder.requestProof(t.Context(), address)
	if failure, ok := errors.AsType[*api.Error](err); !ok || failure.Code != api.CodeNotReady || cycleCount.Load() != 1 {
		t.Fatalf("without an honest upstream, the error is %v after %d requests of the cycle", err, cycleCount.Load())
	}
	endpoints = append(endpoints, client.NewEndpoint(network.Producers[1].URL, nil))
	if path, err := forwarder.requestProof(t.Context(), address); err != nil || !bytes.Equal(path, network.GenesisBlock.ProveAccount(address).Path) {
		t.Errorf("the proof is %x, and the error is %v", path, err)
	}
}
