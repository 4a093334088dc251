package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

// Each core gets an equal share of the signatures, within these limits. A signature costs half as much again in a
// chunk of the minimum size as in one of the maximum size.
const minSignatureChunkSize, maxSignatureChunkSize = 128, 2048

// ErrNotReproduced reports a block whose execution gives another header.
var ErrNotReproduced = errors.New("execution does not reproduce the header")

// Block is a block that was executed on the state after its parent. It is immutable.
type Block struct {
	Body     *blockstore.Body
	Changes  *state.ChangeSet
	Buckets  []protocol.BucketData
	Receipts *blockstore.Block
}

// FinalBlock is an executed block with its certificate.
type FinalBlock struct {
	Certificate *protocol.Certificate
	*Block
}

// NewBlock joins body with its execution. ids is parallel to the transfers.
func NewBlock(body *blockstore.Body, ids []protocol.Hash, execution *state.Execution) *Block {
	block := &protocol.Block{Header: body.Header, Descriptors: body.Descriptors, Transfers: body.Transfers, Results: execution.Results, PaidFees: execution.PaidFees}
	return &Block{
		Body: body, Changes: execution.Changes, Buckets: protocol.NewBucketData(body.Descriptors, execution.Payloads),
		Receipts: blockstore.NewBlock(body.Header.ChainID, block, ids),
	}
}

// NewStateBlock returns the input with which the state executes body.
func NewStateBlock(epoch *protocol.Epoch, body *blockstore.Body, ids []protocol.Hash) state.Block {
	return state.Block{Number: body.Header.Number, Transfers: body.Transfers, IDs: ids, EndIndexes: listEndIndexes(body), Epoch: epoch}
}

func listEndIndexes(body *blockstore.Body) []uint32 {
	endIndexes := make([]uint32, len(body.Descriptors))
	for bucket := range endIndexes {
		endIndexes[bucket] = body.Descriptors[bucket].EndIndex
	}
	return endIndexes
}

// ExecuteSealed executes a sealed or final block, which can no longer be rejected. It checks only that body is
// the header's: the payload hashes cover every byte of the transfers, signatures included.
func ExecuteSealed(epoch *protocol.Epoch, parent state.View, body *blockstore.Body, ids []protocol.Hash) (*Block, error) {
	execution, err := parent.Execute(NewStateBlock(epoch, body, ids))
	if err != nil {
		return nil, err
	}
	if !slices.Equal(execution.Descriptors, body.Descriptors) || execution.StateRoot != body.Header.StateRoot {
		return nil, ErrNotReproduced
	}
	return NewBlock(body, ids, execution), nil
}

// VerifyFinalBlock checks that the certificate is valid and commits to the block, and returns the transfers' IDs.
func VerifyFinalBlock(chain *protocol.Chain, final *wire.FinalBlock) ([]protocol.Hash, error) {
	if final.Block.Header != final.Certificate.Header {
		return nil, fmt.Errorf("%w: block and certificate of number %d have different headers", protocol.ErrInvalid, final.Block.Header.Number)
	}
	if err := chain.VerifyCertificate(&final.Certificate); err != nil {
		return nil, err
	}
	return chain.CheckBlockCommitment(&final.Block)
}

// NewSealedBody returns the message with which a gateway executes block, whose header is sealed's.
func NewSealedBody(sealed *protocol.SealedHeader, block *Block) *wire.SealedBody {
	endIndexes, _ := binary.Append(nil, binary.BigEndian, listEndIndexes(block.Body)) // Encoding cannot fail.
	return &wire.SealedBody{Sealed: *sealed, EndIndexes: endIndexes, Transfers: block.Body.Transfers}
}

// ExecuteSealedBody is ExecuteSealed for an untrusted message, whose descriptors it computes. It does not check the seal.
func ExecuteSealedBody(chain *protocol.Chain, parent state.View, message *wire.SealedBody) (*Block, error) {
	header, endIndexes := &message.Sealed.Header, make([]uint32, chain.GetEpoch(message.Sealed.Header.Number).BucketCount)
	size, err := binary.Decode(message.EndIndexes, binary.BigEndian, endIndexes)
	if err != nil || size != len(message.EndIndexes) || len(message.Transfers) != int(header.TransactionCount) {
		return nil, ErrNotReproduced
	}
	ids := protocol.ComputeTransferIDs(chain.ID, message.Transfers)
	execution, err := parent.Execute(state.Block{Number: header.Number, Transfers: message.Transfers, IDs: ids, EndIndexes: endIndexes, Epoch: chain.GetEpoch(header.Number)})
	if err != nil {
		return nil, err
	}
	if protocol.NewDescriptorTree(execution.Descriptors).Root() != header.DescriptorRoot || execution.StateRoot != header.StateRoot {
		return nil, ErrNotReproduced
	}
	return NewBlock(&blockstore.Body{Header: *header, Descriptors: execution.Descriptors, Transfers: message.Transfers}, ids, execution), nil
}

// TransferError reports the transaction that makes a block invalid.
type TransferError struct {
	Index int
	Err   error
}

func (e *TransferError) Error() string { return fmt.Sprintf("transaction %d: %v", e.Index, e.Err) }
func (e *TransferError) Unwrap() error { return e.Err }

// VerifyTransfers makes the stateless checks of transfers on all cores. Its error is a *TransferError.
func VerifyTransfers(epoch *protocol.Epoch, transfers []protocol.Transfer) error {
	return verifyInChunks(epoch.VerifyTransfers, transfers)
}

// VerifyCommittedTransfers is VerifyTransfers with protocol.Epoch.VerifyCommittedTransfers.
func VerifyCommittedTransfers(epoch *protocol.Epoch, transfers []protocol.Transfer) error {
	return verifyInChunks(epoch.VerifyCommittedTransfers, transfers)
}

func verifyInChunks(verify func([]protocol.Transfer) ([]protocol.Hash, []error), transfers []protocol.Transfer) error {
	if len(transfers) == 0 {
		return nil
	}
	chunkSize := min(max(len(transfers)/runtime.GOMAXPROCS(0)+1, minSignatureChunkSize), maxSignatureChunkSize)
	return parallel.RunChunks(len(transfers), chunkSize, func(start, end int) error {
		_, errs := verify(transfers[start:end])
		for offset, err := range errs {
			if err != nil {
				return &TransferError{start + offset, err}
			}
		}
		return nil
	})
}
