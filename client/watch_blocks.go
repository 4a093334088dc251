package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// scanBlockCount is the most blocks of one update, and so the most that a restart repeats.
	scanBlockCount = 64
	// blockHedgeDelay and blockTimeout allow for a full block on a slow link.
	blockHedgeDelay = 5 * time.Second
	blockTimeout    = 10 * time.Minute
)

// scanBlocks passes the transfers up to the last underpaid fee of unproved to options.OnUpdate, and returns the position after them.
// No account proof shows a credit that such a fee burned, so it reads every block. Its only error is that of OnUpdate.
func (w *accountWatch) scanBlocks(ctx context.Context, unproved *Statement) (position Checkpoint, _ error) {
	options := w.options
	known, lastNumber := map[protocol.Hash]*Receipt{}, uint64(0)
	for _, entry := range unproved.Entries {
		if known[entry.ID] = entry.Receipt; entry.isFeeUnderpaid {
			lastNumber = entry.Certificate.Header.Number
		}
	}
	position = unproved.Start
	var run blockRun
	for retries := newWatchBackoff(); position.Number < lastNumber && cmp.Or(ctx.Err(), w.client.alarm.Err()) == nil; {
		statement, err := w.readBlockRun(ctx, &run, position, min(position.Number+scanBlockCount, lastNumber), known)
		if err != nil {
			if ctx.Err() == nil {
				options.OnError(fmt.Errorf("a failed transfer of number %d burned a balance below its fee, so only the blocks after number %d prove the credits: %w", lastNumber, position.Number, err))
			}
			retries.sleep(ctx, err)
			continue
		}
		statement.IsComplete, statement.HasMore = true, unproved.HasMore || unproved.Entries[len(unproved.Entries)-1].Certificate.Header.Number > statement.End.Number
		if err := options.OnUpdate(statement); err != nil {
			return position, err
		}
		position, retries, run = statement.End, newWatchBackoff(), blockRun{}
	}
	return position, nil
}

// blockRun is the progress of one update, which a retry continues.
type blockRun struct {
	// last authenticates the earlier blocks through their parent hashes.
	last *protocol.Certificate
	// number and hash are those of the next block, and receipts those of the later ones, newest first.
	number   uint64
	hash     protocol.Hash
	receipts []*Receipt
}

// readBlockRun returns the account's transfers in the blocks after start and up to lastNumber. It requests the receipts that known lacks.
func (w *accountWatch) readBlockRun(ctx context.Context, run *blockRun, start Checkpoint, lastNumber uint64, known map[protocol.Hash]*Receipt) (*Statement, error) {
	c := w.client
	if run.last == nil {
		last, err := c.certificates.requestCertificate(ctx, lastNumber)
		if err != nil {
			return nil, err
		}
		*run = blockRun{last: last, number: lastNumber, hash: last.Header.Hash()}
	}
	for ; run.number > start.Number; run.number-- {
		block, err := c.requestBlock(ctx, run.number, run.hash, blockHedgeDelay)
		if err != nil {
			return nil, err
		}
		receipts := run.receipts
		for index, transfer := range slices.Backward(block.Transfers) {
			if block.Results[index] == protocol.ResultSkipped || !transfer.InvolvesAccount(start.Address) {
				continue
			}
			id := transfer.ComputeID(c.chain.ID)
			receipt := known[id]
			if receipt == nil {
				if receipt, err = c.GetReceipt(ctx, id); err != nil || receipt.Proof.Result == protocol.ResultSkipped {
					return nil, fmt.Errorf("%w: no endpoint proves transfer %s of number %d: %w", ErrUnexplainedBalance, id, run.number, cmp.Or(err, errNotFinal))
				}
			}
			receipts = append(receipts, receipt)
		}
		run.hash, run.receipts = block.Header.ParentHash, receipts
	}
	return applyReceipts(start, Checkpoint{ChainID: start.ChainID, Address: start.Address, Number: lastNumber, TimestampMS: run.last.Header.TimestampMS}, run.receipts)
}

// requestBlock returns the block whose header has hash, with verified transfers and results.
func (c *Client) requestBlock(ctx context.Context, number uint64, hash protocol.Hash, hedgeDelay time.Duration) (*protocol.Block, error) {
	return hedgeRequests(ctx, c, c.endpoints.listEndpoints(api.RoleProducer), hedgeDelay, blockTimeout, func(ctx context.Context, endpoint *Endpoint) (*protocol.Block, error) {
		block, err := endpoint.GetBlock(ctx, number)
		if err != nil {
			return nil, err
		}
		if block.Header.Hash() != hash {
			return nil, endpoint.wrapError(fmt.Errorf("%w: number %d has hash %s, expected %s", protocol.ErrInvalid, number, block.Header.Hash(), hash))
		}
		_, err = c.chain.CheckBlockCommitment(block)
		return block, endpoint.wrapError(err)
	})
}
