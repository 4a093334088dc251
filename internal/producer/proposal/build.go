package proposal

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/platform/prefetch"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	shortIDSize = 8
	// entryChunkSize is the count of entries whose cache misses justify one goroutine.
	entryChunkSize = 4096
	// typicalPayloadSize is the payload bytes of a typical transfer in a small bucket. In a large one it takes under half of that.
	typicalPayloadSize = 1365
	buildAttemptCount  = 3
)

// pendingProposal is the immutable input of one build.
type pendingProposal struct {
	startTime     time.Time
	timestampMS   uint64
	named         *protocol.Certificate
	lists         []protocol.ListProposal
	limit         int
	nextEpochHash protocol.Hash
	isCurrent     func() bool
	onBuilt       func(protocol.Hash)
}

// Build builds a block of at least timestampMS that resolves the lists of named and has up to limit other transfers. While
// isCurrent holds, it sends the selection, which the other producers execute at the same time, then the body, and calls onBuilt.
func (s *Candidates) Build(timestampMS uint64, named *protocol.Certificate, lists []protocol.ListProposal, limit int, isCurrent func() bool, onBuilt func(protocol.Hash)) {
	nextEpochHash, isAllowed := s.Epochs.ChooseAnnouncement(s.Parent)
	if !isAllowed {
		s.Logger.Warn("not proposing a block past the epoch's closing limit, until an update is approved", "number", s.GetNumber())
		return
	}
	s.attemptBuild(&pendingProposal{
		startTime: s.Loop.Now(), timestampMS: max(timestampMS, s.Parent.TimestampMS+1), named: named, lists: lists, limit: limit, nextEpochHash: nextEpochHash, isCurrent: isCurrent, onBuilt: onBuilt,
	}, 0, nil)
}

// CountFullBlock returns the most transfers that a leader selects.
func CountFullBlock(parameters *protocol.Parameters) int {
	return min(computeSelectionLimit(parameters, 0, 0), int(parameters.MaxBlockTransactions))
}

// computeSelectionLimit returns the count of other transfers that fit behind listedCount listed ones: typical transfers at
// first, worst-case ones after a failed build, and finally none.
func computeSelectionLimit(parameters *protocol.Parameters, listedCount, failureCount int) int {
	capacity := parameters.BucketCapacity()
	freeCount := int(parameters.BucketCount)*capacity - listedCount
	return [buildAttemptCount]int{freeCount * int(parameters.MaxPayloadSize/typicalPayloadSize) / capacity, freeCount, 0}[failureCount]
}

// attemptBuild builds from a new selection, or from the valid transfers of rejected unless that is nil.
func (s *Candidates) attemptBuild(pending *pendingProposal, failureCount int, rejected *BlockInput) {
	s.Loop.Go(func() func() {
		own := s.selectTransfers(pending, failureCount, rejected)
		return func() {
			if !pending.isCurrent() {
				return
			}
			s.Loop.Go(func() func() {
				block, err := s.buildBlock(pending, own.input)
				return func() {
					switch {
					case rejected == nil && (errors.Is(err, errSkipped) || errors.Is(err, errLowFee)):
						s.Logger.Error("dropping the selected transfers that make the block invalid", "height", s.Height, "error", err)
						s.attemptBuild(pending, failureCount, &own.input)
					case err != nil:
						s.handleBuildFailure(pending, failureCount+1, err)
					case pending.isCurrent():
						pending.onBuilt(s.sendOwnBlock(block, own.message, pending.startTime))
					}
				}
			})
			if own.message != nil {
				// Transfers that were admitted here must arrive before their short IDs.
				s.ForwardTransfers()
				s.ownSelection = own
				s.Network.Send(own.message, s.Producers...)
			}
		}
	})
}

func (s *Candidates) handleBuildFailure(pending *pendingProposal, failureCount int, err error) {
	if failureCount == buildAttemptCount || errors.Is(err, state.ErrStale) {
		s.Logger.Error("building a block failed", "height", s.Height, "error", err)
		return
	}
	if !errors.Is(err, errOversized) {
		s.Logger.Error("selected transfers do not make a valid block", "height", s.Height, "error", err)
	}
	s.attemptBuild(pending, failureCount, nil)
}

// selectTransfers runs outside the loop. Its result has only an input, and a message unless the body will have whole transfers.
func (s *Candidates) selectTransfers(pending *pendingProposal, failureCount int, rejected *BlockInput) *selection {
	listed := s.Chain.BuildListed(s.Parent, pending.lists)
	var entries []*mempool.Entry
	if rejected != nil {
		valid, invalidIDs := splitRejectedTransfers(rejected)
		s.Pool.Evict(invalidIDs)
		entries = mempool.NewEntries(s.Chain.ID, valid)
	} else {
		limit := min(computeSelectionLimit(&s.Epoch.Parameters, len(listed), failureCount), pending.limit)
		selected := s.Pool.Select(mempool.ExecuteListed(s.getView(), s.Epoch.Epoch, s.GetNumber(), listed), s.GetNumber(), limit)
		entries = s.Policy.SelectTransfers(s.Height, s.Parent, mempool.NewEntries(s.Chain.ID, listed), selected)
	}
	transfers, ids := splitEntries(entries)
	own := &selection{input: s.newBlockInput(transfers, ids, s.Policy.CutBuckets(s.Epoch.Epoch, transfers), listed)}
	if own.input.IsOwn = true; len(entries) > 0 && !s.FullBodies {
		shortIDs := encodeShortIDs(entries)
		own.message = &wire.ProposalSelection{
			Height: s.Height, ParentHash: s.ID.ParentHash, ID: sha256.Sum256(shortIDs), Listed: listed, ShortIDs: shortIDs,
		}
		own.message.EndIndexes, _ = binary.Append(nil, binary.BigEndian, own.input.EndIndexes) // Encoding cannot fail.
	}
	return own
}

