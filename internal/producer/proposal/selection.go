package proposal

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// intakePollInterval is the time between two lookups of a selection's missing transfers while forwarded ones are verified.
const intakePollInterval = 10 * time.Millisecond

// errNoSelection says nothing of a block's validity: its whole transfers are needed.
var errNoSelection = errors.New("the body's selection is absent or does not match it")

type selectionPhase uint8

const (
	selectionStored selectionPhase = iota
	// selectionResolving has a job outstanding, or waits for the verification of the transfers that arrived before it.
	selectionResolving
	// selectionFetching waits for the source, which may never answer.
	selectionFetching
	// selectionExecuting and selectionExecuted have an input.
	selectionExecuting
	selectionExecuted
)

// selection is the content of a block, which every producer executes while its leader does. Execution depends only on
// the parent and on what the message holds, and changes no state, so it is merely an early call of Policy.ExecuteBlock.
// A block is valid only once its body matches the message and the result reproduces its header
// (journal/overlapped-execution.md). One job at a time uses a selection.
type selection struct {
	source     wire.Peer
	message    *wire.ProposalSelection
	endIndexes []uint32
	phase      selectionPhase
	// waiters run once, at the next change of phase.
	waiters []func()

	// entries is parallel to the block's transfers. missing holds the indexes of its nil elements.
	entries             []*mempool.Entry
	missing, unverified []int
	// isIntakeDone is set once the transfers that arrived before the selection are in the mempool, and hasWaitedForIntake
	// from the next lookup on. resolveAgain ends the latest wait.
	isIntakeDone, hasWaitedForIntake bool
	resolveAgain                     func()

	input     BlockInput
	execution *state.Execution
	err       error
	// executionTime includes the wait for a worker.
	executionTime time.Duration
}

func (x *selection) setPhase(phase selectionPhase) {
	waiters := x.waiters
	x.phase, x.waiters = phase, nil
	for _, waiter := range waiters {
		waiter()
	}
}

// matchesBody reports whether x has the inputs of execution that a body determines.
func (x *selection) matchesBody(body *wire.ProposalBody, context *protocol.BlockContext) bool {
	hasEnd := func(end uint32, descriptor protocol.Descriptor) bool { return end == descriptor.EndIndex }
	return x.message.ID == body.SelectionID && len(x.message.ShortIDs) == shortIDSize*int(body.Header.TransactionCount) &&
		slices.EqualFunc(x.endIndexes, body.Descriptors, hasEnd) && slices.Equal(x.message.Listed, context.Listed)
}

// HandleSelection keeps each producer's latest selection. It executes one for each round, if that is from the round's
// leader, and any other only for a body that HandleBody accepts. round is the current one.
func (s *Candidates) HandleSelection(sender wire.Peer, message *wire.ProposalSelection, round int32) {
	if previous := s.selections[sender]; previous != nil && previous.message.ID == message.ID ||
		len(message.Listed) > protocol.MaxPayoutCount+protocol.MaxListedCount ||
		len(message.ShortIDs) > shortIDSize*(len(message.Listed)+int(s.Epoch.MaxBlockTransactions)) {
		return
	}
	x := &selection{source: sender, message: message, endIndexes: make([]uint32, s.Epoch.BucketCount)}
	if _, err := binary.Decode(message.EndIndexes, binary.BigEndian, x.endIndexes); err != nil {
		return
	}
	if s.selections[sender] = x; s.isLeader(sender, round) && round >= s.nextSelectionRound && !s.hasDecision {
		s.nextSelectionRound = round + 1
		s.startSelection(x)
	}
}

// startSelection releases the earlier executions, unless a validation waits for them.
func (s *Candidates) startSelection(x *selection) {
	maps.DeleteFunc(s.selections, func(_ wire.Peer, other *selection) bool { return other.phase == selectionExecuted })
	s.runResolutionStep(x, func() { s.resolveShortIDs(x) })
}

// runResolutionStep runs step outside the loop, and then obtains the missing transfers or executes the selection.
func (s *Candidates) runResolutionStep(x *selection, step func()) {
	x.setPhase(selectionResolving)
	s.Loop.Go(func() func() {
		if step(); len(x.missing) > 0 {
			return func() { s.obtainMissingTransfers(x) }
		}
		transfers, ids := splitEntries(x.entries)
		x.entries, x.input = nil, s.newBlockInput(transfers, ids, x.endIndexes, x.message.Listed)
		x.input.Unverified = x.unverified
		return func() {
			startTime := s.Loop.Elapsed()
			s.Loop.Go(func() func() {
				x.execution, x.err = s.Policy.ExecuteBlock(x.input)
				return func() {
					x.executionTime = s.Loop.Elapsed() - startTime
					x.setPhase(selectionExecuted)
				}
			})
			x.setPhase(selectionExecuting)
		}
	})
}

