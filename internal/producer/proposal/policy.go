package proposal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// Policy holds the decisions in which a producer could deviate from the protocol. HonestPolicy is the only
// implementation in the product; fault injection embeds it and overrides methods. It must be safe for concurrent use.
type Policy interface {
	// GetBlockInterval returns the time from one block's start until the next is due.
	GetBlockInterval(epoch *protocol.Epoch) time.Duration
	// IsListHonored reports whether vote requests cover a certified list. It is asked again while votes are missing.
	IsListHonored(list *protocol.ListProposal) bool
	// SelectTransfers returns the transfers of the block that this producer proposes at height. pending can follow
	// listed without being skipped. The arguments must not be modified.
	SelectTransfers(height uint64, parent *protocol.Header, listed, pending []*mempool.Entry) []*mempool.Entry
	// CutBuckets returns each bucket's end index in a block that this producer proposes.
	CutBuckets(epoch *protocol.Epoch, transfers []protocol.Transfer) []uint32
	// ExecuteBlock checks a block and turns it into descriptors and payloads, on the leader and on every other
	// producer. A producer votes for a header only if the returned descriptors reproduce it. The slices in input
	// must not be modified.
	ExecuteBlock(input BlockInput) (*state.Execution, error)
}

// BlockInput is the argument of Policy.ExecuteBlock.
type BlockInput struct {
	state.Block
	Chain  *protocol.Chain
	State  state.View
	Height uint64
	Parent *protocol.Header
	// IsOwn marks a block that this producer is building.
	IsOwn bool
	// Listed holds the transfers that the block must begin with.
	Listed []protocol.Transfer
	// Unverified holds the indexes of the transfers whose exact bytes have not passed the stateless checks.
	Unverified []int
}

var (
	errNotListed = errors.New("differs from the listed transfer at its index")
	errSkipped   = errors.New("is skipped but not listed")
	errLowFee    = errors.New("pays less than min_fee")
	errOversized = errors.New("starts a payload that exceeds max_payload_size")
)

// targetBucketTransferCount balances a host's cost for each bucket against uneven work among hosts (journal/prepositioned-buckets.md).
const targetBucketTransferCount = 128

// HonestPolicy follows the protocol.
type HonestPolicy struct{}

// GetBlockInterval implements Policy.
func (HonestPolicy) GetBlockInterval(epoch *protocol.Epoch) time.Duration {
	return epoch.BlockInterval()
}

// IsListHonored implements Policy.
func (HonestPolicy) IsListHonored(*protocol.ListProposal) bool { return true }

// SelectTransfers implements Policy.
func (HonestPolicy) SelectTransfers(_ uint64, _ *protocol.Header, listed, pending []*mempool.Entry) []*mempool.Entry {
	return slices.Concat(listed, pending)
}

// CutBuckets implements Policy. A small block uses only its last buckets, because an empty bucket needs no message.
func (HonestPolicy) CutBuckets(epoch *protocol.Epoch, transfers []protocol.Transfer) []uint32 {
	size := min(targetBucketTransferCount, epoch.BucketCapacity())
	usedCount := min((len(transfers)+size-1)/size, int(epoch.BucketCount))
	return append(make([]uint32, int(epoch.BucketCount)-usedCount), state.CutBuckets(len(transfers), usedCount)...)
}

// ExecuteBlock implements Policy.
func (HonestPolicy) ExecuteBlock(input BlockInput) (*state.Execution, error) {
	epoch, listedCount := input.Epoch, len(input.Listed)
	if count := len(input.Transfers); count < listedCount || count > listedCount+int(epoch.MaxBlockTransactions) {
		return nil, &ledger.TransferError{Index: 0, Err: fmt.Errorf("starts a block of %d transactions, expected %d listed and at most %d more",
			count, listedCount, epoch.MaxBlockTransactions)}
	}
	for index := range input.Listed {
		if input.Transfers[index] != input.Listed[index] {
			return nil, &ledger.TransferError{Index: index, Err: errNotListed}
		}
	}
	// The mempool may have verified a transfer under an earlier min_fee.
	for index := listedCount; index < len(input.Transfers); index++ {
		if input.Transfers[index].Fee < epoch.MinFee {
			return nil, &ledger.TransferError{Index: index, Err: errLowFee}
		}
	}
	// Payouts fail the stateless checks, and are valid only as listed transfers.
	indexes := slices.DeleteFunc(slices.Clone(input.Unverified), func(index int) bool {
		return index < listedCount && input.Transfers[index].Kind() == protocol.KindPayout
	})
	unverified := make([]protocol.Transfer, len(indexes))
	for position, index := range indexes {
		unverified[position] = input.Transfers[index]
	}
	if invalid, isInvalid := errors.AsType[*ledger.TransferError](ledger.VerifyTransfers(epoch, unverified)); isInvalid {
		return nil, &ledger.TransferError{Index: indexes[invalid.Index], Err: invalid.Err}
	}
	execution, err := input.State.Execute(input.Block)
	if err != nil {
		return nil, err
	}
	if index := slices.Index(execution.Results[listedCount:], protocol.ResultSkipped); index >= 0 {
		return nil, &ledger.TransferError{Index: listedCount + index, Err: errSkipped}
	}
	for _, descriptor := range execution.Descriptors {
		if descriptor.PayloadSize > epoch.MaxPayloadSize {
			return nil, &ledger.TransferError{Index: int(descriptor.EndIndex - descriptor.TransactionCount), Err: errOversized}
		}
	}
	return execution, nil
}
