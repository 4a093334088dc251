package notices

import (
	"errors"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/protocol"
)

// SubmitNotices syncs a client's notices up to the first invalid one. It blocks, and is safe for concurrent use.
// A refusal is an *api.Error. A node without a connection to a member keeps valid notices, but does not confirm them.
func (e *Exchange) SubmitNotices(notices []protocol.Notice) error {
	switch result, err := e.store.addNotices(notices, true); {
	case errors.Is(err, errNoTable):
		return describeMissingTable(e.Chain)
	case err != nil:
		e.Loop.Post(func() { e.reportStorageError(err) })
		return err
	case result.invalidErr != nil:
		return describeInvalidNotice(result.epochIndex, result.invalidErr)
	case !e.canSpreadNotices():
		return api.NewError(api.CodeNotReady, "the notices are valid and stored, but this node is connected to no member of epoch %d; send them to another node", result.epochIndex)
	}
	return nil
}

// canSpreadNotices is false on a node that has left the members and been disconnected, whatever its own epochs say.
func (e *Exchange) canSpreadNotices() bool {
	return slices.ContainsFunc(e.Directory.GetLatestEpoch().ListPeers(), e.Network.IsConnected)
}

// VerifySubmission returns the refusal of SubmitNotices by a node that holds no notice, or nil.
func VerifySubmission(latest *epochstore.Latest, notices []protocol.Notice) error {
	if latest.State == nil {
		return describeMissingTable(latest.Chain)
	}
	empty := newHoldings(latest)
	for index := range notices {
		if _, err := empty.verifyNotice(&notices[index]); err != nil {
			return describeInvalidNotice(empty.getEpochIndex(), err)
		}
	}
	return nil
}

func describeInvalidNotice(epochIndex uint64, cause error) error {
	return api.NewError(api.CodeInvalidNotice, "in epoch %d: %v", epochIndex, cause)
}

func describeMissingTable(chain *protocol.Chain) error {
	if latest := chain.GetLatestEpoch(); latest.Record == nil {
		return api.NewError(api.CodeInvalidNotice, "a notice needs protocol version 3, the chain has version %d", latest.GetVersion())
	}
	return api.NewError(api.CodeNotReady, "%v", errNoTable)
}
