package client

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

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

// chainRecorder keeps the stored chain record and the verifier in agreement.
type chainRecorder struct {
	view *chainView
	// synchronized lets the callers that have nothing to save or adopt pass without the mutex.
	synchronized atomic.Pointer[synchronizedRecord]

	// mutex guards the fields below, and serializes the writes of the chain record.
	mutex           sync.Mutex
	savedNumber     uint64
	isConflictSaved bool
	adoptedRecord   []byte
}

// saveProgress makes the latest block or a conflict durable, and adopts those of other processes. It returns the conflict, if there is one.
// Every result that depends on a certificate passes through it before the caller sees it.
func (r *chainRecorder) saveProgress() error {
	c := r.view
	if known := r.synchronized.Load(); known != nil && known.number == c.verifier.GetLatestCertificate().Header.Number {
		if encoded, err := c.config.Store.Load(chainRecordKey); err == nil && bytes.Equal(encoded, known.encoded) && c.verifier.CheckConflict() == nil {
			return nil
		}
	}
	return r.synchronizeChainRecord(context.Background(), false)
}

// synchronizeChainRecord merges the stored record, which other processes may have advanced, with the verifier's state.
// isOpening is set only by Open, which alone may move the store to a successor.
func (r *chainRecorder) synchronizeChainRecord(ctx context.Context, isOpening bool) error {
	c := r.view
	var newConflict *ConflictError
	defer func() { // after the mutex is released, since the callback may use the client
		if newConflict != nil && c.config.OnConflict != nil {
			c.config.OnConflict(newConflict)
		}
	}()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isConflictSaved {
		return context.Cause(c.alarm)
	}
	if !isOpening {
		if err := r.adoptStoredRecord(); c.verifier.CheckConflict() == nil && (err != nil || c.verifier.GetLatestCertificate().Header.Number == r.savedNumber) {
			if err == nil {
				r.synchronized.Store(&synchronizedRecord{r.adoptedRecord, r.savedNumber})
			}
			return err
		}
	}
	err := r.updateChainRecord(ctx, isOpening)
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
func (r *chainRecorder) adoptStoredRecord() error {
	c := r.view
	encoded, err := c.config.Store.Load(chainRecordKey)
	if err != nil || bytes.Equal(encoded, r.adoptedRecord) {
		return err
	}
	stored, err := loadRecord[chainRecord](c.config.Store, chainRecordKey, uncheckedVersion)
	if stored != nil && stored.ChainID == c.chain.ID {
		err = r.restoreChainRecord(stored)
	}
	if err == nil {
		r.adoptedRecord = encoded
	}
	return err
}

func (r *chainRecorder) updateChainRecord(ctx context.Context, isOpening bool) error {
	c := r.view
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
		err = r.restoreChainRecord(stored)
	case !isOpening:
		err = &StoreChainError{stored.ChainID, errStoreMoved}
	default:
		err = c.geneses.checkSuccession(stored)
	}
	if err != nil {
		return err
	}
	latest := c.verifier.GetLatestCertificate()
	record := &chainRecord{ChainID: c.chain.ID, Latest: protocol.Encode(latest)}
	if conflict, isConflict := errors.AsType[*ConflictError](c.verifier.CheckConflict()); isConflict {
		record.Conflict = [][]byte{protocol.Encode(conflict.First), protocol.Encode(conflict.Second)}
	}
	if err := saveRecord(c.config.Store, chainRecordKey, record); err != nil {
		return err
	}
	r.savedNumber, r.isConflictSaved = latest.Header.Number, record.Conflict != nil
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
func (r *chainRecorder) restoreChainRecord(stored *chainRecord) error {
	for _, encoded := range append(stored.Conflict, stored.Latest) {
		if certificate, err := r.view.verifier.VerifyCertificate(encoded); err == nil {
			r.savedNumber = max(r.savedNumber, certificate.Header.Number)
		} else if r.view.verifier.CheckConflict() == nil {
			return newDamageError(chainRecordKey, err)
		}
	}
	return nil
}

// checkStoredChain fails if the store has moved to a successor. A halted chain yields no new block, so
// saveProgress would never notice.
func (r *chainRecorder) checkStoredChain() error {
	stored, err := loadRecord[chainRecord](r.view.config.Store, chainRecordKey, uncheckedVersion)
	if stored != nil && stored.ChainID != r.view.chain.ID {
		return &StoreChainError{stored.ChainID, errStoreMoved}
	}
	return err
}
