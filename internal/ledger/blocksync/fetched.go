package blocksync

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

// verifyBlocks runs ledger.VerifyFinalBlock on all cores.
func verifyBlocks(chain *protocol.Chain, source wire.Peer, blocks []wire.FinalBlock) ([]verifiedBlock, error) {
	verified := make([]verifiedBlock, len(blocks))
	return verified, parallel.RunChunks(len(blocks), 1, func(index, _ int) error {
		ids, err := ledger.VerifyFinalBlock(chain, &blocks[index])
		verified[index] = verifiedBlock{&blocks[index], ids, source}
		return err
	})
}

func (s *Syncer) verifyNextBlocks(source wire.Peer, blocks []wire.FinalBlock) {
	s.isVerifying = true
	s.Loop.Go(func() func() {
		verified, err := verifyBlocks(s.Chain, source, blocks)
		return func() {
			if s.isVerifying = false; err != nil {
				s.sources.reportRejection(source, err)
				verified = nil
			}
			for _, block := range verified {
				if block.Block.Header.Number == s.getMissingNumber() {
					s.fetched = append(s.fetched, block)
				}
			}
			s.Advance()
		}
	})
}

// countPrefix returns the count of leading blocks that reaches maxCount blocks or maxTransfersPerAnswer transfers.
func countPrefix(blocks []verifiedBlock, maxCount int) (count int) {
	for transferCount := 0; count < min(len(blocks), maxCount) && transferCount < maxTransfersPerAnswer; count++ {
		transferCount += len(blocks[count].Block.Transfers)
	}
	return count
}

// executeNextBlocks executes and commits the first fetched blocks, once the follower has accepted their certificates.
func (s *Syncer) executeNextBlocks() {
	batch := slices.Clone(s.fetched[:countPrefix(s.fetched, maxBlocksPerCommit)])
	var executed []ledger.FinalBlock
	var err error
	s.isExecuting = true
	finish := eventloop.NewJoin(1+len(batch), func() {
		s.isExecuting = false
		switch {
		case s.Follower.IsCommitting() || batch[0].Block.Header.Number != s.Backlog.GetNextNumber():
		case err != nil:
			s.fetched = nil
			s.sources.reportRejection(batch[len(executed)].source, err)
		default:
			s.fetchedBlocks.Add(float64(len(executed)))
			s.Follower.CommitFetchedBlocks(executed)
		}
	})
	s.Loop.Go(func() func() {
		executed, err = executeBlocks(s.Chain, s.Ledger.GetState(), batch)
		return finish
	})
	for _, block := range batch {
		s.Follower.AcceptCertificate(&block.Certificate, finish)
	}
}

// executeBlocks returns the blocks before the first one that fails.
func executeBlocks(chain *protocol.Chain, accounts *state.State, blocks []verifiedBlock) (executed []ledger.FinalBlock, _ error) {
	var parent *state.ChangeSet
	for _, final := range blocks {
		body := &blockstore.Body{Header: final.Block.Header, Descriptors: final.Block.Descriptors, Transfers: final.Block.Transfers}
		block, err := ledger.ExecuteSealed(chain.GetEpoch(body.Header.Number), accounts.NewView(parent), body, final.ids)
		if err != nil {
			return executed, fmt.Errorf("number %d: %w", body.Header.Number, err)
		}
		executed, parent = append(executed, ledger.FinalBlock{Certificate: &final.Certificate, Block: block}), block.Changes
	}
	return executed, nil
}
