package httpserver

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

var errTestBacklog = api.NewError(api.CodeOverloaded, "full").WithCause(api.CauseBacklog, time.Second)

// overloadedProducer refuses every transfer but payment.
type overloadedProducer struct{ service.Producer }

func (p overloadedProducer) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	ids, errs := p.Producer.SubmitTransfers(transfers)
	for index, id := range ids {
		if id != paymentID {
			errs[index] = errTestBacklog
		}
	}
	return ids, errs
}

func TestStreamReportsRefusalsAtOnceAndWaitsForTheOtherTransfers(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Node = overloadedProducer{options.Node.(service.Producer)} })
	refused := protocol.Encode(new(network.NewTransfer(1, 2, 5, 0)))
	list := requireValue(f.StreamTransactions(t.Context(), [][]byte{refused, protocol.Encode(&payment), refused}, maxWaitTimeout, func(refusals []*api.Error) {
		if *refusals[0] != *errTestBacklog || refusals[1] != nil || refusals[2] != refusals[0] {
			t.Errorf("refusals are %v, expected %v at the indexes 0 and 2", refusals, errTestBacklog)
		}
		<-f.lookups
		f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment))
	}))
	if len(list.Results) != 1 || list.Results[0].ID != paymentID || list.Results[0].Status != api.StatusExecuted {
		t.Errorf("results are %+v, expected only the payment's receipt", list.Results)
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
	for _, list := range []*api.TransactionList{
		requireValue(f.SubmitTransactions(t.Context(), transfers, time.Millisecond)),
		requireValue(f.StreamTransactions(t.Context(), transfers, time.Millisecond, func([]*api.Error) {})),
	} {
		if result := list.Results[0]; result.Status != api.StatusRefused || result.Error.Cause != api.CauseDropped {
			t.Errorf("result is %+v, expected a refusal with the cause dropped", result)
		}
	}
}
