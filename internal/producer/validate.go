package producer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxIntakeWait bounds the wait for forwarded transfers that are being verified, before they are fetched instead.
const maxIntakeWait = 50 * time.Millisecond

var errNotReproduced = errors.New("execution does not reproduce the header")

// executedBlock is a block that was executed on the state after its parent. It is immutable.
type executedBlock struct {
	body     *blockstore.Body
	changes  *state.ChangeSet
	buckets  []protocol.BucketData
	receipts *blockstore.Block
}

func (p *Producer) newExecutedBlock(body *blockstore.Body, ids []protocol.Hash, execution *state.Execution) *executedBlock {
	block := &protocol.Block{Header: body.Header, Descriptors: body.Descriptors, Transfers: body.Transfers, Results: execution.Results}
	return &executedBlock{
		body: body, changes: execution.Changes, buckets: protocol.NewBucketData(body.Descriptors, execution.Payloads),
		receipts: blockstore.NewBlock(p.chain.ID, block, ids),
	}
}

// validation is the check of one body. One job at a time uses it.
type validation struct {
	source  wire.Peer
	message *wire.ProposalBody
	// isSealed allows a body without its parent certificate: a sealed block only needs its payloads.
	isSealed bool
	// context is nil if the body has no parent certificate, or is not the header's.
	context *protocol.BlockContext
	// entries is parallel to the block's transfers. missing holds the indexes of its nil elements.
	entries             []*mempool.Entry
	missing, unverified []int
	hasWaitedForIntake  bool
	// body and ids are set once no transfer is missing.
	body *blockstore.Body
	ids  []protocol.Hash
}

// startValidation checks the body of c, whose header has the hash of c.
func (p *Producer) startValidation(c *candidate, source wire.Peer, message *wire.ProposalBody) {
	h := p.height
	header := message.Header
	c.header, c.incomplete = &header, nil
	p.completeSeal()
	v := &validation{source: source, message: message, isSealed: h.sealed != nil && h.sealed.hash == c.hash}
	p.runValidationStep(c, v, func() error {
		if err := p.checkOutline(v); err != nil {
			return err
		}
		p.resolveTransfers(v)
		return nil
	})
}

// runValidationStep runs step outside the loop, and then obtains the missing transfers or executes the block.
func (p *Producer) runValidationStep(c *candidate, v *validation, step func() error) {
	h := p.height
	c.phase = phaseExecuting
	h.loop.Go(func() func() {
		if err := step(); err != nil {
			return func() { p.rejectBody(c, v, err) }
		}
		if len(v.missing) > 0 {
			return func() { p.obtainMissingTransfers(c, v) }
		}
		message := v.message
		v.body = &blockstore.Body{Header: message.Header, Descriptors: message.Descriptors, Parent: message.Parent, Lists: message.Lists}
		v.body.Transfers, v.ids = splitEntries(v.entries)
		return func() { p.executeAndStore(c, v) }
	})
}

