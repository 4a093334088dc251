package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxBodyCount bounds one feed's bodies that wait for their parent, and the executed blocks that wait for a certificate.
const maxBodyCount = 32

// bodyBanDuration is how long the bodies of a feed are ignored after one that does not execute. Its certificates still
// count, because every producer pushes a sealed block with an invalid bucket, and the chain continues after its void.
const bodyBanDuration = time.Second

// executor executes sealed blocks while hosts vote on them, each on its parent's uncommitted state. Its methods run on the loop.
type executor struct {
	*environment.Environment
	ledger *ledger.Ledger
	// onBodyBeforeCommit receives the sender of each body that was needed, or arrived before the next block's commit.
	onBodyBeforeCommit func(wire.Peer)
	onExecuted         func(*wire.SealedBody)

	// scope is nil while the ledger has no state.
	scope *eventloop.Scope
	// head is the last block whose commit has started. headChanges is nil if it is part of a loaded state.
	head        *protocol.Header
	headChanges *state.ChangeSet
	received    []receivedBody
	executed    []executedBlock
	isExecuting bool
	// bodyBanEnds holds uptimes.
	bodyBanEnds map[wire.Peer]time.Duration
}

type receivedBody struct {
	*wire.SealedBody
	sender wire.Peer
}

type executedBlock struct {
	*ledger.Block
	hash    protocol.Hash
	endTime time.Time
}

func (e *executor) findExecuted(hash protocol.Hash) *executedBlock {
	if index := slices.IndexFunc(e.executed, func(block executedBlock) bool { return block.hash == hash }); index >= 0 {
		return &e.executed[index]
	}
	return nil
}

// hasBody reports whether the block with hash is executed or is about to be.
func (e *executor) hasBody(hash protocol.Hash) bool {
	return e.findExecuted(hash) != nil || slices.ContainsFunc(e.received, func(body receivedBody) bool { return body.Sealed.Header.Hash() == hash })
}

// getMaxTransferCount includes the listed transfers, which do not count against MaxBlockTransactions.
func (e *executor) getMaxTransferCount() int {
	return int(e.GetCurrentEpoch().MaxBlockTransactions) + protocol.MaxListedCount
}

func (e *executor) addBody(sender wire.Peer, body *wire.SealedBody) {
	switch header := &body.Sealed.Header; {
	case e.Verifications.IsBanned(sender) || e.Uptime < e.bodyBanEnds[sender]:
	case *header == *e.head || e.findExecuted(header.Hash()) != nil:
		e.onBodyBeforeCommit(sender)
	case header.Number > e.head.Number && len(body.Transfers) <= e.getMaxTransferCount():
		e.received = append(e.received, receivedBody{body, sender})
		e.dropOldBodies(sender)
		e.executeNextBody()
	}
}

// dropOldBodies keeps the latest bodies of sender, up to the transfers of two full blocks.
func (e *executor) dropOldBodies(sender wire.Peer) {
	bodyCount, transferCount := 0, 0
	for index, body := range slices.Backward(e.received) {
		if body.sender != sender {
			continue
		}
		if bodyCount, transferCount = bodyCount+1, transferCount+len(body.Transfers); bodyCount > maxBodyCount || transferCount > 2*e.getMaxTransferCount() {
			e.received = slices.Delete(e.received, index, index+1)
		}
	}
}

// advance runs when the commit of head starts.
func (e *executor) advance(head *protocol.Header, changes *state.ChangeSet) {
	e.head, e.headChanges = head, changes
	e.received = slices.DeleteFunc(e.received, func(body receivedBody) bool { return body.Sealed.Header.Number <= head.Number })
	e.executed = slices.DeleteFunc(e.executed, func(block executedBlock) bool { return block.Body.Header.Number <= head.Number })
	e.executeNextBody()
}

// suspend discards all work on the current state, which a snapshot is about to replace.
func (e *executor) suspend() {
	if e.executed, e.isExecuting = nil, false; e.scope != nil {
		e.scope.Close()
	}
	e.scope = nil
}

// resume starts to execute on a loaded state, which is the one after head.
func (e *executor) resume(head *protocol.Header) {
	e.scope = eventloop.NewScope(e.Loop)
	e.advance(head, nil)
}

func (e *executor) executeNextBody() {
	for _, body := range e.received {
		if e.isExecuting || e.scope == nil {
			return
		} else if parentHash := body.Sealed.Header.ParentHash; parentHash == e.head.Hash() {
			e.executeBody(body, e.head, e.headChanges)
		} else if parent := e.findExecuted(parentHash); parent != nil {
			e.executeBody(body, &parent.Body.Header, parent.Changes)
		}
	}
}

func (e *executor) executeBody(body receivedBody, parentHeader *protocol.Header, parent *state.ChangeSet) {
	e.isExecuting = true
	e.scope.Go(func() func() {
		var block *ledger.Block
		epoch := e.Chain.GetChildEpoch(parentHeader)
		err := epoch.VerifySeal(&body.Sealed)
		if number := body.Sealed.Header.Number; err == nil && number != parentHeader.Number+1 {
			err = fmt.Errorf("%w: number %d does not follow the parent's %d", protocol.ErrInvalid, number, parentHeader.Number)
		}
		if err == nil {
			block, err = ledger.ExecuteSealedBody(e.Chain, e.ledger.GetState().NewView(parent), body.SealedBody)
		}
		if err == nil {
			block.Buckets = nil
			block.Receipts.PrepareLookups()
			block.Receipts.PrepareAccountLookups()
			epoch.NewCommittees(body.Sealed.Seed()).Draw(0) // The certificate's verification finds it cached.
		}
		return func() { e.finishExecution(body, block, err) }
	})
}

func (e *executor) finishExecution(body receivedBody, block *ledger.Block, err error) {
	header := &body.Sealed.Header
	e.isExecuting = false
	e.received = slices.DeleteFunc(e.received, func(other receivedBody) bool {
		if err != nil {
			return other == body
		}
		if other.Sealed.Header == *header {
			e.onBodyBeforeCommit(other.sender)
		}
		return other.Sealed.Header == *header
	})
	switch {
	case header.Number <= e.head.Number || errors.Is(err, state.ErrStale):
	case err != nil:
		e.ReportInvalidMessage(body.sender, err)
		e.Logger.Warn("an upstream pushed a block that does not execute", "peer", int(body.sender), "height", header.Height, "error", err)
		if e.bodyBanEnds == nil {
			e.bodyBanEnds = map[wire.Peer]time.Duration{}
		}
		e.bodyBanEnds[body.sender] = e.Uptime + bodyBanDuration
		e.received = slices.DeleteFunc(e.received, func(other receivedBody) bool { return other.sender == body.sender })
	default:
		e.executed = append(e.executed[max(0, len(e.executed)+1-maxBodyCount):], executedBlock{block, header.Hash(), e.Loop.Now()})
		e.onExecuted(body.SealedBody)
	}
	e.executeNextBody()
}