func (x *selection) getShortID(index int) uint64 {
	return binary.BigEndian.Uint64(x.message.ShortIDs[index*shortIDSize:])
}

// resolveShortIDs fills entries from the listed transfers and the mempool.
func (s *Candidates) resolveShortIDs(x *selection) {
	shortIDs := make([]uint64, len(x.message.ShortIDs)/shortIDSize)
	for index := range shortIDs {
		shortIDs[index] = x.getShortID(index)
	}
	x.entries = s.Pool.GetByShortIDs(shortIDs)
	for index, entry := range mempool.NewEntries(s.Chain.ID, x.message.Listed) {
		if index < len(shortIDs) && entry.ShortID == shortIDs[index] && (x.entries[index] == nil || x.entries[index].Transfer != entry.Transfer) {
			x.entries[index], x.unverified = entry, append(x.unverified, index)
		}
	}
	for index, entry := range x.entries {
		if entry == nil {
			x.missing = append(x.missing, index)
		}
	}
}

// resolveMissing looks for the missing transfers in the mempool again.
func (s *Candidates) resolveMissing(x *selection) {
	shortIDs := make([]uint64, len(x.missing))
	for position, index := range x.missing {
		shortIDs[position] = x.getShortID(index)
	}
	for position, entry := range s.Pool.GetByShortIDs(shortIDs) {
		x.entries[x.missing[position]] = entry
	}
	x.missing = slices.DeleteFunc(x.missing, func(index int) bool { return x.entries[index] != nil })
}

// waitForIntake looks for the missing transfers again after intakePollInterval, or as soon as isIntakeDone is set.
func (s *Candidates) waitForIntake(x *selection) {
	isFirstWait := x.resolveAgain == nil
	// A join of 1 runs its callback only on the first call.
	x.resolveAgain = s.Loop.Guard(eventloop.NewJoin(1, func() {
		x.hasWaitedForIntake = x.isIntakeDone
		s.runResolutionStep(x, func() { s.resolveMissing(x) })
	}))
	s.Loop.After(intakePollInterval, x.resolveAgain)
	if x.isIntakeDone {
		x.resolveAgain()
	} else if isFirstWait {
		s.AfterQueuedTransfers(func() {
			x.isIntakeDone = true
			x.resolveAgain()
		})
	}
}

// obtainMissingTransfers fetches no transfer that waits for verification here. It would be verified twice, when the
// cores are busiest (journal/transfer-cost.md).
func (s *Candidates) obtainMissingTransfers(x *selection) {
	if !x.hasWaitedForIntake {
		s.waitForIntake(x)
		return
	}
	indexes := protocol.NewBitmap(len(x.entries))
	for _, index := range x.missing {
		indexes.Set(uint32(index))
	}
	s.Counters.fetchedTransfers.Add(float64(len(x.missing)))
	s.Network.Send(&wire.MissingTransfersRequest{SelectionID: x.message.ID, Indexes: indexes}, x.source)
	x.setPhase(selectionFetching)
}

func (s *Candidates) handleMissingTransfers(sender wire.Peer, message *wire.MissingTransfers) {
	x := s.selections[sender]
	if x == nil || x.phase != selectionFetching || x.message.ID != message.SelectionID || len(message.Transfers) != len(x.missing) {
		return
	}
	s.runResolutionStep(x, func() {
		for position, entry := range mempool.NewEntries(s.Chain.ID, message.Transfers) {
			x.entries[x.missing[position]] = entry
		}
		x.unverified, x.missing = append(x.unverified, x.missing...), nil
		slices.Sort(x.unverified)
	})
}

// serveMissingTransfers answers for the latest selection that this producer has sent.
func (s *Candidates) serveMissingTransfers(sender wire.Peer, request *wire.MissingTransfersRequest) {
	own := s.ownSelection
	if own == nil || own.message.ID != request.SelectionID {
		return
	}
	s.Serve(sender, func() (wire.Message, error) {
		answer := &wire.MissingTransfers{SelectionID: request.SelectionID}
		for index := range own.input.Transfers {
			if request.Indexes.Has(uint32(index)) {
				answer.Transfers = append(answer.Transfers, own.input.Transfers[index])
			}
		}
		return answer, nil
	})
}
