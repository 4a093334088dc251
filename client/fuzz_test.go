package client

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func FuzzReadEvents(f *testing.F) {
	f.Add([]byte(": comment\n\nid: 1\nevent: certificate\ndata: {}\n\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		size := 0
		err := readEvents(bytes.NewReader(stream), func(event Event) error { size += len(event.Data); return nil })
		if err == nil || size > len(stream) {
			t.Fatalf("%d bytes gave %d bytes of data and the error %v", len(stream), size, err)
		}
	})
}

func FuzzVerifyResultsAcceptsOnlyTheChainsTransfer(f *testing.F) {
	network := testchain.New(testchain.NewOptions())
	block := network.BuildBlock(network.GenesisBlock, network.NewTransfer(0, 1, 5, 0))
	proof, id := block.BuildReceipt(0).Proof, block.Transfers[0].ComputeID(network.Chain.ID)
	seed, _ := json.Marshal(api.TransactionList{
		Results:      []api.TransactionResult{{ID: id, Status: api.StatusExecuted, Number: 1, Proof: protocol.Encode(&proof)}},
		Certificates: []api.Certificate{api.NewCertificate(block.Certificate)},
	})
	f.Add(seed)
	verifier := NewVerifier(network.Chain, nil)
	f.Fuzz(func(t *testing.T, body []byte) {
		var list api.TransactionList
		if json.Unmarshal(body, &list) != nil {
			return
		}
		receipts, _ := verifier.VerifyResults(&list)
		for _, receipt := range receipts {
			if receipt != nil && (receipt.ID != id || receipt.Proof.Result != protocol.ResultExecuted) {
				t.Fatalf("accepted %+v", receipt)
			}
		}
	})
}

func FuzzStoredPaymentRoundTrips(f *testing.F) {
	seed, _ := json.Marshal(encodePayment(&Payment{IdempotencyKey: "order", State: StateListed, List: &protocol.InclusionList{}}, nil))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, stored []byte) {
		var record paymentRecord
		if json.Unmarshal(stored, &record) != nil {
			return
		}
		if payment, err := decodePayment(&record, nil); err == nil && !bytes.Equal(encodePayment(payment, map[uint64][]byte{}).Transfer, record.Transfer) {
			t.Fatalf("the transfer changed: %+v", payment)
		}
	})
}
