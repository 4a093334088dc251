package client

import (
	"bytes"
	"context"
	"errors"

	"github.com/sitarapay/bucketchain/protocol"
)

const chainRecordKey = "chain"

// chainRecord is what the store remembers of the chain.
type chainRecord struct {
	ChainID protocol.Hash `json:"chain_id"`
	// Latest is the encoded certificate with the highest number.
	Latest []byte `json:"latest"`
	// Conflict holds two encoded certificates, or none.
	Conflict [][]byte `json:"conflict,omitempty"`
}

// synchronizedRecord is an encoded chain record that the verifier has adopted, and the verifier's latest number at that time.
type synchronizedRecord struct {
	encoded []byte
	number  uint64
}

// saveProgress makes the latest block or a conflict durable, and adopts those of other processes. It returns the conflict, if there is one.
// Every result that depends on a certificate passes through it before the caller sees it.
func (c *Client) saveProgress() error {
	if known := c.synchronized.Load(); known != nil && known.number == c.getLatestNumber() {
		if encoded, err := c.config.Store.Load(chainRecordKey); err == nil && bytes.Equal(encoded, known.encoded) && c.verifier.CheckConflict() == nil {
			return nil
		}
	}
	return c.synchronizeChainRecord(context.Background(), false)
}

// synchronizeChainRecord merges the stored record, which other processes may have advanced, with the verifier's state.
// isOpening is set only by Open, which alone may move the store to a successor.
func (c *Client) synchronizeChainRecord(ctx context.Context, isOpening bool) error {
	var newConflict *ConflictError
	defer func() { // after the mutex is released, since the callback may use the client
		if newConflict != nil && c.config.OnConflict != nil {
			c.config.OnConflict(newConflict)
		}
	}()
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	if c.isConflictSaved {
		return context.Cause(c.alarm)
	}
	if !isOpening {
		if err := c.adoptStoredRecord(); c.verifier.CheckConflict() == nil && (err != nil || c.getLatestNumber() == c.savedNumber) {
			if err == nil {
				c.synchronized.Store(&synchronizedRecord{c.adoptedRecord, c.savedNumber})
			}
			return err
		}
	}
	err := c.updateChainRecord(ctx, isOpening)
	conflict, isConflict := errors.AsType[*ConflictError](c.verifier.CheckConflict())
	if !isConflict {
		return err
	}
	if c.alarm.Err() == nil {
		newConflict = conflict
		c.raiseAlarm(conflict)
	}
	return errors.Join(conflict, err)
}

// adoptStoredRecord passes the stored record to the verifier if it has changed. It takes no lock, because a save is atomic.
func (c *Client) adoptStoredRecord() error {
	encoded, err := c.config.Store.Load(chainRecordKey)
	if err != nil || bytes.Equal(encoded, c.adoptedRecord) {
		return err
	}
	stored, err := loadRecord[chainRecord](c.config.Store, chainRecordKey, uncheckedVersion)
	if stored != nil && stored.ChainID == c.chain.ID {
		err = c.restoreChainRecord(stored)
	}
	if err == nil {
		c.adoptedRecord = encoded
	}
	return err
}

func (c *Client) updateChainRecord(ctx context.Context, isOpening bool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	unlock, err := c.config.Store.Lock(ctx, chainRecordKey)
	if err != nil {
		return err
	}
	defer unlock()
	stored, err := loadRecord[chainRecord](c.config.Store, chainRecordKey, uncheckedVersion)
	switch {
	case err != nil || stored == nil:
	case stored.ChainID == c.chain.ID:
		err = c.restoreChainRecord(stored)
	case !isOpening:
		err = &StoreChainError{stored.ChainID, errStoreMoved}
	default:
		err = c.checkSuccession(stored)
	}
	if err != nil {
		return err
	}
	latest := c.GetLatestCertificate()
	record := &chainRecord{ChainID: c.chain.ID, Latest: protocol.Encode(latest)}
	if conflict, isConflict := errors.AsType[*ConflictError](c.verifier.CheckConflict()); isConflict {
		record.Conflict = [][]byte{protocol.Encode(conflict.First), protocol.Encode(conflict.Second)}
	}
	if err := saveRecord(c.config.Store, chainRecordKey, record); err != nil {
		return err
	}
	c.savedNumber, c.isConflictSaved = latest.Header.Number, record.Conflict != nil
	return nil
}

// restoreLostEpochs fetches the epoch of the stored latest certificate if the store has lost it.
func (c *Client) restoreLostEpochs(ctx context.Context) error {
	stored, _ := loadRecord[chainRecord](c.config.Store, chainRecordKey, uncheckedVersion) // synchronizeChainRecord reports the error.
	var latest protocol.Certificate
	if stored == nil || protocol.Decode(stored.Latest, &latest) != nil {
		return nil
	}
	if err := c.fetchEpochOf(ctx, &latest.Header); err != nil {
		return newDamageError(chainRecordKey, err)
	}
	return nil
}

// restoreChainRecord passes the stored certificates to the verifier, which keeps any conflict among them.
func (c *Client) restoreChainRecord(stored *chainRecord) error {
	for _, encoded := range append(stored.Conflict, stored.Latest) {
		if certificate, err := c.verifier.VerifyCertificate(encoded); err == nil {
			c.savedNumber = max(c.savedNumber, certificate.Header.Number)
		} else if c.verifier.CheckConflict() == nil {
			return newDamageError(chainRecordKey, err)
		}
	}
	return nil
}
