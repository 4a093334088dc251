package proposal

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	shortIDSize = 8
	// typicalCapacityFactor is how many more typical transfers than worst-case ones fit in a payload.
	typicalCapacityFactor = 3
)

// draft is the immutable input of one build.
type draft struct {
	timestampMS uint64
	named       *protocol.Certificate
	lists       []protocol.ListProposal
	limit       int
}

// Build builds a block of at least timestampMS that resolves the lists of named and has up to limit other transfers. If isCurrent
// still holds then, it sends the body and calls onBuilt. The other producers execute it while the signed proposal and the body are synced.
func (s *Candidates) Build(timestampMS uint64, named *protocol.Certificate, lists []protocol.ListProposal, limit int, isCurrent func() bool, onBuilt func(protocol.Hash)) {
	startTime := s.Loop.Now()
	input := &draft{timestampMS: max(timestampMS, s.Parent.TimestampMS+1), named: named, lists: lists, limit: limit}
	s.Loop.Go(func() func() {
		block, shortIDs, err := s.buildBlock(input)
		return func() {
			if err != nil {
				s.Logger.Error("building a block failed", "height", s.Height, "error", err)
			} else if isCurrent() {
				onBuilt(s.sendOwnBlock(block, shortIDs, startTime))
			}
		}
	})
}

// buildBlock runs outside the loop. It selects fewer transfers after each failure, and finally only the listed ones.
func (s *Candidates) buildBlock(input *draft) (block *ledger.Block, shortIDs []byte, err error) {
	listed := s.Chain.BuildListed(s.Parent, input.lists)
	listedEntries := mempool.NewEntries(s.Chain.ID, listed)
	capacity := int(s.Epoch.BucketCount)*s.Epoch.BucketCapacity() - len(listed)
	for _, limit := range []int{typicalCapacityFactor * capacity, capacity, 0} {
		entries := s.Policy.SelectTransfers(s.Height, s.Parent, listedEntries, s.Pool.Select(s.getView(), s.GetNumber(), min(limit, input.limit), listed))
		transfers, ids := splitEntries(entries)
		var execution *state.Execution
		execution, err = s.Policy.ExecuteBlock(BlockInput{
			Block: state.Block{Number: s.Parent.Number + 1, Transfers: transfers, IDs: ids, EndIndexes: s.Policy.CutBuckets(s.Epoch.Epoch, transfers), Epoch: s.Epoch.Epoch},
			Chain: s.Chain, State: s.getView(), Height: s.Height, Parent: s.Parent, IsOwn: true, Listed: listed,
		})
		if err == nil {
			header := s.Chain.NewHeader(s.Parent, input.named, s.Height, input.timestampMS, execution.Descriptors)
			body := &blockstore.Body{Header: header, Descriptors: execution.Descriptors, Named: input.named, Lists: input.lists, Transfers: transfers}
			return ledger.NewBlock(body, ids, execution), encodeShortIDs(entries), nil
		}
		if errors.Is(err, state.ErrStale) {
			break
		}
		if !errors.Is(err, errOversized) {
			s.Logger.Error("selected transfers do not make a valid block", "height", s.Height, "count", len(transfers), "error", err)
		}
	}
	return nil, nil, err
}

func encodeShortIDs(entries []*mempool.Entry) []byte {
	shortIDs := make([]byte, 0, shortIDSize*len(entries))
	for _, entry := range entries {
		shortIDs = binary.BigEndian.AppendUint64(shortIDs, entry.ShortID)
	}
	return shortIDs
}

// newBodyMessage returns body with whole transfers.
func newBodyMessage(body *blockstore.Body) *wire.ProposalBody {
	return &wire.ProposalBody{Header: body.Header, Descriptors: body.Descriptors, Named: body.Named, Lists: body.Lists, Transfers: body.Transfers}
}

func (s *Candidates) sendOwnBlock(block *ledger.Block, shortIDs []byte, startTime time.Time) protocol.Hash {
	s.MarkStage(api.StageBuild)
	hash, message := block.Body.Header.Hash(), newBodyMessage(block.Body)
	message.BuildTimeUS = uint32(min(max(s.Loop.Now().Sub(startTime), 0), time.Minute).Microseconds())
	if !s.FullBodies {
		message.ShortIDs, message.Transfers = shortIDs, nil
	}
	// Transfers that were admitted here must arrive before their short IDs.
	s.ForwardTransfers()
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
	// Each entry is a cache miss, and the block waits for this.
	parallel.RunEach(len(entries), 4096, func(index int) { transfers[index], ids[index] = entries[index].Transfer, entries[index].ID })
	return transfers, ids
}
