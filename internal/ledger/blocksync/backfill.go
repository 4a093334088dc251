package blocksync

import (
	"errors"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
)

// listGaps returns the old blocks that this node should store and lacks, in ascending order.
func (s *Syncer) listGaps() []blockstore.Range {
	if s.StartsAtSnapshot {
		return s.Ledger.Store.ListGapsAfterFirstSnapshot()
	}
	return s.Ledger.Store.GetGaps()
}

func (s *Syncer) isInGap(number uint64) bool {
	return slices.ContainsFunc(s.Ledger.Store.GetGaps(), func(gap blockstore.Range) bool { return gap.First <= number && number <= gap.Last })
}

func hasBlock(claim *wire.Heartbeat, number uint64) bool {
	_, exists := findStored(claim, blockstore.Range{First: number, Last: number})
	return exists
}

// findStored returns the newest consecutive blocks within numbers that the sender of claim stores.
func findStored(claim *wire.Heartbeat, numbers blockstore.Range) (blockstore.Range, bool) {
	numbers.Last = min(numbers.Last, claim.FinalNumber)
	for _, missing := range slices.Backward(claim.Missing) {
		if missing.Last < numbers.Last {
			numbers.First = max(numbers.First, missing.Last+1)
		} else {
			numbers.Last = min(numbers.Last, max(missing.First, 1)-1)
		}
	}
	return numbers, numbers.First <= numbers.Last
}

// findRestorable returns the newest blocks that the ledger lacks and the sender of claim stores.
func (s *Syncer) findRestorable(claim *wire.Heartbeat) (blockstore.Range, bool) {
	for _, gap := range slices.Backward(s.listGaps()) {
		if stored, exists := findStored(claim, gap); exists {
			return stored, true
		}
	}
	return blockstore.Range{}, false
}

func (s *Syncer) requestBackfill() {
	var missing blockstore.Range
	hasMissing := func(claim *wire.Heartbeat) (exists bool) {
		missing, exists = s.findRestorable(claim)
		return exists
	}
	switch {
	case s.isBackfilling || s.Uptime < s.nextBackfill:
	case s.sources.selectNext(hasMissing):
		count := min(missing.Last-missing.First+1, s.requestSize)
		s.requestBlocks(missing.Last+1-count, count)
	default:
		if blocks := s.gapRebuilder.collectGapBlocks(s.listGaps(), s.Backlog); len(blocks) > 0 {
			s.rebuiltBlocks.Add(float64(len(blocks)))
			s.backfill(rebuiltSource, blocks)
		}
	}
}

// backfill stores old blocks. They cannot be executed, so their signatures are verified instead.
func (s *Syncer) backfill(source wire.Peer, blocks []wire.FinalBlock) {
	s.isBackfilling = true
	var invalid error
	s.Write(func() error {
		var verified []verifiedBlock
		var finals []blockstore.Final
		if verified, invalid = verifyBlocks(s.Chain, source, blocks); invalid == nil {
			invalid = parallel.RunChunks(len(blocks), 1, func(index, _ int) error {
				block := &blocks[index].Block
				return ledger.VerifyCommittedTransfers(s.Chain.GetEpoch(block.Header.Number), block.Transfers)
			})
		}
		if invalid != nil {
			return nil
		}
		for _, final := range verified {
			if err := s.Ledger.Records.PutCertificate(&final.Certificate); errors.Is(err, records.ErrConflict) {
				s.Loop.Post(func() { s.Follower.AcceptCertificate(&final.Certificate, nil) })
				return nil
			} else if err != nil {
				return err
			}
			finals = append(finals, blockstore.Final{Certificate: &final.Certificate, Block: blockstore.NewBlock(s.Chain.ID, &final.Block, final.ids)})
		}
		return s.Ledger.Store.Backfill(finals)
	}, func() {
		if s.isBackfilling, s.nextBackfill = false, s.Uptime+backfillInterval; invalid != nil {
			s.sources.reportRejection(source, invalid)
		} else {
			delete(s.sources.states, source)
		}
	})
}
