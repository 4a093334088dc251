package proposal

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxIntakeWait bounds the wait for forwarded transfers that are being verified, before they are fetched instead.
const maxIntakeWait = 50 * time.Millisecond

// validation is the check of one body. One job at a time uses it.
type validation struct {
	source  wire.Peer
	message *wire.ProposalBody
	// isSealed allows a body without its named certificate: a sealed block only needs its payloads.
	isSealed bool
	// context is nil if the body has no named certificate, or is not the header's.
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
func (s *Candidates) startValidation(c *candidate, source wire.Peer, message *wire.ProposalBody) {
	header := message.Header
	c.header, c.incomplete = &header, nil
	s.events.OnHeader()
	v := &validation{source: source, message: message, isSealed: s.isSealed(c)}
	s.runValidationStep(c, v, func() error {
		if err := s.checkOutline(v); err != nil {
			return err
		}
		s.resolveTransfers(v)
		return nil
	})
}

// runValidationStep runs step outside the loop, and then obtains the missing transfers or executes the block.
func (s *Candidates) runValidationStep(c *candidate, v *validation, step func() error) {
	c.phase = phaseExecuting
	s.Loop.Go(func() func() {
		if err := step(); err != nil {
			return func() { s.rejectBody(c, v, err) }
		}
		if len(v.missing) > 0 {
			return func() { s.obtainMissingTransfers(c, v) }
		}
		message := v.message
		v.body = &blockstore.Body{Header: message.Header, Descriptors: message.Descriptors, Named: message.Named, Lists: message.Lists}
		v.body.Transfers, v.ids = splitEntries(v.entries)
		return func() { s.executeAndStore(c, v) }
	})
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
func (s *Candidates) resolveTransfers(v *validation) {
	if len(v.message.ShortIDs) == 0 {
		v.entries = mempool.NewEntries(s.Chain.ID, v.message.Transfers)
		for index, entry := range v.entries {
			if known := s.Pool.Get(entry.ID); known == nil || known.Transfer != entry.Transfer {
				v.unverified = append(v.unverified, index)
			}
		}
		return
	}
	shortIDs := make([]uint64, len(v.message.ShortIDs)/shortIDSize)
	for index := range shortIDs {
		shortIDs[index] = binary.BigEndian.Uint64(v.message.ShortIDs[index*shortIDSize:])
	}
	v.entries, v.missing = s.Pool.GetByShortIDs(shortIDs), nil
	if v.context != nil {
		// A pool quorum verified the listed transfers before a certificate could name them.
		for index, entry := range mempool.NewEntries(s.Chain.ID, v.context.Listed) {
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

func (s *Candidates) obtainMissingTransfers(c *candidate, v *validation) {
	if !v.hasWaitedForIntake {
		v.hasWaitedForIntake = true
		// A join of 1 runs its callback on the first of the two calls.
		resolveAgain := s.Loop.Guard(eventloop.NewJoin(1, func() {
			s.runValidationStep(c, v, func() error { s.resolveTransfers(v); return nil })
		}))
		s.Loop.After(maxIntakeWait, resolveAgain)
		s.AfterQueuedTransfers(resolveAgain)
		return
	}
	indexes := protocol.NewBitmap(len(v.entries))
	for _, index := range v.missing {
		indexes.Set(uint32(index))
	}
	c.incomplete = v
	s.waitForPeer(c)
	s.Counters.fetchedTransfers.Add(float64(len(v.missing)))
	s.Network.Send(&wire.MissingTransfersRequest{HeaderHash: c.hash, Indexes: indexes}, v.source)
}

func (s *Candidates) handleMissingTransfers(sender wire.Peer, message *wire.MissingTransfers) {
	c := s.findCandidate(message.HeaderHash)
	if !s.IsOpen() || c == nil || c.incomplete == nil || c.incomplete.source != sender || len(message.Transfers) != len(c.incomplete.missing) {
		return
	}
	v := c.incomplete
	c.incomplete = nil
	s.runValidationStep(c, v, func() error {
		for position, entry := range mempool.NewEntries(s.Chain.ID, message.Transfers) {
			v.entries[v.missing[position]] = entry
		}
		v.unverified, v.missing = v.missing, nil
		return nil
	})
}

// storeBody syncs body, and then runs onDurable if the instance is open.
func (s *Candidates) storeBody(body *blockstore.Body, onDurable func()) {
	s.Write(func() error { return s.Ledger.Store.PutBody(body) }, s.Loop.Guard(onDurable))
}

// executeAndStore executes the block while its body is synced.
func (s *Candidates) executeAndStore(c *candidate, v *validation) {
	var block *ledger.Block
	var err error
	finish := eventloop.NewJoin(2, func() {
		if err != nil {
			s.rejectBody(c, v, err)
		} else {
			s.acceptCandidate(c, block)
		}
	})
	isNamedVerified := s.IsCertificateVerified(v.body.Header.ParentCertificateHash)
	s.storeBody(v.body, finish)
	s.Loop.Go(func() func() {
		if v.context == nil {
			block, err = ledger.ExecuteSealed(s.Epoch.Epoch, s.getView(), v.body, v.ids)
		} else {
			block, err = s.executeProposal(v, isNamedVerified)
		}
		return finish
	})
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
	execution, err := s.Policy.ExecuteBlock(BlockInput{
		Block: ledger.NewStateBlock(s.Epoch.Epoch, body, v.ids), Chain: s.Chain, State: s.getView(), Height: s.Height, Parent: s.Parent,
		Listed: v.context.Listed, Unverified: v.unverified,
	})
	if err != nil {
		return nil, err
	}
	if s.Chain.NewHeader(s.Parent, body.Named, s.Height, header.TimestampMS, execution.Descriptors) != *header {
		return nil, ledger.ErrNotReproduced
	}
	return ledger.NewBlock(body, v.ids, execution), nil
}

// rejectBody calls the block invalid only if its proposer sent whole transfers: short IDs can be made to collide.
func (s *Candidates) rejectBody(c *candidate, v *validation, err error) {
	s.Logger.Warn("rejected a proposal body", "height", s.Height, "hash", c.hash, "source", v.source, "error", err)
	s.waitForPeer(c)
	if len(v.message.ShortIDs) > 0 && v.body != nil && c.fetchCount == 0 {
		c.fetchCount++
		s.requestBody(c, v.source)
		return
	}
	s.Counters.rejectedBodies.Inc()
	if !c.hasQuorum && v.source != localSource {
		c.phase = phaseInvalid
		s.reportValidity(c)
	}
	s.findFraud(c, v, err)
}
