package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// checkpoint is a time with the latest final number at that time.
type checkpoint struct {
	time   time.Time
	number uint64
}

func (o *Observer) takeCheckpoint() checkpoint {
	return checkpoint{time.Now(), o.GetLatestNumber()}
}

// listBlocksBuiltAfter omits the blocks that were already in progress at start.
func (o *Observer) listBlocksBuiltAfter(start checkpoint) []*FinalBlock {
	return slices.DeleteFunc(o.ListBlocks(start.number+1), func(block *FinalBlock) bool {
		return int64(block.Header.TimestampMS) <= start.time.UnixMilli()
	})
}

// waitForBlockBuiltAfter returns the first block of listBlocksBuiltAfter that matches. isMatch may be nil.
func (o *Observer) waitForBlockBuiltAfter(ctx context.Context, start checkpoint, description string, isMatch func(*FinalBlock) bool) (found *FinalBlock, err error) {
	err = WaitUntil(ctx, description, func() bool {
		blocks := o.listBlocksBuiltAfter(start)
		index := slices.IndexFunc(blocks, func(block *FinalBlock) bool { return isMatch == nil || isMatch(block) })
		if index >= 0 {
			found = blocks[index]
		}
		return index >= 0
	})
	return found, err
}

// awaitBlock returns an episode.whileFaulty that waits for a matching block.
func (o *Observer) awaitBlock(description string, isMatch func(*FinalBlock) bool) func(context.Context, checkpoint) error {
	return func(ctx context.Context, start checkpoint) error {
		_, err := o.waitForBlockBuiltAfter(ctx, start, description, isMatch)
		return err
	}
}

func (o *Observer) getFinalEpoch() *protocol.Epoch { return o.run.Chain.GetEpoch(o.GetLatestNumber()) }

func (o *Observer) waitForBoundaries(ctx context.Context, count uint64) error {
	index := o.getFinalEpoch().Index + count
	return WaitUntil(ctx, fmt.Sprint("a final block of epoch ", index), func() bool { return o.getFinalEpoch().Index >= index })
}

func (o *Observer) waitForAnnouncement(ctx context.Context) error {
	_, err := o.waitForBlockBuiltAfter(ctx, o.takeCheckpoint(), "an announcement", func(block *FinalBlock) bool { return block.Header.NextEpochHash != protocol.Hash{} })
	return err
}

// waitForBonds returns the first bond table of a current epoch for which isDone holds. description completes "waiting for".
func (o *Observer) waitForBonds(ctx context.Context, reader *client.Client, description string, isDone func(*client.Bonds) bool) (*client.Bonds, error) {
	for {
		bonds, err := readBonds(ctx, reader)
		if err == nil && isDone(bonds) {
			return bonds, nil
		} else if err == nil {
			err = WaitUntil(ctx, "the next epoch", func() bool { return o.getFinalEpoch().Index > bonds.Epoch.Index })
		}
		if err != nil {
			return nil, fmt.Errorf("waiting for %s: %w", description, err)
		}
	}
}

// waitForVote returns once the checker with key is among the signers of a new certificate.
func (o *Observer) waitForVote(ctx context.Context, key protocol.BLSKey) error {
	_, err := o.waitForBlockBuiltAfter(ctx, o.takeCheckpoint(), "a certificate with the newcomer's vote", func(block *FinalBlock) bool {
		epoch := o.run.Chain.GetEpoch(block.Header.Number)
		return slices.ContainsFunc(block.Signers.Indexes(), func(checker uint32) bool { return epoch.GetCheckerKey(checker) == key })
	})
	return err
}

// listRemovedKeys returns the checker keys that any epoch so far has removed from the pool.
func (o *Observer) listRemovedKeys() (removed []protocol.BLSKey) {
	epochs := o.run.Chain.ListEpochs()
	for index := 2; index < len(epochs); index++ {
		for _, checker := range epochs[index].Record.Removed {
			removed = append(removed, epochs[index-1].GetCheckerKey(checker))
		}
	}
	return removed
}