// splitRejectedTransfers returns the transfers of input without the unlisted ones that pay less than min_fee or are then
// skipped, and the IDs of those. A skipped transfer changes nothing, so the rest keeps its results.
func splitRejectedTransfers(input *BlockInput) (valid []protocol.Transfer, invalidIDs []protocol.Hash) {
	block := input.Block
	removeUnlisted := func(isInvalid func(index int) bool) {
		var transfers []protocol.Transfer
		var ids []protocol.Hash
		for index, id := range block.IDs {
			if index >= len(input.Listed) && isInvalid(index) {
				invalidIDs = append(invalidIDs, id)
			} else {
				transfers, ids = append(transfers, block.Transfers[index]), append(ids, id)
			}
		}
		block.Transfers, block.IDs, block.EndIndexes = transfers, ids, state.CutBuckets(len(transfers), len(block.EndIndexes))
	}
	removeUnlisted(func(index int) bool { return block.Transfers[index].Fee < block.Epoch.MinFee })
	// The caller's execution reports the same error.
	if execution, err := input.State.Execute(block); err == nil {
		removeUnlisted(func(index int) bool { return execution.Results[index] == protocol.ResultSkipped })
	}
	return block.Transfers, invalidIDs
}

// newBlockInput is safe for concurrent use.
func (s *Candidates) newBlockInput(transfers []protocol.Transfer, ids []protocol.Hash, endIndexes []uint32, listed []protocol.Transfer) BlockInput {
	return BlockInput{
		Block: state.Block{Number: s.GetNumber(), Transfers: transfers, IDs: ids, EndIndexes: endIndexes, Epoch: s.Epoch.Epoch},
		Chain: s.Chain, State: s.getView(), Height: s.Height, Parent: s.Parent, Listed: listed,
	}
}

// buildBlock runs outside the loop.
func (s *Candidates) buildBlock(pending *pendingProposal, input BlockInput) (*ledger.Block, error) {
	execution, err := s.Policy.ExecuteBlock(input)
	if err != nil {
		return nil, err
	}
	header := s.newHeader(pending.named, pending.timestampMS, execution.Descriptors, pending.nextEpochHash)
	body := &blockstore.Body{Header: header, Descriptors: execution.Descriptors, Named: pending.named, Lists: pending.lists, Transfers: input.Transfers}
	return ledger.NewBlock(body, input.IDs, execution), nil
}

func encodeShortIDs(entries []*mempool.Entry) []byte {
	shortIDs := make([]byte, shortIDSize*len(entries))
	parallel.RunEach(len(entries), entryChunkSize, func(index int) { binary.BigEndian.PutUint64(shortIDs[shortIDSize*index:], entries[index].ShortID) })
	return shortIDs
}

// newBodyMessage returns body with whole transfers.
func newBodyMessage(body *blockstore.Body) *wire.ProposalBody {
	return &wire.ProposalBody{Header: body.Header, Descriptors: body.Descriptors, Named: body.Named, Lists: body.Lists, Transfers: body.Transfers}
}

func (s *Candidates) sendOwnBlock(block *ledger.Block, selection *wire.ProposalSelection, startTime time.Time) protocol.Hash {
	s.MarkStage(api.StageBuild)
	hash, message := block.Body.Header.Hash(), newBodyMessage(block.Body)
	message.BuildTimeUS = uint32(min(max(s.Loop.Now().Sub(startTime), 0), time.Minute).Microseconds())
	if selection != nil {
		message.SelectionID, message.Transfers = selection.ID, nil
	}
	s.Network.Send(message, s.Producers...)
	if s.findCandidate(hash) == nil {
		c := s.addCandidate(hash)
		c.phase, c.header, c.Valid = phaseExecuting, &block.Body.Header, Valid{Block: block, IsOwn: true, StartTime: startTime}
		s.storeBody(block.Body, func() { s.acceptCandidate(c, block) })
	}
	return hash
}

func splitEntries(entries []*mempool.Entry) ([]protocol.Transfer, []protocol.Hash) {
	transfers, ids := make([]protocol.Transfer, len(entries)), make([]protocol.Hash, len(entries))
	parallel.RunEach(len(entries), entryChunkSize, func(index int) {
		prefetch.Load(entries[min(index+8, len(entries)-1)])
		transfers[index], ids[index] = entries[index].Transfer, entries[index].ID
	})
	return transfers, ids
}
