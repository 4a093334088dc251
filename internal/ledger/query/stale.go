package query

import (
	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/protocol"
)

// ExplainStaleTransfer returns the refusal of a transfer with a used nonce or a passed expiry, as code states, or nil
// if the transfer itself is final.
func ExplainStaleTransfer(store *blockstore.Store, transfer *protocol.Transfer, id protocol.Hash, code api.ErrorCode, cause error) error {
	if store.FindRecentTransaction(id) != nil {
		return nil
	}
	if _, errs := store.Chain.VerifyTransfers([]protocol.Transfer{*transfer}); errs[0] != nil {
		return api.NewError(api.CodeInvalidTransfer, "%v", errs[0])
	}
	// Backfilling and pruning may run during the lookup, so absence counts only if no block is missing on either side of it.
	hadEveryBlock := store.HasEveryBlock()
	found, err := store.FindTransaction(id)
	if err != nil || found != nil && found.Proof.Result != protocol.ResultSkipped {
		return ConvertStoreError(err)
	}
	isAbsent := hadEveryBlock && store.HasEveryBlock()
	if code == api.CodeNonceUsed && !isAbsent && !store.HasOtherNonceUser(transfer) {
		return api.NewError(api.CodePruned, "%v, possibly by this transfer, in a block that this node does not store", cause)
	}
	return api.NewError(code, "%v", cause)
}
