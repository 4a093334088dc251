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
	if _, errs := store.Chain.GetLatestEpoch().WithoutMinFee().VerifyTransfers([]protocol.Transfer{*transfer}); errs[0] != nil {
		return api.NewError(api.CodeInvalidTransfer, "%v", errs[0])
	}
	found, isComplete, err := findTransaction(store, id)
	if err != nil || found != nil && found.Proof.Result != protocol.ResultSkipped {
		return err
	}
	if code == api.CodeNonceUsed && !isComplete && !store.HasOtherNonceUser(transfer) {
		return api.NewError(api.CodePruned, "%v, possibly by this transfer, in a block that this node does not store", cause)
	}
	return api.NewError(code, "%v", cause)
}

// findTransaction also reports whether it has searched every final block. Backfilling and pruning may run during the
// lookup, so no block may be missing on either side of it.
func findTransaction(store *blockstore.Store, id protocol.Hash) (found *blockstore.Transaction, isComplete bool, err error) {
	hadEveryBlock := store.HasEveryBlock()
	found, err = store.FindTransaction(id)
	return found, hadEveryBlock && store.HasEveryBlock(), ConvertStoreError(err)
}
