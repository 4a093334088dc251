package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// prefetchCount blocks are fetched and verified ahead of the replay.
	prefetchCount = 8
	// signatureBatchSize transfers are verified on one core.
	signatureBatchSize = 512
)

// fetchedBlock is a block that its final header commits to.
type fetchedBlock struct {
	*protocol.Block
	// ids and keys are parallel to Transfers.
	ids  []protocol.Hash
	keys []accountKeys
	// statelessErr is the first failed stateless check, if every producer's copy fails one.
	statelessErr error
}

// visitBlocks calls visit with each block from firstNumber to lastNumber, in order. The range must not be empty.
func visitBlocks(ctx context.Context, firstNumber, lastNumber uint64, fetch func(context.Context, uint64) (*fetchedBlock, error), visit func(*fetchedBlock)) error {
	type result struct {
		block *fetchedBlock
		err   error
	}
	var pending []chan result
	var err error
	for next := firstNumber; len(pending) > 0 || next == firstNumber; pending = pending[1:] {
		for ; err == nil && next <= lastNumber && len(pending) < prefetchCount; next++ {
			output := make(chan result, 1)
			pending = append(pending, output)
			go func(number uint64) {
				block, err := fetch(ctx, number)
				output <- result{block, err}
			}(next)
		}
		fetched := <-pending[0]
		if err = cmp.Or(err, fetched.err); err == nil {
			visit(fetched.block)
		}
	}
	return err
}

// fetchBlock asks each producer in turn. A header does not commit to the transfers' signatures through their IDs,
// so a copy with a bad signature counts only if no producer has a better one.
func (a *auditor) fetchBlock(ctx context.Context, number uint64) (best *fetchedBlock, err error) {
	isInvalid := make([]bool, a.producerCount)
	var badCopyNodes []*node
	a.retry(ctx, func() bool {
		for offset := range a.producerCount {
			index := (int(number) + offset) % a.producerCount
			if isInvalid[index] {
				continue
			}
			node := a.nodes[index]
			var block *protocol.Block
			if block, err = request(ctx, a, node, func(ctx context.Context) (*protocol.Block, error) { return node.GetBlock(ctx, number) }); err != nil {
				continue
			}
			var fetched *fetchedBlock
			fetched, err = a.verifyBlock(&a.final[number].Header, block)
			if isInvalid[index] = !a.checkServedData(node, "block", err); isInvalid[index] {
				continue
			}
			if best = fetched; best.statelessErr == nil {
				for _, other := range badCopyNodes {
					a.report.addViolation(PromiseServedData, "%s serves number %d with an altered signature", other.URL, number)
				}
				return true
			}
			badCopyNodes = append(badCopyNodes, node)
		}
		return best != nil
	})
	if best == nil {
		return nil, errors.Join(fmt.Errorf("%w: no producer serves number %d; an audit needs one in archive mode", ErrUnavailable, number), err)
	}
	return best, nil
}

func (a *auditor) verifyBlock(header *protocol.Header, block *protocol.Block) (*fetchedBlock, error) {
	if block.Header != *header {
		return nil, fmt.Errorf("header %s is not the final one of number %d", block.Header.Hash(), header.Number)
	}
	ids, err := a.Chain.CheckBlockCommitment(block)
	if err != nil {
		return nil, err
	}
	fetched := &fetchedBlock{Block: block, ids: ids, keys: make([]accountKeys, len(ids))}
	errs := make([]error, (len(ids)+signatureBatchSize-1)/signatureBatchSize)
	parallel.Run(runtime.GOMAXPROCS(0), len(errs), func(batch int) {
		start := batch * signatureBatchSize
		transfers := block.Transfers[start:min(start+signatureBatchSize, len(ids))]
		_, transferErrs := a.Chain.GetEpoch(header.Number).VerifyCommittedTransfers(transfers)
		for index, err := range transferErrs {
			fetched.keys[start+index] = newAccountKeys(&transfers[index], ids[start+index])
			if err != nil && errs[batch] == nil {
				errs[batch] = fmt.Errorf("transfer %s: %w", ids[start+index], err)
			}
		}
	})
	fetched.statelessErr = cmp.Or(errs...)
	return fetched, nil
}
