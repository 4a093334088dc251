package client

import (
	"context"
	"fmt"
	"math"
	"slices"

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

// rebaseCheckpoint moves a predecessor's checkpoint to the genesis. Any transfer in between then fails the replay.
func (c *Client) rebaseCheckpoint(address protocol.Address, checkpoint Checkpoint) (_ Checkpoint, err error) {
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
func (c *Client) saveCheckpoint(ctx context.Context, latest Checkpoint, options *StatementOptions) (checkpoints []Checkpoint, _ error) {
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
