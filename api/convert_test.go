package api

import (
	"encoding/json"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestBlockJSONStatesWhoPaidEachFee(t *testing.T) {
	sponsor := protocol.DeriveTestAccountKey(1).PublicKey()
	block := &protocol.Block{
		Transfers: []protocol.Transfer{{Fee: 5}, {Fee: 5}, {Fee: 5}},
		Results:   []protocol.Result{protocol.ResultExecuted, protocol.ResultFailed, protocol.ResultExecuted},
		PaidFees:  []uint64{0, 0, 0},
	}
	block.Transfers[1].SetSponsor(sponsor)
	block.Transfers[2].SetDeposit(protocol.Deposit{})
	type feeFields struct {
		Kind    string `json:"kind"`
		Sponsor string `json:"sponsor"`
		PaidFee string `json:"paid_fee"`
	}
	sponsorText, _ := sponsor.Address().MarshalText()
	expected := [3]feeFields{{Kind: "ordinary"}, {Kind: "sponsored", Sponsor: string(sponsorText), PaidFee: "0"}, {Kind: "deposit"}}

	var actual [3]feeFields
	data, err := json.Marshal(NewBlock(protocol.Hash{}, block).Transactions)
	if err == nil {
		err = json.Unmarshal(data, &actual)
	}
	if err != nil || actual != expected {
		t.Errorf("the transactions have %+v with error %v, expected %+v", actual, err, expected)
	}
}
