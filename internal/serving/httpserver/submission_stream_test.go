package httpserver

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

var errTestBacklog = api.NewError(api.CodeOverloaded, "full").WithCause(api.CauseBacklog, time.Second)

// overloadedProducer refuses the transfers of amount 1.
type overloadedProducer struct{ service.Producer }

func (p overloadedProducer) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	ids, errs := p.Producer.SubmitTransfers(transfers)
	for index := range transfers {
		if transfers[index].Amount == 1 {
			errs[index] = errTestBacklog
		}
	}
	return ids, errs
}

func TestStreamReportsRefusalsAtOnceAndEachBlocksReceiptsBeforeTheNext(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Node = overloadedProducer{options.Node.(service.Producer)} })
	refused, later := protocol.Encode(new(network.NewTransfer(1, 2, 1, 0))), network.NewTransfer(2, 3, 5, 0)
	var lines [][]api.TransactionStatus
	requireSuccess(f.StreamTransactions(t.Context(), [][]byte{refused, protocol.Encode(&later), protocol.Encode(&payment), refused}, maxWaitTimeout, client.SubmissionHandler{
		OnAdmission: func(refusals []*api.Error) {
			if *refusals[0] != *errTestBacklog || refusals[1] != nil || refusals[2] != nil || refusals[3] != refusals[0] {
				t.Errorf("refusals are %v, expected %v at the indexes 0 and 3", refusals, errTestBacklog)
			}
			f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment))
		},
		OnResults: func(list *api.TransactionList) error {
			var statuses []api.TransactionStatus
			for _, result := range list.Results {
				statuses = append(statuses, result.Status)
			}
			if lines = append(lines, statuses); len(lines) == 1 {
				f.node.Finalize(network.BuildBlock(f.node.GetLatestBlock(), later))
			}
			_, err := client.NewVerifier(network.Chain, nil).VerifyResults(list)
			return err
		},
	}))
	if actual, expected := fmt.Sprint(lines), "[[pending executed] [executed]]"; actual != expected {
		t.Errorf("lines have the statuses %s, expected %s", actual, expected)
	}
}

// forgetfulProducer admits transfers, and holds none.
type forgetfulProducer struct{ service.Producer }

func (forgetfulProducer) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	return service.Transaction{}, api.NewError(api.CodeNotFound, "transaction %s is unknown", id)
}

func TestWaitReportsADroppedTransfer(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Node = forgetfulProducer{options.Node.(service.Producer)} })
	transfers := [][]byte{protocol.Encode(&payment)}
	var streamed *api.TransactionList
	requireSuccess(f.StreamTransactions(t.Context(), transfers, time.Millisecond, client.SubmissionHandler{
		OnAdmission: func([]*api.Error) {}, OnResults: func(list *api.TransactionList) error { streamed = list; return nil },
	}))
	if result := streamed.Results[0]; result.Status != api.StatusRefused || result.Error.Cause != api.CauseDropped {
		t.Errorf("result is %+v, expected a refusal with the cause dropped", result)
	}
	// Without a stream the status code states the refusal, because no result is pending.
	_, err := f.SubmitTransactions(t.Context(), transfers, time.Millisecond)
	if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Code != api.CodeOverloaded || refusal.Cause != api.CauseDropped {
		t.Errorf("error is %v, expected overloaded with the cause dropped", err)
	}
}

func TestStreamWithoutProgressLooksUpEachTransferOnlyAtItsStartAndEnd(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	ids, _ := f.server.producer.SubmitTransfers([]protocol.Transfer{payment})
	synctest.Test(t, func(t *testing.T) {
		options := f.server.options
		options.Metrics = nil
		server, startTime := requireValue(New(options)), time.Now()
		list := server.newResultList(1)
		list.Results[0] = api.TransactionResult{ID: ids[0], Status: api.StatusPending}
		server.streamResults(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/transactions", nil), 10*time.Second, list)
		if elapsed := time.Since(startTime); len(f.lookups) != 2 || elapsed != 10*time.Second {
			t.Errorf("the stream made %d lookups in %s, expected 2 in 10s", len(f.lookups), elapsed)
		}
	})
}
