package query

import (
	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// ExplainLowFee returns the refusal of a transfer that pays less than minFee, and whose nonce is unused after the final
// block headNumber. It is permanent only if no known later block accepts the fee, because one may hold the transfer already.
func ExplainLowFee(chain *protocol.Chain, headNumber, fee, minFee uint64) *api.Error {
	for _, epoch := range chain.ListEpochs()[chain.GetEpoch(headNumber+1).Index:] {
		if fee >= epoch.MinFee {
			return api.NewError(api.CodeNotReady, "min_fee is changing: fee %d is below %d, but epoch %d accepts it, so the transfer may still execute", fee, minFee, epoch.Index)
		}
	}
	return api.NewError(api.CodeInvalidTransfer, "fee %d is below min_fee %d", fee, minFee)
}
