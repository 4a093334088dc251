package proposal

import (
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// validation is the check of one body. One job at a time uses it.
type validation struct {
	source  wire.Peer
	message *wire.ProposalBody
	// isSealed allows a body without its named certificate: a sealed block only needs its payloads.
	isSealed bool
	// context is nil if the body has no named certificate, or is not the header's.
	context *protocol.BlockContext
	// selection is that of a body without whole transfers, or nil if its source has sent none.
	selection *selection
	// body and ids are set once no transfer is missing. unverified is for BlockInput, if there is no selection.
	body       *blockstore.Body
	ids        []protocol.Hash
	unverified []int
}

func (v *validation) isCompact() bool { return v.message.SelectionID != protocol.Hash{} }

func (v *validation) setTransfers(transfers []protocol.Transfer, ids []protocol.Hash) {
	message := v.message
	v.body, v.ids = &blockstore.Body{Header: message.Header, Descriptors: message.Descriptors, Named: message.Named, Lists: message.Lists, Transfers: transfers}, ids
}

// startValidation checks the body of c, whose header has the hash of c.
func (s *Candidates) startValidation(c *candidate, source wire.Peer, message *wire.ProposalBody) {
	header, v := message.Header, &validation{source: source, message: message, isSealed: s.isSealed(c)}
	if v.isCompact() {
		v.selection = s.selections[source]
	}
	c.header, c.validation, c.phase = &header, v, phaseExecuting
	s.events.OnHeader()
	s.Loop.Go(func() func() {
		if err := s.checkOutline(v); err != nil {
			return func() { s.rejectBody(c, v, err) }
		}
		if v.isCompact() {
			return func() { s.followSelection(c, v) }
		}
		s.hashTransfers(v)
		return func() { s.executeAndStore(c, v) }
	})
}

// followSelection continues v once its selection is resolved, unless another body has replaced it meanwhile.
func (s *Candidates) followSelection(c *candidate, v *validation) {
	x := v.selection
	if c.validation != v {
		return
	}
	switch c.phase = phaseExecuting; x.phase {
	case selectionStored:
		s.startSelection(x)
	case selectionResolving:
	case selectionFetching:
		s.waitForPeer(c)
	case selectionExecuting, selectionExecuted:
		v.setTransfers(x.input.Transfers, x.input.IDs)
		s.executeAndStore(c, v)
		return
	}
	x.waiters = append(x.waiters, func() { s.followSelection(c, v) })
}

// checkOutline checks everything but the transfers, the named certificate's signatures and the header's position in the chain.
func (s *Candidates) checkOutline(v *validation) (err error) {
	message, header := v.message, &v.message.Header
	if len(message.Descriptors) != int(s.Epoch.BucketCount) || protocol.NewDescriptorTree(message.Descriptors).Root() != header.DescriptorRoot {
		return fmt.Errorf("%w: descriptors", protocol.ErrUncommitted)
	}
	if message.Named != nil {
		if v.context, err = s.Chain.NewBlockContext(header, s.Parent, message.Named, message.Lists); err != nil {
			return err
		}
	} else if !v.isSealed || len(message.Lists) > 0 {
		return fmt.Errorf("%w: the named certificate is absent", protocol.ErrUncommitted)
	}
	if bucket := findBrokenJoin(header, message.Descriptors); bucket >= 0 {
		return fmt.Errorf("%w: bucket %d does not join its neighbors", protocol.ErrInvalid, bucket)
	}
	count := int(header.TransactionCount)
	if count > protocol.MaxBlockTransactionCount {
		return fmt.Errorf("%w: %d transactions", protocol.ErrInvalid, count)
	}
	if v.isCompact() && (v.selection == nil || v.context == nil || !v.selection.matchesBody(message, v.context)) {
		return errNoSelection
	}
	if !v.isCompact() && len(message.Transfers) != count {
		return fmt.Errorf("%w: the body does not have %d transfers", protocol.ErrUncommitted, count)
	}
	return nil
}

// findBrokenJoin returns the first bucket whose indexes do not fit those before it or the header, or -1.
func findBrokenJoin(header *protocol.Header, descriptors []protocol.Descriptor) int {
	var end uint64
	for bucket, descriptor := range descriptors {
		end += uint64(descriptor.TransactionCount)
		isShort := bucket == len(descriptors)-1 && end < uint64(header.TransactionCount)
		if end != uint64(descriptor.EndIndex) || end > uint64(header.TransactionCount) || isShort {
			return bucket
		}
	}
	return -1
}

// hashTransfers takes the whole transfers of a body. One is verified if the mempool holds exactly its bytes.
func (s *Candidates) hashTransfers(v *validation) {
	entries := mempool.NewEntries(s.Chain.ID, v.message.Transfers)
	shortIDs, ids := make([]uint64, len(entries)), make([]protocol.Hash, len(entries))
	for index, entry := range entries {
		shortIDs[index], ids[index] = entry.ShortID, entry.ID
	}
	for index, known := range s.Pool.GetByShortIDs(shortIDs) {
		if known == nil || known.Transfer != entries[index].Transfer {
			v.unverified = append(v.unverified, index)
		}
	}
	v.setTransfers(v.message.Transfers, ids)
}

// storeBody syncs body to the database and to the body log concurrently, and then runs onDurable if the instance is open.
func (s *Candidates) storeBody(body *blockstore.Body, onDurable func()) {
	finish := eventloop.NewJoin(2, s.Loop.Guard(onDurable))
	s.Write(func() error { return s.Ledger.Store.PutBody(body) }, finish)
	s.BodyLog.putBody(body, finish)
}

// executeAndStore executes the block while its body is synced.
func (s *Candidates) executeAndStore(c *candidate, v *validation) {
	var block *ledger.Block
	var err error
	startTime := s.Loop.Elapsed()
	finish := eventloop.NewJoin(2, func() {
		if err != nil {
			s.rejectBody(c, v, err)
			return
		}
		duration := s.Loop.Elapsed() - startTime
		if v.selection != nil {
			duration = max(duration, v.selection.executionTime)
		}
		s.Liveness.ObserveValidation(duration)
		s.acceptCandidate(c, block)
	})
	isNamedVerified := s.IsCertificateVerified(v.body.Header.ParentCertificateHash)
	s.storeBody(v.body, finish)
	execute := func() func() {
		if v.context == nil {
			block, err = ledger.ExecuteSealed(s.Epoch.Epoch, s.getView(), v.body, v.ids)
		} else {
			block, err = s.executeProposal(v, isNamedVerified)
		}
		return finish
	}
	if x := v.selection; x != nil && x.phase != selectionExecuted {
		x.waiters = append(x.waiters, func() { s.Loop.Go(execute) })
	} else {
		s.Loop.Go(execute)
	}
}

// executeProposal makes every check that hosts will make, but for the timestamp. It reads only immutable fields of s.
func (s *Candidates) executeProposal(v *validation, isNamedVerified bool) (*ledger.Block, error) {
	body, header := v.body, &v.body.Header
	if header.ParentHash != s.ParentHash || header.Height != s.Height {
		return nil, fmt.Errorf("%w: parent %s or height %d is not the instance's", protocol.ErrInvalid, header.ParentHash, header.Height)
	}
	if header.TimestampMS <= s.Parent.TimestampMS || body.Named.Header.Hash() != s.Chain.GetNamedBlockHash(s.Parent) {
		return nil, fmt.Errorf("%w: timestamp %d or the named certificate does not follow number %d", protocol.ErrInvalid, header.TimestampMS, s.Parent.Number)
	}
	if !isNamedVerified {
		if err := s.Chain.VerifyCertificate(body.Named); err != nil {
			return nil, err
		}
	}
	execution, err := s.executeTransfers(v)
	if err != nil {
		return nil, err
	}
	if s.newHeader(body.Named, header.TimestampMS, execution.Descriptors, header.NextEpochHash) != *header {
		return nil, ledger.ErrNotReproduced
	}
	return ledger.NewBlock(body, v.ids, execution), nil
}

// executeTransfers takes the result of v's selection, which is executed, or else executes the whole transfers.
func (s *Candidates) executeTransfers(v *validation) (*state.Execution, error) {
	if v.selection != nil {
		return v.selection.execution, v.selection.err
	}
	input := s.newBlockInput(v.body.Transfers, v.ids, ledger.NewStateBlock(s.Epoch.Epoch, v.body, nil).EndIndexes, v.context.Listed)
	input.Unverified = v.unverified
	return s.Policy.ExecuteBlock(input)
}

// rejectBody calls the block invalid only if its proposer sent whole transfers: short IDs can be made to collide.
func (s *Candidates) rejectBody(c *candidate, v *validation, err error) {
	lacksSelection := errors.Is(err, errNoSelection)
	if !lacksSelection {
		s.Logger.Warn("rejected a proposal body", "height", s.Height, "hash", c.hash, "source", v.source, "error", err)
	}
	s.waitForPeer(c)
	if c.validation = nil; (lacksSelection || v.isCompact() && v.body != nil) && c.fetchCount == 0 {
		c.fetchCount++
		s.requestBody(c, v.source)
		return
	}
	if lacksSelection {
		return
	}
	s.Counters.rejectedBodies.Inc()
	if !c.hasQuorum && v.source != localSource {
		c.phase = phaseInvalid
		s.reportValidity(c)
	}
	s.Accuser.findFraud(c, v, err)
}