// checkOutline checks everything but the transfers, the parent's signatures and the header's place in the chain.
func (p *Producer) checkOutline(v *validation) (err error) {
	message, header := v.message, &v.message.Header
	if len(message.Descriptors) != int(p.chain.BucketCount) || protocol.NewDescriptorTree(message.Descriptors).Root() != header.DescriptorRoot {
		return fmt.Errorf("%w: descriptors", protocol.ErrUncommitted)
	}
	if message.Parent != nil {
		if v.context, err = p.chain.NewBlockContext(header, message.Parent, message.Lists); err != nil {
			return err
		}
	} else if !v.isSealed || len(message.Lists) > 0 {
		return fmt.Errorf("%w: the parent certificate is absent", protocol.ErrUncommitted)
	}
	if bucket := findBrokenJoin(header, message.Descriptors); bucket >= 0 {
		return fmt.Errorf("%w: bucket %d does not join its neighbors", protocol.ErrInvalid, bucket)
	}
	count := int(header.TransactionCount)
	if count > protocol.MaxBlockTransactionsLimit+protocol.MaxListAuthorCount*protocol.MaxListTransactionsLimit {
		return fmt.Errorf("%w: %d transactions", protocol.ErrInvalid, count)
	}
	if len(message.ShortIDs) != shortIDSize*count && (len(message.ShortIDs) > 0 || len(message.Transfers) != count) {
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

// resolveTransfers fills entries. A transfer is verified if the mempool holds exactly its bytes.
func (p *Producer) resolveTransfers(v *validation) {
	if len(v.message.ShortIDs) == 0 {
		v.entries = newEntries(p.chain, v.message.Transfers)
		for index, entry := range v.entries {
			if known := p.pool.Get(entry.ID); known == nil || known.Transfer != entry.Transfer {
				v.unverified = append(v.unverified, index)
			}
		}
		return
	}
	shortIDs := make([]uint64, len(v.message.ShortIDs)/shortIDSize)
	for index := range shortIDs {
		shortIDs[index] = binary.BigEndian.Uint64(v.message.ShortIDs[index*shortIDSize:])
	}
	v.entries, v.missing = p.pool.GetByShortIDs(shortIDs), nil
	if v.context != nil {
		// A pool quorum verified the listed transfers before the parent certificate could name them.
		for index, entry := range newEntries(p.chain, v.context.Listed) {
			if index < len(shortIDs) && entry.ShortID == shortIDs[index] {
				v.entries[index] = entry
			}
		}
	}
	for index, entry := range v.entries {
		if entry == nil {
			v.missing = append(v.missing, index)
		}
	}
}

func (p *Producer) obtainMissingTransfers(c *candidate, v *validation) {
	if !v.hasWaitedForIntake {
		v.hasWaitedForIntake = true
		// newJoin(1, ...) runs its callback on the first of the two calls.
		resolveAgain := p.height.loop.guard(newJoin(1, func() {
			p.runValidationStep(c, v, func() error { p.resolveTransfers(v); return nil })
		}))
		p.height.loop.After(maxIntakeWait, resolveAgain)
		p.afterQueuedTransfers(resolveAgain)
		return
	}
	indexes := protocol.NewBitmap(len(v.entries))
	for _, index := range v.missing {
		indexes.Set(uint32(index))
	}
	c.incomplete = v
	p.waitForPeer(c)
	p.metrics.fetchedTransfers.Add(float64(len(v.missing)))
	p.network.Send(&wire.MissingTransfersRequest{HeaderHash: c.hash, Indexes: indexes}, v.source)
}

func (p *Producer) handleMissingTransfers(sender wire.Peer, message *wire.MissingTransfers) {
	c := p.findCandidate(message.HeaderHash)
	if !p.height.isOpen() || c == nil || c.incomplete == nil || c.incomplete.source != sender || len(message.Transfers) != len(c.incomplete.missing) {
		return
	}
	v := c.incomplete
	c.incomplete = nil
	p.runValidationStep(c, v, func() error {
		for position, entry := range newEntries(p.chain, message.Transfers) {
			v.entries[v.missing[position]] = entry
		}
		v.unverified, v.missing = v.missing, nil
		return nil
	})
}

// executeAndStore executes the block while its body is synced.
func (p *Producer) executeAndStore(c *candidate, v *validation) {
	h := p.height
	var block *executedBlock
	var err error
	finish := newJoin(2, func() {
		if err != nil {
			p.rejectBody(c, v, err)
		} else {
			p.acceptCandidate(c, block)
		}
	})
	isParentVerified := slices.Contains(p.finality.verified, v.body.Header.ParentCertificateHash)
	p.write(func() error { return p.store.PutBody(v.body) }, h.loop.guard(finish))
	h.loop.Go(func() func() {
		if v.context == nil {
			block, err = p.executeCommitted(v.body, v.ids)
		} else {
			block, err = p.executeProposal(h, v, isParentVerified)
		}
		return finish
	})
}

// executeProposal makes every check that hosts will make, but for the timestamp. It reads only immutable fields of h.
func (p *Producer) executeProposal(h *height, v *validation, isParentVerified bool) (*executedBlock, error) {
	body, header := v.body, &v.body.Header
	if header.ParentHash != h.parentHash || header.TimestampMS <= h.parent.Header.TimestampMS {
		return nil, fmt.Errorf("%w: parent %s or timestamp %d does not follow number %d", protocol.ErrInvalid, header.ParentHash, header.TimestampMS, h.parent.Header.Number)
	}
	if err := protocol.CheckSuccession(header, body.Parent, h.void); err != nil {
		return nil, err
	}
	if !isParentVerified {
		if err := p.chain.VerifyCertificate(body.Parent); err != nil {
			return nil, err
		}
	}
	execution, err := p.policy.ExecuteBlock(BlockInput{
		Block: newStateBlock(body, v.ids), Chain: p.chain, State: p.getAccounts(), Height: h.index, Parent: &h.parent.Header,
		Listed: v.context.Listed, Unverified: v.unverified,
	})
	if err != nil {
		return nil, err
	}
	if p.chain.NewHeader(body.Parent, h.index, header.TimestampMS, execution.Descriptors) != *header {
		return nil, errNotReproduced
	}
	return p.newExecutedBlock(body, v.ids, execution), nil
}

// executeCommitted executes a sealed or final block, which can no longer be rejected. It checks only that body is
// the header's: the payload hashes cover every byte of the transfers, signatures included.
func (p *Producer) executeCommitted(body *blockstore.Body, ids []protocol.Hash) (*executedBlock, error) {
	execution, err := p.getAccounts().Execute(newStateBlock(body, ids))
	if err != nil {
		return nil, err
	}
	if !slices.Equal(execution.Descriptors, body.Descriptors) || execution.StateRoot != body.Header.StateRoot {
		return nil, errNotReproduced
	}
	return p.newExecutedBlock(body, ids, execution), nil
}

func newStateBlock(body *blockstore.Body, ids []protocol.Hash) state.Block {
	endIndexes := make([]uint32, len(body.Descriptors))
	for bucket := range endIndexes {
		endIndexes[bucket] = body.Descriptors[bucket].EndIndex
	}
	return state.Block{Number: body.Header.Number, Transfers: body.Transfers, IDs: ids, EndIndexes: endIndexes}
}

// rejectBody calls the block invalid only if its proposer sent whole transfers: short IDs can be made to collide.
func (p *Producer) rejectBody(c *candidate, v *validation, err error) {
	p.logger.Warn("rejected a proposal body", "height", p.height.index, "hash", c.hash, "source", v.source, "error", err)
	p.waitForPeer(c)
	if len(v.message.ShortIDs) > 0 && v.body != nil && c.fetchCount == 0 {
		c.fetchCount++
		p.requestBody(c, v.source)
		return
	}
	p.metrics.rejectedBodies.Inc()
	if !c.hasQuorum && v.source != localSource {
		c.phase = phaseInvalid
		p.reportValidity(c)
	}
	p.findFraud(c, v, err)
}
