package producer

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	shortIDSize = 8
	// typicalCapacityFactor is how many more typical transfers than worst-case ones fit in a payload.
	typicalCapacityFactor = 3
)

// draft is the immutable input of one build.
type draft struct {
	height, timestampMS uint64
	parent              *protocol.Certificate
	lists               []protocol.ListProposal
	limit               int
}

// buildIfReady answers the pending Build action once the block is due and the parent's lists are known.
func (p *Producer) buildIfReady() {
	h := p.height
	round := h.buildRound
	if round != h.machine.Round() || h.decision != nil || h.sealed != nil {
		return
	}
	p.announce(h.parent)
	lists, missing := p.findLists(h.parent.ListSet)
	if !h.isDue || len(missing) > 0 {
		return
	}
	h.buildRound = ordering.NoRound
	startTime := p.loop.Now()
	input := &draft{
		height: h.index, timestampMS: max(uint64(max(0, startTime.UnixMilli())), h.parent.Header.TimestampMS+1),
		parent: h.parent, lists: lists, limit: p.getRoundLimit(p.pool.GetStats().ExecutableCount),
	}
	h.loop.Go(func() func() {
		block, shortIDs, err := p.buildBlock(input)
		if err != nil {
			return func() { p.logger.Error("building a block failed", "height", h.index, "error", err) }
		}
		return func() { p.propose(round, block, shortIDs, startTime) }
	})
}

// buildBlock runs outside the loop. It selects fewer transfers after each failure, and finally only the listed ones.
func (p *Producer) buildBlock(input *draft) (block *executedBlock, shortIDs []byte, err error) {
	listed := p.chain.MergeLists(input.lists)
	listedEntries := newEntries(p.chain, listed)
	capacity := int(p.chain.BucketCount)*p.chain.BucketCapacity() - len(listed)
	for _, limit := range []int{typicalCapacityFactor * capacity, capacity, 0} {
		pending := p.pool.Select(p.getAccounts().NewView(nil), input.parent.Header.Number+1, min(limit, input.limit), listed)
		entries := p.policy.SelectTransfers(input.height, &input.parent.Header, listedEntries, pending)
		transfers, ids := splitEntries(entries)
		var execution *state.Execution
		execution, err = p.policy.ExecuteBlock(BlockInput{
			Block: state.Block{Number: input.parent.Header.Number + 1, Transfers: transfers, IDs: ids, EndIndexes: p.policy.CutBuckets(p.chain, transfers)},
			Chain: p.chain, State: p.getAccounts(), Height: input.height, Parent: &input.parent.Header, IsOwn: true, Listed: listed,
		})
		if err == nil {
			header := p.chain.NewHeader(input.parent, input.height, input.timestampMS, execution.Descriptors)
			body := &blockstore.Body{Header: header, Descriptors: execution.Descriptors, Parent: input.parent, Lists: input.lists, Transfers: transfers}
			return p.newExecutedBlock(body, ids, execution), encodeShortIDs(entries), nil
		}
		if errors.Is(err, state.ErrStale) {
			break
		}
		if !errors.Is(err, errOversized) {
			p.logger.Error("selected transfers do not make a valid block", "height", input.height, "count", len(transfers), "error", err)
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
	return &wire.ProposalBody{Header: body.Header, Descriptors: body.Descriptors, Parent: body.Parent, Lists: body.Lists, Transfers: body.Transfers}
}

// propose sends the body at once, so that the others execute it while the signed proposal and the body are synced.
func (p *Producer) propose(round int32, block *executedBlock, shortIDs []byte, startTime time.Time) {
	h, hash := p.height, block.body.Header.Hash()
	if round != h.machine.Round() {
		return
	}
	p.markStage(api.StageBuild)
	message := newBodyMessage(block.body)
	message.BuildTimeUS = uint32(clampDuration(p.loop.Now().Sub(startTime), 0, time.Minute).Microseconds())
	if !p.settings.FullProposalBodies {
		message.ShortIDs, message.Transfers = shortIDs, nil
	}
	// Transfers that were admitted here must arrive before their short IDs.
	p.forwardTransfers()
	p.network.Send(message, p.others...)
	if p.findCandidate(hash) == nil {
		c := p.addCandidate(hash)
		c.phase, c.isOwn, c.startTime, c.header, c.block = phaseExecuting, true, startTime, &block.body.Header, block
		p.write(func() error { return p.store.PutBody(block.body) }, h.loop.guard(func() { p.acceptCandidate(c, block) }))
	}
	p.perform(h.machine.ProposeValue(round, hash))
}
