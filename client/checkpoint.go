package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// maxCheckpointCount bounds the stored checkpoints of one account.
const maxCheckpointCount = 256

// Checkpoint is an account's proved state after a block. It holds no proof, so take one only from trusted storage.
type Checkpoint struct {
	ChainID     protocol.Hash    `json:"chain_id"`
	Address     protocol.Address `json:"address"`
	Number      uint64           `json:"number"`
	TimestampMS uint64           `json:"timestamp_ms"`
	Balance     uint64           `json:"balance,string"`
	Nonce       uint64           `json:"nonce,string"`
	// SponsoredCount is 0 unless the account has sponsored a transfer.
	SponsoredCount uint64 `json:"sponsored_count,string,omitzero"`
}

// GetCheckpoint returns the checkpoint of a result of Client.GetAccount.
func (a *Account) GetCheckpoint() Checkpoint {
	header := &a.Certificate.Header
	return Checkpoint{header.ChainID, a.Address, header.Number, header.TimestampMS, a.Balance, a.Nonce, a.SponsoredCount}
}

func (c Checkpoint) getState() trie.Account {
	return trie.Account{Balance: c.Balance, Nonce: c.Nonce, SponsoredCount: c.SponsoredCount}
}

func (c Checkpoint) hasStateOf(other Checkpoint) bool { return c.getState() == other.getState() }

// isEmpty reports that the account has never received money, or sent or sponsored a transfer.
func (c Checkpoint) isEmpty() bool { return c.hasStateOf(Checkpoint{}) }

// checkpointStore keeps the accounts' checkpoints, and selects the one at which a statement starts.
type checkpointStore struct{ client *Client }

// rebaseCheckpoint moves a predecessor's checkpoint to the genesis. Any transfer in between then fails the replay.
func (k *checkpointStore) rebaseCheckpoint(address protocol.Address, checkpoint Checkpoint) (_ Checkpoint, err error) {
	c := k.client
	if checkpoint.Address != address {
		return checkpoint, fmt.Errorf("the checkpoint is of account %s, expected %s", checkpoint.Address, address)
	}
	if checkpoint.ChainID != c.chain.ID {
		_, err = c.LoadChain(checkpoint.ChainID)
		checkpoint.ChainID, checkpoint.Number = c.chain.ID, 0
	}
	return checkpoint, err
}

// saveCheckpoint returns the account's stored checkpoints, oldest first. A full record loses the one of its older half that is
// nearest to its predecessor, but not the last before the range of options. Recent ones must stay closer than a retention period.
func (k *checkpointStore) saveCheckpoint(ctx context.Context, latest Checkpoint, options *StatementOptions) (checkpoints []Checkpoint, _ error) {
	c := k.client
	key := "checkpoints-" + latest.Address.Hex()
	unlock, err := c.config.Store.Lock(ctx, key)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if stored, err := loadRecord[[]Checkpoint](c.config.Store, key, recordVersion); err != nil {
		return nil, err
	} else if stored != nil {
		checkpoints = *stored
	}
	if slices.ContainsFunc(checkpoints, latest.hasStateOf) {
		return checkpoints, nil
	}
	if len(checkpoints) >= maxCheckpointCount {
		gaps, startIndex := make([]uint64, len(checkpoints)-1), -1
		for index, next := range checkpoints[1:] {
			gaps[index] = next.TimestampMS - checkpoints[index].TimestampMS
			if next.ChainID != c.chain.ID || options.isBeforeRange(next.Number, next.TimestampMS) {
				startIndex = index
			}
		}
		if startIndex >= 0 {
			gaps[startIndex] = math.MaxUint64
		}
		index := slices.Index(gaps, slices.Min(gaps[:len(gaps)/2])) + 1
		checkpoints = slices.Delete(checkpoints, index, index+1)
	}
	checkpoints = append(checkpoints, latest)
	return checkpoints, saveRecord(c.config.Store, key, checkpoints)
}

// selectStart returns the last of checkpoints that precedes the range, or else the account's state at the genesis.
func (k *checkpointStore) selectStart(ctx context.Context, address protocol.Address, checkpoints []Checkpoint, options *StatementOptions) (start Checkpoint, _ error) {
	var atGenesis []Checkpoint
	for _, stored := range checkpoints {
		checkpoint, err := k.rebaseCheckpoint(address, stored)
		if err != nil {
			return start, err
		}
		if checkpoint.Number == 0 {
			atGenesis = append(atGenesis, checkpoint)
		} else if checkpoint.Number >= start.Number && options.isBeforeRange(checkpoint.Number, checkpoint.TimestampMS) {
			start = checkpoint
		}
	}
	if start.Number > 0 {
		return start, nil
	}
	start, err := k.requestGenesisCheckpoint(ctx, address)
	if err != nil && len(atGenesis) > 0 {
		start = atGenesis[len(atGenesis)-1]
	}
	for _, checkpoint := range atGenesis {
		if checkpoint.hasStateOf(start) { // the account has had no transfer since then
			start.TimestampMS = min(start.TimestampMS, checkpoint.TimestampMS)
		}
	}
	// An empty account has never had a transfer.
	if k.client.hasPredecessor() && !start.isEmpty() && !options.isBeforeRange(start.Number, start.TimestampMS) {
		return start, fmt.Errorf("%w: this chain proves the transfers from its number 1, or after %s", ErrRangeOnPredecessor,
			time.UnixMilli(int64(start.TimestampMS)).UTC().Format(time.RFC3339Nano))
	}
	return start, nil
}
